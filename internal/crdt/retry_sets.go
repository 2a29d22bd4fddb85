package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A stock that a claim has set may be sold from before that claim loses. Those increments stay in the document, and must go on
// counting when the set is retried. So from format 10 on, its copy takes only what the original had seen, and what counts no longer.
// From format 11 on, a removal is like any other set.

func (ed *editor) noteLostSets(h *Held, notes []note) {
	ed.lostSets = map[Path]*note{}
	for i := range notes {
		n := &notes[i]
		isASet := n.form == formValue || n.form == formAbsent && ed.follows(lostSetsTakeWhatTheySaw)
		if n.lost && h.Reason != Orphaned && isASet && ed.isRoot(n.lay) && !ed.isBeforeFormat10() {
			ed.lostSets[n.path] = n
		}
	}
}

// notesWithin goes with the note on a leaf of a lost claim. If that took the place of an object, it removed each counter
// within, and so each has the note of a removal, to say what it had seen.
func (ed *editor) notesWithin(h *Held, l *leaf, outer *note) (notes []note) {
	if !outer.lost || l.form == formObject || !ed.follows(lostSetsTakeWhatTheySaw) {
		return nil
	}
	if c := ed.copies.of(l.from); c != nil {
		for _, n := range c.by.notes {
			if n.path != l.path && n.path.within(l.path) && n.form == formAbsent {
				notes = append(notes, n)
			}
		}
		return notes
	}
	in := ed.incarnation(outer.lay)
	if in == nil {
		return nil
	}
	txn, _ := h.txn()
	for i, hi := ed.subtree(in, l.path); i < hi; i++ {
		if e := &ed.entries[i]; e.Kind == Reset && e.Guarded && e.txn() == txn && e.Path != l.path {
			notes = append(notes, note{path: e.Path, form: formAbsent, origin: e.Dot(), lay: in.id, lost: true, seen: ed.seenBy(e.Dot(), in.id, e.Path)})
		}
	}
	return notes
}

// removesAsAtFirst reports whether a retry needs a Reset at p though the counter shows nothing: the increments that its original took may yet be retried.
func (ed *editor) removesAsAtFirst(p Path) bool {
	n := ed.lostSets[p]
	return n != nil && n.form == formAbsent && !n.seen.isEmpty()
}

// resetAsAtFirst writes the Reset of such a copy, in the field from lo to hi. It reports whether it is one.
func (ed *editor) resetAsAtFirst(lo, hi int) bool {
	in := &ed.entries[lo]
	n := ed.lostSets[in.Path]
	for above := range in.Path.parents() {
		if outer := ed.lostSets[above]; n == nil && outer != nil {
			n = &note{origin: outer.origin}
		}
	}
	if n == nil {
		return false
	}
	v := ed.takenForGood(lo, hi)
	v.include(ed.seenBySet(lo, hi, ed.latestSet(in.Path)), ed.outlook.Cuts())
	v.include(ed.seenBy(n.origin, in.Incarnation, in.Path), ed.outlook.Cuts())
	if in.Incarnation == n.lay { // the original may have gone, if this is a copy of a copy
		v.include(n.seen, ed.outlook.Cuts())
	}
	seen := []parcel{{lay: n.lay, upto: n.seen}}
	for _, c := range ed.copies.counters[in.Path] { // but in bulk the order must not matter: see [State.sparedBy]
		if ed.inBulk == nil && lo <= c.at && c.at < hi && c.by.stands && overlap(c.increments, seen, ed.outlook.Cuts()) {
			v.raise(readingOf(&ed.entries[c.at]))
		}
	}
	ed.emit(Entry{Incarnation: in.Incarnation, Path: in.Path, Kind: Reset, Time: ed.by.Time, Value: v.encode()})
	return true
}

// placeOfRemoval is the incarnation in which a lost removal lies, or zero. Its cell does not say.
func (s *State) placeOfRemoval(removal *Entry) clock.Dot {
	for k := range s.incarnations {
		id := s.incarnations[k].id
		if lo, hi := s.field(id, removal.Path); slices.ContainsFunc(s.entries[lo:hi], func(e Entry) bool { return e.Dot() == removal.Dot() }) {
			return id
		}
	}
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation == (clock.Dot{}); i++ { // a removal of nothing leaves only its Claim
		if e := &s.entries[i]; e.Kind == Claim && e.Dot() == removal.Dot() && e.Path == removal.Path {
			return holderOf(e).incarnation
		}
	}
	return clock.Dot{}
}
