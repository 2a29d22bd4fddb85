package crdt

import (
	"iter"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A key may read as absent only for now: a delete may yet fall, and a clearing prove void. The old document then merges with
// the one that an edit has created in its place. From format 10 on, each plain edit of the new one says what it would have done to the old.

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

// writeToHidden is for a plain edit that has written its fields. One that would lose with its document's creation leaves the old ones alone.
func (ed *editor) writeToHidden(edit Edit) {
	if len(ed.found.incarnations) == len(ed.roots) {
		return
	}
	if ed.change.rec.owns(ed.into) {
		ed.endEmptied()
	} else if l := ed.incarnation(ed.into); !l.isPlain() || ed.status[l.createdAt].mayFall {
		return
	}
	var asked askedFields
	asked.add("", edit.fields)
	asked.sort()
	for old, l := range ed.hiddenIncarnations {
		if l.fate == standing {
			old.keepTaken(l)
		} else if l.isDeletedForNow() && edit.op != Put {
			ed.replaceDeleted(l, func(p Path) bool { return withinAny(p, asked.replaced) })
		}
	}
	// A put leaves nothing for the next to do, so it can afford to go through them all.
	for k := 0; k < len(ed.found.incarnations) && edit.op == Put; k++ {
		if l := &ed.found.incarnations[k]; l.isDeletedForNow() {
			ed.replaceDeleted(l, Path.isField)
			ed.hidesADeadline = ed.hidesADeadline || ed.found.hasADeadlineIn(l)
		}
	}
}

// isDeletedForNow reports whether a verdict may bring an incarnation back, to merge with the next.
func (l *incarnation) isDeletedForNow() bool { return l.provisional && !l.cleared && l.isPlain() }

func (s *State) hasADeadlineIn(l *incarnation) bool {
	for e := range s.expiriesIn([]*incarnation{l}) {
		if e.Deadline() != 0 {
			return true
		}
	}
	return false
}

// endEmptied ends for good the incarnations that several batches have deleted, and whose values have all been replaced since.
// The key of a queue would otherwise gather them until its batches had to rest on each other: see txn_ends_again.go.
func (ed *editor) endEmptied() {
	const several = 8
	old := *ed
	old.State = ed.found
	for k := range old.incarnations {
		l := &old.incarnations[k]
		if l.isDeletedForNow() && len(slices.Collect(old.ends(l))) >= several && old.isAllReplaced(l) {
			old.endAgain(l)
		}
	}
	ed.out = old.out
}

func (s *State) isAllReplaced(l *incarnation) bool {
	for i := l.lo; i < l.hi; i++ {
		switch e := &s.entries[i]; {
		case e.Kind.class() == Value:
			if !s.isRemovedForGood(e) {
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

func (s *State) isRemovedForGood(e *Entry) bool {
	removals := entriesLike(s.entries, &Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Removal})
	return slices.ContainsFunc(removals, func(by Entry) bool { return !isSparing(&by) && !s.mayFall(&by) && covers(by.CausalContext, e.Dot()) })
}

// keepTaken keeps the increments that sets had taken, in an incarnation that seems to have expired, from adding to the sets of the next.
func (ed *editor) keepTaken(l *incarnation) {
	for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
		hi, p := fieldEnd(ed.entries, lo), ed.entries[lo].Path
		if set := ed.latestSet(p); set != nil && ed.isCounter(hi) && !ed.mayFall(set) {
			ed.takeForGood(lo, ed.unite(lo, hi, func(i int) bool { return ed.entries[i].Kind == Reset && ed.entries[i].Dot() == set.Dot() }))
		}
	}
}

// replaceDeleted takes for good, in some fields, what provisional deletes have taken from an incarnation.
func (ed *editor) replaceDeleted(l *incarnation, replaces func(Path) bool) {
	old := *ed
	old.State, old.out = ed.found, nil
	written := sync.OnceValue(ed.writtenFields)
	for lo, hi := range old.fieldsThatMayReturn(l) {
		p := old.entries[lo].Path
		if !replaces(p) {
			continue
		}
		isUnchanged := ed.shown(p) != nil && !written()[p]
		if isUnchanged && old.copies.paths[p] { // to remove an original is to remove its copy
			continue
		}
		raced := old.racersIn(lo, hi)
		old.removeThose(lo, hi, old.isCounter(hi), func(i int) bool { return !slices.Contains(raced, old.entries[i].Writer) })
		if !old.isCounter(hi) {
			continue
		}
		if ed.latestSet(p) == nil && !isUnchanged || written()[p] { // a Reset would beat a set that the edit leaves as it is
			old.resetAgain(lo, hi)
		}
		old.takeForGood(lo, old.takenByResets(lo, hi))
	}
	if len(old.out) == 0 {
		return
	}
	ed.out = append(ed.out, old.out...)
	ed.change.needsWhole = ed.change.needsWhole || l.created.StandsIn
	if ed.Exists() && !ed.change.rec.owns(ed.into) { // or else a replica that lacks the new document would show the old one emptied
		ed.change.dependOn(ed.State, ed.incarnation(ed.into).created, anyVerdict)
		ed.change.waits = true
	}
}

// writtenFields is those of its own document that the edit has set or removed.
func (ed *editor) writtenFields() map[Path]bool {
	written := map[Path]bool{}
	for i := range ed.out {
		if e := &ed.out[i]; e.Kind >= Value && ed.isRoot(e.Incarnation) {
			written[e.Path] = true
		}
	}
	return written
}

// takeForGood keeps some increments, in the field that starts at lo, from adding to any set of a later document.
// A Reset would speak only for its own. The causal context names the edit's document: see [State.holdsFor].
func (ed *editor) takeForGood(lo int, seen sighting) {
	if field := &ed.entries[lo]; !seen.isEmpty() {
		e := Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Taken, Tag: uint64(ed.by.Seq), Time: ed.by.Time, Value: seen.encode()}
		e.CausalContext = []clock.Dot{ed.into}
		if set := ed.latestSet(e.Path); set != nil && ed.Exists() {
			e.CausalContext = raise(e.CausalContext, set.Incarnation)
		}
		ed.emit(e)
	}
}

// predecessors is the causal context of a plain Create: each writer's last earlier document, if one with a counter may come back.
func (ed *editor) predecessors() (last []clock.Dot) {
	if slices.ContainsFunc(ed.found.incarnations, func(l incarnation) bool { return ed.found.hidesACounter(&l) }) {
		for _, l := range ed.hiddenIncarnations {
			last = raise(last, l.id)
		}
	}
	return last
}

func (s *State) hidesACounter(l *incarnation) bool {
	mayComeBack := l.isPlain() && (l.fate == standing || l.cleared || l.provisional)
	return mayComeBack && (s.annex().shares[l.id].counters > 0 || slices.ContainsFunc(s.entries[l.lo:l.hi], func(e Entry) bool { return e.Kind >= Shard }))
}

// holdsFor reports whether a Taken keeps its increments from a set, which may be nil. They add to one that knew nothing of their document.
func (s *State) holdsFor(taken, set *Entry) bool {
	if set == nil || len(taken.CausalContext) == 0 || set.Writer == taken.Writer && set.Seq >= taken.Seq {
		return true
	}
	l := s.incarnation(set.Incarnation)
	if l.first != nil && covers(l.first.CausalContext, taken.Incarnation) {
		if at, _ := s.slot(l.first); s.inForce(at) { // a fold keeps nothing of that, if it has fallen
			return true
		}
	}
	return slices.Contains(taken.CausalContext, l.id)
}

// racersIn is the writers of the live values in a deleted incarnation's field, from lo to hi. Those raced the delete, and stay listed.
func (s *State) racersIn(lo, hi int) (raced []clock.WriterID) {
	for i := lo; i < hi; i++ {
		if s.entries[i].Kind.class() == Value && s.isLive(i) {
			raced = append(raced, s.entries[i].Writer)
		}
	}
	return raced
}

// fieldsThatMayReturn yields the bounds of the fields in which only provisional writes have taken something from a deleted incarnation.
func (s *State) fieldsThatMayReturn(l *incarnation) iter.Seq2[int, int] {
	return func(yield func(lo, hi int) bool) {
		for lo, hi := l.lo, 0; lo < l.hi; lo = hi {
			if hi = fieldEnd(s.entries, lo); s.entries[lo].Path.isField() && s.mayReturn(lo, hi) && !yield(lo, hi) {
				return
			}
		}
	}
}

func (s *State) mayReturn(lo, hi int) bool {
	raced := s.racersIn(lo, hi)
	var forNow, forGood sighting
	if s.isCounter(hi) {
		forNow, forGood = s.takenByResets(lo, hi), s.takenForGood(lo, hi)
	}
	for i := lo; i < hi; i++ {
		switch e := &s.entries[i]; {
		case !s.inForce(i):
		case e.Kind == Shard && forGood.leaves(e).count > forNow.leaves(e).count:
			return true
		case (e.Kind.class() == Value || e.Kind == Reset && s.isAnOldSet(lo, i)) && s.status[i].wear != removed && !slices.Contains(raced, e.Writer) && !s.isRemovedForGood(e):
			return true
		}
	}
	return false
}

// isAnOldSet reports whether Reset i, in the field that starts at lo, is one for [editor.replaceDeleted] to name.
// That did not write it, and need not pass over it: see [editor.namesTooMuch].
func (s *State) isAnOldSet(lo, i int) bool {
	reset := &s.entries[i]
	if hidden := s.firstHidden(lo, reset); s.status[i].mayFall || hidden != 0 && hidden < reset.Seq {
		return false
	}
	taken := entriesLike(s.entries, &Entry{Incarnation: reset.Incarnation, Path: reset.Path, Kind: Taken})
	return !slices.ContainsFunc(taken, func(e Entry) bool { return e.Dot() == reset.Dot() && len(e.CausalContext) > 0 })
}
