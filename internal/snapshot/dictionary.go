package snapshot

import (
	"slices"
	"sort"

	"tideline/internal/clock"
	"tideline/internal/merge"
)

// dictionary is what both ends of a delta learn as they go, and predict from.
// Its writers come from the manifest's cut, so no delta has to spell them out.
type dictionary struct {
	writers []writerState // in order, starting with the zero writer
	unknown writerState   // shared by any writers that the cut lacks
	edited  []merge.Path  // those with an edit column to themselves

	dot  clock.Dot // of the last entry that had its own
	time int64
}

type writerState struct {
	id      clock.WriterID
	seq     clock.Seq // the last one seen, or at first the cut's
	samples []sample  // the first maxSamples seen, in order
}

// sample is when a writer made one of its changes.
type sample struct {
	seq  clock.Seq
	time int64
}

const maxSamples = 256

func newDictionary(cut clock.Vector) dictionary {
	d := dictionary{writers: make([]writerState, 1, len(cut)+1)}
	for _, dot := range cut.Dots() {
		if dot.Writer != 0 {
			d.writers = append(d.writers, writerState{id: dot.Writer, seq: dot.Seq})
		}
	}
	return d
}

func (d *dictionary) find(w clock.WriterID) (state *writerState, code uint64) {
	if i := sort.Search(len(d.writers), func(i int) bool { return d.writers[i].id >= w }); i < len(d.writers) && d.writers[i].id == w {
		return &d.writers[i], knownWriter + uint64(i)
	}
	return &d.unknown, unknownWriter
}

// guessTime predicts when a writer made a change, along the line through the
// samples on either side of it, or else through the first and the last. It also
// returns where a sample of that change belongs.
func (d *dictionary) guessTime(w *writerState, seq clock.Seq) (time int64, at int) {
	s := w.samples
	at = sort.Search(len(s), func(i int) bool { return s[i].seq >= seq })
	if len(s) < 2 {
		return d.time, at
	}
	a, b := s[0], s[len(s)-1]
	if 0 < at && at < len(s) {
		a, b = s[at-1], s[at]
	}
	return a.time + int64(seq-a.seq)*(b.time-a.time)/int64(b.seq-a.seq), at
}

func (d *dictionary) saw(w *writerState, at int, e *merge.Entry) {
	w.seq, d.dot, d.time = e.Seq, e.Dot(), e.Time
	if len(w.samples) < maxSamples && (at == len(w.samples) || w.samples[at].seq != e.Seq) {
		w.samples = slices.Insert(w.samples, at, sample{e.Seq, e.Time})
	}
}

// valueColumn is where an entry's value goes. One field's values look alike, so
// the first few edited paths get a column each, and the rest share the last.
func (d *dictionary) valueColumn(e *merge.Entry) int {
	switch {
	case e.Kind != merge.Value:
		return detailColumn
	case e.Dot() == e.Life:
		return birthColumn
	}
	i := slices.Index(d.edited, e.Path)
	if i < 0 {
		if i = len(d.edited); i < editColumns-1 {
			d.edited = append(d.edited, e.Path)
		}
	}
	return editColumn + i
}
