package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A key may read as absent only for now: a delete may yet fall, and a clearing prove void. The old document then merges with
// the one that an edit has created in its place. From format 10 on, that edit says what it would have done to the old one.

// hiddenIncarnations yields each writer's last plain creation that is no part of the edit's document, with an editor of what the edit found.
// Whoever made that one did as much for its earlier ones.
func (ed *editor) hiddenIncarnations(yield func(*editor, *incarnation) bool) {
	if len(ed.found.incarnations) == len(ed.roots) || ed.isBeforeFormat10() {
		return
	}
	old := *ed
	old.State, old.out = ed.found, nil
	var named []clock.WriterID
	for k := range slices.Backward(old.incarnations) {
		l := &old.incarnations[k]
		if !l.isPlain() || ed.isRoot(l.id) || slices.Contains(named, l.id.Writer) {
			continue
		}
		if named = append(named, l.id.Writer); !yield(&old, l) {
			break
		}
	}
	ed.out = append(ed.out, old.out...)
}

// mayComeBackByAVerdict reports whether such a one is gone only by deletes that may yet fall, or by a deadline that may.
func (s *State) mayComeBackByAVerdict(l *incarnation) bool {
	if l.over != nil && !l.hasEpitaph {
		return l.over.setBy != nil && l.over.setBy.Guarded && s.mayFall(l.over.setBy)
	}
	return l.provisional
}

// writeToHidden is for an edit of a document that its own write has created.
func (ed *editor) writeToHidden(edit Edit) {
	ed.endEmptied()
	for old, l := range ed.hiddenIncarnations {
		if l.fate == standing {
			old.keepTaken(l)
		} else if l.provisional && !l.cleared {
			var asked askedFields
			asked.add("", edit.fields)
			asked.sort()
			old.replaceDeleted(l, func(p Path) bool { return edit.op == Put || withinAny(p, asked.replaced) })
			for e := range old.expiriesIn([]*incarnation{l}) {
				ed.hidesADeadline = ed.hidesADeadline || e.Deadline() != 0
			}
		}
	}
}

// endEmptied ends for good the incarnations that several batches have deleted, and whose values have all been replaced since.
// The key of a queue would otherwise gather them until its batches had to rest on each other: see txn_ends_again.go.
func (ed *editor) endEmptied() {
	const several = 8
	old := *ed
	old.State = ed.found
	for k := range old.incarnations {
		l := &old.incarnations[k]
		if l.provisional && !l.cleared && l.isPlain() && len(slices.Collect(old.ends(l))) >= several && old.isAllReplaced(l) {
			old.endAgain(l)
		}
	}
	ed.out = old.out
}

func (s *State) isAllReplaced(l *incarnation) bool {
	for i := l.lo; i < l.hi; i++ {
		switch e := &s.entries[i]; {
		case e.Kind.class() == Value:
			removals := entriesLike(s.entries, &Entry{Incarnation: l.id, Path: e.Path, Kind: Removal})
			if !slices.ContainsFunc(removals, func(by Entry) bool { return !isSparing(&by) && !s.mayFall(&by) && covers(by.CausalContext, e.Dot()) }) {
				return false
			}
		case e.Kind == Shard:
			if taken := s.takenForGood(fieldAround(s.entries, i)); taken.leaves(e).count > 0 {
				return false
			}
		}
	}
	return true
}

// keepTaken keeps the increments that sets had taken, in an incarnation that seems to have expired, from adding to the sets of the next.
func (ed *editor) keepTaken(l *incarnation) {
	for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
		hi, p := fieldEnd(ed.entries, lo), ed.entries[lo].Path
		if set := ed.latestSet(p); set != nil && ed.isCounter(hi) && !ed.mayFall(set) {
			seen := ed.unite(lo, hi, func(i int) bool { return ed.entries[i].Kind == Reset && ed.entries[i].Dot() == set.Dot() })
			if !seen.isEmpty() {
				ed.emit(Entry{Incarnation: l.id, Path: p, Kind: Taken, Tag: uint64(ed.by.Seq), Time: ed.by.Time, Value: seen.encode()})
			}
		}
	}
}

// replaceDeleted takes for good, in some fields, what provisional deletes have taken from an incarnation.
func (ed *editor) replaceDeleted(l *incarnation, replaces func(Path) bool) {
	for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
		hi, p := fieldEnd(ed.entries, lo), ed.entries[lo].Path
		if !p.isField() || !replaces(p) {
			continue
		}
		// What is live there raced the delete, and stays listed.
		var raced []clock.WriterID
		for i := lo; i < hi; i++ {
			if ed.entries[i].Kind.class() == Value && ed.isLive(i) {
				raced = append(raced, ed.entries[i].Writer)
			}
		}
		ed.removeThose(lo, hi, ed.isCounter(hi), func(i int) bool { return !slices.Contains(raced, ed.entries[i].Writer) })
		if ed.isCounter(hi) {
			ed.resetAgain(lo, hi)
		}
	}
}
