package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// To name a change in a causal context is to name all of its writer's earlier ones in the field.
// Say A's first batch has lost, for now, and its second stands. B replaces the second's value, and has
// seen the first's only in the quarantine. If the verdicts then change places, the first must show.
//
// So B names such a value in a Removal that lists the changes which it spares. That has a slot of
// its own, since to join it with another Removal would lose which of the two spared what.

// hiddenBehind lists the values that a name for entry i would cover though the writer was not
// shown them, and that would show if entry i fell and they stood. The field starts at lo.
func (ed *editor) hiddenBehind(lo, i int) (hidden []clock.Dot) {
	named := &ed.entries[i]
	if !ed.status[i].mayFall || !ed.inForce(i) || named.Kind.class() != Value {
		return nil
	}
	fallsWith := ed.change.fallsWith(named)
	if fallsWith && !named.StandsIn {
		return nil
	}
	for k := i - 1; k >= lo && ed.entries[k].Writer == named.Writer && ed.entries[k].Kind.class() == Value; k-- {
		if ed.mayYetStand(k) || ed.status[k].verdict == Waits {
			hidden = append(hidden, ed.entries[k].Dot())
		}
	}
	// It need not fall with those that this one stands in for.
	ed.change.needsWhole = ed.change.needsWhole || fallsWith && len(hidden) > 0
	return hidden
}

// fallsWith reports whether the write is sure to fall if a guarded entry's transaction does.
func (c *Change) fallsWith(e *Entry) bool {
	return c.claims && c.rec.owns(e.Dot()) || slices.ContainsFunc(c.rec.after, func(d dependency) bool {
		return d.txn() == e.txn() && (d.needs == mustStand || d.needs == mustHold)
	})
}

// sparing gathers the names, in one field, that need such a Removal.
type sparing struct{ context, spared []clock.Dot }

// takes reports whether entry i needs it, and names it if so.
func (r *sparing) takes(ed *editor, lo, i int) bool {
	hidden := ed.hiddenBehind(lo, i)
	if len(hidden) == 0 {
		return false
	}
	r.context, r.spared = raise(r.context, ed.entries[i].Dot()), append(r.spared, hidden...)
	return true
}

// emit writes the Removal, if any, in the field that starts at lo.
func (r *sparing) emit(ed *editor, lo int) {
	if len(r.context) == 0 {
		return
	}
	slices.SortFunc(r.spared, clock.Dot.Compare)
	field, detail := &ed.entries[lo], clock.AppendDots(nil, slices.Compact(r.spared))
	ed.emit(Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Removal, Tag: uint64(ed.by.Seq), Time: ed.by.Time, CausalContext: r.context, Value: string(detail)})
}

func isSparing(e *Entry) bool { return e.Kind == Removal && e.Value != "" }

// sparedBy lists, in order, the changes that such a Removal spares.
func sparedBy(removal *Entry) []clock.Dot { return clock.ReadDots(wire.NewReader(removal.Value)) }

// applySparing wears down what such a Removal names in the field from lo to hi.
func (s *State) applySparing(removal *Entry, w wear, lo, hi int) {
	spared := sparedBy(removal)
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		_, isSpared := slices.BinarySearchFunc(spared, e.Dot(), clock.Dot.Compare)
		if s.inForce(i) && (e.Kind.class() == Value || e.Kind == Reset) && covers(removal.CausalContext, e.Dot()) && !isSpared {
			s.wearDown(i, w)
		}
	}
}
