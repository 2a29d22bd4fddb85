package snapshot

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// dictionary is what both ends of a delta learn as they go, and predict from.
// Its writers come from the manifest's cut, so no delta has to spell them out.
// A wrong prediction costs bits and nothing else.
type dictionary struct {
	primer  *primer
	writers []writerState  // in order, starting with the zero writer
	unknown writerState    // shared by any writers that the cut lacks
	seen    []*writerState // those that have samples

	// Neighbouring keys tend to be one depot's. That is the favourite, chosen by a
	// running vote, and the other writers are supposed to keep its pace.
	favourite *writerState
	votes     int
	// lag is, for each stamp, that of the last near change: those that survive of
	// one epoch lie close together. A lag is a sequence number counted back from the cut.
	lag [16]uint64

	paths []crdt.Path // those with a group of columns to themselves

	dot  clock.Dot // of the last entry that had its own
	time int64
}

type writerState struct {
	id       clock.WriterID
	position int // in dictionary.writers
	cut      clock.Seq
	samples  []sample // the first maxSamples seen, nearest to the cut first
	lastTime int64
}

// sample is when a writer made one of its changes. It keeps the low halves, since
// only differences are needed, and most of the cost is in moving samples about.
type sample struct {
	lag  uint32
	time int32
}

const (
	minSamples = 3
	maxSamples = 1024
	maxVotes   = 16
)

// start forgets the last delta, but keeps its memory. A cut names every writer that
// there has ever been, so within one epoch it visits only those that were seen.
func (d *dictionary) start(p *primer) {
	for _, w := range d.seen {
		w.samples, w.lastTime = w.samples[:0], 0
	}
	writers := d.writers
	if p != d.primer {
		writers = make([]writerState, len(p.writers))
		for i, dot := range p.writers {
			writers[i] = writerState{id: dot.Writer, position: i, cut: dot.Seq}
		}
	}
	*d = dictionary{primer: p, writers: writers, seen: d.seen[:0], favourite: &writers[0]}
}

func (d *dictionary) find(w clock.WriterID) *writerState {
	if w == d.favourite.id {
		return d.favourite
	}
	if i, ok := d.primer.positions[w]; ok {
		return &d.writers[i]
	}
	return &d.unknown
}

// fieldContext is what is known of the field being coded.
type fieldContext struct {
	group   int // its columns start here
	life    clock.WriterID
	entries int
	// Entries come in the order of their writers, so a writer is sent as the gap
	// from the one before, with about as many plain bits as a typical gap has.
	position, gapBits int
}

// group is where the columns for a path start. One field's entries look alike,
// so the first few paths get a group each. The rest share the last, as do
// documents that bring their own list of fields, which are mostly new.
func (d *dictionary) group(path crdt.Path, shaped bool) int {
	i := groups - 1
	if !shaped {
		if i = slices.Index(d.paths, path); i < 0 {
			if i = len(d.paths); i < groups-1 {
				d.paths = append(d.paths, crdt.Path(strings.Clone(string(path))))
			}
		}
	}
	return firstGroup + i*groupColumns
}

func (d *dictionary) context(group int, life clock.WriterID, entries int) fieldContext {
	return fieldContext{group: group, life: life, entries: entries, gapBits: max(bits.Len(uint(len(d.writers)/max(entries, 1)))-1, 0)}
}

// distance tells the changes that are easy to predict from the others.
func (d *dictionary) distance(w *writerState, f *fieldContext) int {
	switch {
	case w.id == 0:
		return folded
	case w == d.favourite || w.id == f.life:
		return near
	}
	return distant
}

// guessSeq predicts the number of a change that came in the epoch stamp.
func (d *dictionary) guessSeq(w *writerState, stamp uint64) clock.Seq {
	if w.id == 0 {
		return 0
	}
	return w.cut - clock.Seq(d.lag[stamp%uint64(len(d.lag))])
}

// guessTime predicts when a writer made a change, along the line through the
// samples on either side of it, or else through the first and the last. It also
// returns where a sample of that change belongs.
func (d *dictionary) guessTime(w *writerState, seq clock.Seq) (time int64, at int) {
	lag := uint32(w.cut - seq)
	s, at := w.samples, locate(w.samples, lag)
	i, known := at, w.lastTime
	if len(s) < minSamples {
		if s = d.favourite.samples; w.id == 0 {
			return w.lastTime, at
		} else if len(s) < minSamples {
			return d.time, at
		}
		i, known = locate(s, lag), d.favourite.lastTime
	}
	a, b := s[0], s[len(s)-1]
	if 0 < i && i < len(s) {
		a, b = s[i-1], s[i]
	}
	return known + int64(a.time-int32(known)) + (int64(lag)-int64(a.lag))*int64(b.time-a.time)/int64(b.lag-a.lag), at
}

// locate counts the samples that lag less.
func locate(s []sample, lag uint32) (i int) {
	if len(s) == 0 {
		return 0
	}
	for n := len(s); n > 1; n -= n >> 1 {
		i += n >> 1 & less(s[i+n>>1].lag, lag)
	}
	return i - less(s[i].lag, lag)
}

// less is all ones if a < b, and otherwise 0. The search runs for every change, and
// with a branch it would spend most of its time on guessing it wrong.
func less(a, b uint32) int { return int((int64(a) - int64(b)) >> 63) }

// saw learns from an entry whose dot and time were spelt out.
func (d *dictionary) saw(w *writerState, at int, e *crdt.Entry, stamp uint64, f *fieldContext) {
	lag := uint64(w.cut - e.Seq)
	d.dot, d.time, w.lastTime = e.Dot(), e.Time, e.Time
	if len(w.samples) == 0 {
		d.seen = append(d.seen, w)
	}
	if len(w.samples) < maxSamples && (at == len(w.samples) || w.samples[at].lag != uint32(lag)) {
		w.samples = slices.Insert(w.samples, at, sample{uint32(lag), int32(e.Time)})
	}
	if d.distance(w, f) == near {
		d.lag[stamp%uint64(len(d.lag))] = lag
	}
	switch {
	case w.position == 0 || f.entries > 2: // a crowded field says nothing of whose the keys are
	case w == d.favourite:
		d.votes = min(d.votes+1, maxVotes)
	case d.votes > 0:
		d.votes--
	default:
		d.favourite = w
	}
}
