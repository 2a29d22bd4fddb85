package overlay

import (
	"context"
	"iter"
	"slices"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Moment names a view. It keeps its clock alive, but none of its changes.
type Moment struct {
	rank      rank
	lateSifts uint64
	freezes   uint64
	settled   position
	isAtRest  bool // no Apply was under way
	clock     frontier
	beside    *Moment // see [View.Join]
}

// rank puts views in order.
type rank struct {
	swaps   uint64 // and repairs, after either of which changes may be gone
	applies uint64
	beside  uint64 // the applies of the overlay that has been joined to it
}

// Bytes is the most that it keeps alive by itself.
func (m Moment) Bytes() int { return len(m.clock.pages) * int(unsafe.Sizeof(*m.clock.pages[0])) }

// Moment is for [View.Since].
func (v *View) Moment() Moment {
	m := Moment{v.rank, v.sifts.lateCount, v.freezes, v.settled, v.settled == v.limit, v.clock, nil}
	if v.beside != nil {
		m.beside = new(v.beside.Moment())
	}
	return m
}

// Follows reports whether this view has all that the one at m had. It does not
// if it is older, or if a swap or a repair has come between.
func (v *View) Follows(m Moment) bool {
	return v.version.err == nil && v.rank.swaps == m.rank.swaps && v.rank.applies >= m.rank.applies && v.rank.beside >= m.rank.beside
}

// Extends is [View.Follows], and also requires that no sift has since taken entries away.
func (v *View) Extends(m Moment) bool { return v.Follows(m) && v.sifts.lateCount == m.lateSifts }

// HasSiftsOf reports that neither such a sift nor a swap lies between two moments.
func (m Moment) HasSiftsOf(other Moment) bool {
	return m.lateSifts == other.lateSifts && m.rank.swaps == other.rank.swaps
}

// PastSift is the moment for a key from which the next such sift takes nothing.
func (m Moment) PastSift() Moment {
	m.lateSifts++
	return m
}

// Since returns what must be joined to a key's entries in a view that this one
// [View.Extends] to give those in this one. It reads only the layers that are new.
func (v *View) Since(m Moment, key string) ([]crdt.Entry, error) {
	return v.get(key, v.allSince(m))
}

func (v *View) allSince(m Moment) iter.Seq[excerpt] {
	return func(yield func(excerpt) bool) {
		_ = v.excerptsSince(&m, yield) && v.beside != nil && v.beside.excerptsSince(m.beside, yield)
	}
}

// KeysSince is [View.Since] for the keys that [View.Keys] would yield. Most may come with no entries.
func (v *View) KeysSince(ctx context.Context, m Moment, from, end string) iter.Seq2[crdt.Doc, error] {
	excerpts := slices.Collect(func(yield func(excerpt) bool) { v.excerptsSince(&m, yield) })
	return v.unhidden(scanKeys(ctx, excerpts, v.sifts.late, keyRange{from, end}))
}

func (v *View) excerptsSince(m *Moment, yield func(excerpt) bool) bool {
	news := window{held: &m.clock, rowsAreNew: m.isAtRest} // that clock includes the cut
	for _, l := range v.version.layers {
		if l.applies > m.rank.applies && !yield(l.excerpt(m.narrow(news, l.freezes))) {
			return false
		}
	}
	return yield(excerpt{mem: v.active, window: v.bound(m.narrow(news, v.freezes))})
}

// narrow leaves out the start of a memtable, if it is the one that was active then.
func (m *Moment) narrow(w window, freezes uint64) window {
	if freezes == m.freezes {
		w.floor = m.settled
	}
	return w
}

// IsAt reports whether nothing has been applied since m, which this view [View.Follows].
func (v *View) IsAt(m Moment) bool { return v.rank == m.rank }

// Precedes reports whether the view at m was taken before one that differs from it.
func (m Moment) Precedes(other Moment) bool {
	return m.rank.swaps < other.rank.swaps || m.rank.swaps == other.rank.swaps && m.rank.applies+m.rank.beside < other.rank.applies+other.rank.beside
}

// Covers reports whether the view at that moment had a change.
func (m Moment) Covers(d clock.Dot) bool {
	return d.Seq <= m.clock.seq(d.Writer) || m.beside != nil && m.beside.Covers(d)
}
