package overlay

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A run is held in memory whole, and can end only where a layer does. So merges
// and runs both need to know how many bytes one writer would have in some layers
// once they are joined. The sum will not do, as a writer mostly rewrites the
// same slots. Instead each table lists a sample of its slots, drawn by hash, so
// that a slot which two tables share is drawn in both and counted once.

// samplesPerPiece makes the standard error 6% at [Options.PieceBytes].
const samplesPerPiece = 256

// sample is an entry that stands for some bytes of its writer's rows.
type sample struct {
	clock.Dot
	slot  uint64 // a hash
	bytes int
}

// sampler draws each row with a chance of its size over grain.
type sampler struct {
	grain   int
	samples []sample
	scratch []byte
}

func (s *sampler) offer(keyHash uint64, e *crdt.Entry, rowBytes int) {
	s.scratch = crdt.AppendSlot(s.scratch[:0], e)
	slot := xxh3.HashSeed(s.scratch, keyHash)
	if rowBytes >= s.grain || slot < math.MaxUint64/uint64(s.grain)*uint64(rowBytes) {
		s.samples = append(s.samples, sample{e.Dot(), slot, max(rowBytes, s.grain)})
	}
}

func appendSamples(b []byte, samples []sample) []byte {
	b = wire.AppendUvarint(b, uint64(len(samples)))
	for _, s := range samples {
		b = wire.AppendUvarint(wire.AppendUint64(s.Dot.Append(b), s.slot), uint64(s.bytes))
	}
	return b
}

func readSamples(r *wire.Reader) []sample {
	samples := make([]sample, r.Count(18))
	for i := range samples {
		samples[i] = sample{clock.ReadDot(r), r.Uint64(), int(min(r.Uvarint(), math.MaxInt32))}
	}
	return samples
}

// scale estimates each writer's bytes in the join of the layers put on it.
type scale struct {
	limit   int
	slots   map[uint64]int // the most bytes that each has stood for
	joined  map[clock.WriterID]int
	largest map[clock.WriterID]int // in any one layer
}

func newScale(limit int) *scale {
	return &scale{limit, map[uint64]int{}, map[clock.WriterID]int{}, map[clock.WriterID]int{}}
}

// add weighs a layer's wanted changes. A memtable is weighed whole and unjoined,
// which can only end a run early.
func (s *scale) add(l layer, wanted extent) {
	var alone map[clock.WriterID]int
	if l.frozen() {
		alone = l.mem.weights()
		for w, bytes := range alone {
			s.joined[w] += bytes
		}
	} else {
		alone = map[clock.WriterID]int{}
		for _, x := range l.table.samples {
			if wanted.contains(x.Dot) {
				more := max(0, x.bytes-s.slots[x.slot])
				alone[x.Writer] += x.bytes
				s.slots[x.slot] += more
				s.joined[x.Writer] += more
			}
		}
	}
	for w, bytes := range alone {
		s.largest[w] = max(s.largest[w], bytes)
	}
}

// over reports whether joining takes the writer past the limit. It does not if
// one layer is that heavy already, and the others add nothing to it.
func (s *scale) over(w clock.WriterID) bool { return s.joined[w] > max(s.limit, s.largest[w]) }

// joinable returns the longest tail of the tables that leaves no writer over limit, and no
// document either. A merge holds each document whole, and any number of writers may add to one.
func joinable(tables []layer, cut clock.Vector, limit int) []layer {
	s, all := newScale(limit), beyond(cut, tables...)
	bulk := 0
	for i := len(tables) - 1; i >= 0; i-- {
		if largest := tables[i].table.largestBlock; largest > crdt.MaxDocBytes {
			if bulk += largest; bulk > limit {
				return tables[i+1:]
			}
		}
		s.add(tables[i], all)
		for w := range tables[i].extent {
			if s.over(w) {
				return tables[i+1:]
			}
		}
	}
	return tables
}

// firstPieces shortens each interval to end with the last layer that leaves its
// writer within limit, but not before the first that has any of it. It uses
// up wanted.
func firstPieces(layers []layer, wanted extent, limit int) extent {
	s, pieces := newScale(limit), extent{}
	for _, l := range layers {
		if !l.extent.overlaps(wanted) {
			continue
		}
		s.add(l, wanted)
		for w, held := range l.extent {
			i, open := wanted[w]
			if !open || held.to <= i.from {
				continue
			}
			if _, begun := pieces[w]; begun && s.over(w) {
				delete(wanted, w)
			} else {
				pieces[w] = interval{i.from, held.to}
			}
		}
	}
	return pieces
}
