package overlay

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

const pageSeqs = 32

// frontier is an immutable clock that is cheap to derive another from. The cut
// names every writer there has ever been, and is shared. The writers beyond it
// are kept in small pages, so that a change copies one page, not all of them.
type frontier struct {
	cut   clock.Vector
	slots map[clock.WriterID]int // where in pages each writer beyond the cut is
	pages []*[pageSeqs]clock.Seq
}

func (f frontier) seq(w clock.WriterID) clock.Seq {
	if i, ok := f.slots[w]; ok {
		return f.pages[i/pageSeqs][i%pageSeqs]
	}
	return f.cut[w]
}

func (f frontier) vector() clock.Vector {
	v := f.cut.Clone()
	for w := range f.slots {
		v[w] = f.seq(w)
	}
	return v
}

// raise returns a frontier that also covers the dots.
func (f frontier) raise(dots []clock.Dot) frontier {
	e := f.edit()
	for _, d := range dots {
		if d.Seq > e.seq(d.Writer) {
			e.set(d.Writer, d.Seq)
		}
	}
	return e.frontier
}

// advance returns a frontier whose cut includes the given one.
func (f frontier) advance(cut clock.Vector) frontier {
	merged := f.cut.Clone()
	merged.Merge(cut)
	beyond := make([]clock.Dot, 0, len(f.slots))
	for w := range f.slots {
		beyond = append(beyond, clock.Dot{Writer: w, Seq: f.seq(w)})
	}
	return frontier{cut: merged}.raise(beyond)
}

// since returns the changes beyond the cut that f has and earlier had not.
func (f frontier) since(earlier frontier) extent {
	x := extent{}
	for w := range f.slots {
		if from, to := earlier.seq(w), f.seq(w); from < to {
			x[w] = interval{from, to}
		}
	}
	return x
}

// draft is a frontier in the making. It copies what it changes of its origin.
type draft struct {
	frontier
	origin frontier
}

func (f frontier) edit() draft {
	d := draft{frontier: f, origin: f}
	d.pages = slices.Clone(f.pages)
	return d
}

func (d *draft) set(w clock.WriterID, seq clock.Seq) {
	i, ok := d.slots[w]
	if !ok {
		i = len(d.slots)
		if i == len(d.origin.slots) {
			d.slots = make(map[clock.WriterID]int, i+1)
			maps.Copy(d.slots, d.origin.slots)
		}
		d.slots[w] = i
	}
	p := i / pageSeqs
	if p == len(d.pages) {
		d.pages = append(d.pages, new([pageSeqs]clock.Seq))
	} else if p < len(d.origin.pages) && d.pages[p] == d.origin.pages[p] {
		d.pages[p] = new(*d.pages[p])
	}
	d.pages[p][i%pageSeqs] = seq
}
