package workload

import (
	"encoding/binary"
	"runtime"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// A Stretch is one depot's writes in [From, To).
type Stretch struct {
	Depot    int
	From, To int64
}

// NetChange is the compressed size of what some writes leave changed. It
// depends on the workload alone, not on how any version of Tideline encodes it.
type NetChange struct {
	// Values counts only which fields changed and what they became. No system
	// that shows those values could move much less.
	Values int64 `json:"values"`
	// Stamped adds who wrote each value and when, which a replica needs in order
	// to merge it with what it wrote meanwhile.
	Stamped int64 `json:"stamped"`
}

// outcome is where the writes leave one initial document.
type outcome struct {
	// last packs index<<32 | depot<<16 | value, so the latest is the greatest.
	last    [Fields + 1]atomic.Uint64 // the extra one is the counter's
	added   atomic.Int64
	deleted atomic.Bool
}

func (o *outcome) note(field int, depot int, index int64, v Value) {
	stamp := uint64(index)<<32 | uint64(depot)<<16 | uint64(v)
	for old := o.last[field].Load(); old < stamp && !o.last[field].CompareAndSwap(old, stamp); {
		old = o.last[field].Load()
	}
}

// NetChange plays the stretches and measures what is left of them.
func (w *Workload) NetChange(stretches []Stretch) NetChange {
	outcomes := make([]outcome, w.Depots*w.Docs+1) // the extra one is the board
	var createdBytes atomic.Int64
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range stretches {
		g.Go(func() error {
			createdBytes.Add(w.play(s, outcomes))
			return nil
		})
	}
	_ = g.Wait() // nothing fails

	// Like goes with like, in columns, as a good encoder would put it.
	var gaps, masks, sums, writers, times column
	var values [Fields]column
	previous := 0
	for i := range outcomes {
		o, mask := &outcomes[i], uint64(0)
		for f := range o.last {
			stamp := o.last[f].Load()
			if stamp == 0 {
				continue
			}
			mask |= 1 << f
			writers.number((stamp>>16&0xffff + uint64(w.Depots-i/w.Docs)) % uint64(w.Depots))
			times.number(stamp >> 32)
			switch v := Value(stamp); Field(f) {
			case Fields:
				sums.number(uint64(o.added.Load()))
			case Attachment:
				values[f].add(w.AppendValue(nil, Attachment, v))
			default:
				values[f].number(uint64(v))
			}
		}
		if mask != 0 || o.deleted.Load() {
			gaps.number(uint64(i - previous))
			masks.number(mask)
			previous = i
		}
	}
	bytes := createdBytes.Load() + gaps.size() + masks.size() + sums.size()
	for f := range values {
		bytes += values[f].size()
	}
	return NetChange{Values: bytes, Stamped: bytes + writers.size() + times.size()}
}

// play notes a stretch's edits in outcomes, and returns the compressed size of
// the documents that it creates and leaves standing.
func (w *Workload) play(s Stretch, outcomes []outcome) int64 {
	var created []Doc // oldest first, which is also the order they are deleted in
	for index := s.From; index < s.To; index++ {
		write := w.Write(s.Depot, index)
		if int(write.Doc.Number) >= w.Docs {
			if write.Op == Create {
				created = append(created, write.Doc)
			} else if len(created) > 0 && created[0] == write.Doc {
				created = created[1:]
			}
			continue
		}
		o := &outcomes[len(outcomes)-1]
		if write.Doc != Board {
			o = &outcomes[int(write.Doc.Depot)*w.Docs+int(write.Doc.Number)]
		}
		switch write.Op {
		case Delete:
			o.deleted.Store(true)
		case Increment:
			o.added.Add(write.By)
			o.note(int(Fields), s.Depot, index, 1)
		}
		for f, v := range write.Set {
			if v != 0 {
				o.note(f, s.Depot, index, v)
			}
		}
	}
	var bodies column
	for _, d := range created {
		bodies.add(w.AppendDocument(nil, d))
	}
	return bodies.size()
}

// columnBytes is how much of a column is compressed at a time.
const columnBytes = 4 << 20

var compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression)) // fails only on bad options

// A column measures the compressed size of what is added to it.
type column struct {
	pending    []byte
	compressed int64
}

func (c *column) number(n uint64) {
	var buf [binary.MaxVarintLen64]byte
	c.add(binary.AppendUvarint(buf[:0], n))
}

func (c *column) add(b []byte) {
	if c.pending = append(c.pending, b...); len(c.pending) >= columnBytes {
		c.size()
	}
}

func (c *column) size() int64 {
	if len(c.pending) > 0 {
		c.compressed += int64(len(compressor.EncodeAll(c.pending, nil)))
		c.pending = c.pending[:0]
	}
	return c.compressed
}
