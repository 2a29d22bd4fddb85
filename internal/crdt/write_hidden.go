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
		}
	}
	for k := range ed.found.incarnations {
		if l := &ed.found.incarnations[k]; l.isDeletedForNow() && (edit.op == Put || len(asked.replaced) > 0) {
			ed.replaceDeleted(l, func(p Path) bool { return edit.op == Put || withinAny(p, asked.replaced) })
			ed.hidesADeadline = ed.hidesADeadline || edit.op == Put && ed.found.hasADeadlineIn(l)
		}
	}
	if edit.op == Put {
		ed.confirmRetries()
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

// replaceDeleted takes for good, in some fields, what provisional deletes have taken from an incarnation, and the retries that rest on those.
// It leaves no Reset there, since that would compete with the sets of later documents.
func (ed *editor) replaceDeleted(l *incarnation, replaces func(Path) bool) {
	old := *ed
	old.State, old.out = ed.found, nil
	written := sync.OnceValue(ed.writtenFields)
	for lo, hi := range old.fieldsThatMayReturn(l) {
		p := old.entries[lo].Path
		if !replaces(p) {
			continue
		}
		var repeated []*copied // their originals must stay, to stand for them if the delete falls
		if len(old.copies.list) > 0 && !written()[p] {
			repeated = ed.copiesShownAt(p)
		}
		raced := old.racersIn(lo, hi)
		old.removeThose(lo, hi, old.isCounter(hi), func(i int) bool {
			return !slices.Contains(raced, old.entries[i].Writer) && !coversAnOriginal(&old.entries[i], repeated)
		})
		seen := old.unite(lo, hi, func(i int) bool {
			return old.takesForNow(i) && !slices.ContainsFunc(repeated, func(c *copied) bool { return c.by.dot == old.entries[i].Dot() })
		})
		if repeated == nil || old.hasAnOldSet(lo, hi, repeated) || old.takesMore(seen, lo, hi) { // or each put would take them again
			old.takeForGood(lo, seen)
		}
	}
	if len(old.out) == 0 {
		return
	}
	ed.out = append(ed.out, old.out...)
	if ed.hasReplacedIn == nil {
		ed.hasReplacedIn = map[clock.Dot]bool{}
	}
	ed.hasReplacedIn[l.id] = true
	ed.change.needsWhole = ed.change.needsWhole || l.created.StandsIn
	if ed.Exists() && !ed.change.rec.owns(ed.into) { // or else a replica that lacks the new document would show the old one emptied
		ed.change.dependOn(ed.State, ed.incarnation(ed.into).created, anyVerdict)
		ed.change.waits = true
	}
}

// takeWithTheDeleted moves the increments of farewells into what [editor.replaceDeleted] has taken, since the two would share a slot.
func (ed *editor) takeWithTheDeleted(taken takings) {
	for i := range ed.out {
		e := &ed.out[i]
		if at := (fieldID{e.Incarnation, e.Path}); e.Kind == Taken && ed.hasReplacedIn[e.Incarnation] && taken[at] != nil {
			e.Value = sightingOf(e).with(*taken[at], ed.outlook.Cuts()).encode()
			delete(taken, at)
		}
	}
}

// takesForNow reports whether entry i is the sighting of a set, a delete or a retry.
func (s *State) takesForNow(i int) bool {
	e := &s.entries[i]
	return s.inForce(i) && (e.Kind == Reset || e.Kind == Taken && s.isOfARetry(e) && sightingOf(e).start == nil)
}

// copiesShownAt is those that retries have made of a field that the document shows.
func (s *State) copiesShownAt(p Path) (shown []*copied) {
	if !s.copies.paths[p] || s.shown(p) == nil {
		return nil
	}
	for _, c := range s.copies.list {
		if c.path == p && c.at >= 0 && s.isLive(c.at) && s.isRoot(c.by.into) {
			shown = append(shown, c)
		}
	}
	return shown
}

// confirmRetries is for a put that repeats retried values. It replaces for good what those replaced, since a retry falls with the delete that called for it.
func (ed *editor) confirmRetries() {
	written := sync.OnceValue(ed.writtenFields)
	for _, c := range ed.copies.list {
		if c.at < 0 || c.form != formValue || !ed.status[c.at].mayFall || !ed.isLive(c.at) || written()[c.path] {
			continue
		}
		shown, lay, before := ed.shown(c.path), ed.incarnation(c.lay), len(ed.out)
		if shown == nil || shown.from.Dot() != c.by.dot || lay == nil || !lay.isDeletedForNow() {
			continue
		}
		for _, l := range ed.roots {
			if lo, hi := ed.field(l.id, c.path); lo < hi {
				ed.removeThose(lo, hi, ed.isCounter(hi), func(i int) bool {
					return ed.status[i].wear == shadowed && !ed.isOfARetry(&ed.entries[i]) && !ed.isRemovedForGood(&ed.entries[i])
				})
				if seen := ed.seenBySet(lo, hi, shown.from); ed.takesMore(seen, lo, hi) {
					ed.takeForGood(lo, seen)
				}
			}
		}
		if len(ed.out) > before { // or else a replica that lacks the retry would show the field emptied
			ed.change.dependOn(ed.State, &ed.entries[c.at], anyVerdict)
			ed.change.waits, ed.confirmed = true, append(ed.confirmed, c.path)
		}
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
			if c := ed.copies.of(set); c != nil {
				ed.nameOriginal(&e, c)
			}
		}
		ed.emit(e)
	}
}

// nameOriginal makes a Taken hold for the original of a copy too. A context names one document of each writer.
// That one gives up its place if its sets need no such name: they have Resets of the increments, or its Create names their document.
func (ed *editor) nameOriginal(taken *Entry, c *copied) {
	at, isUsed := findDot(taken.CausalContext, c.lay.Writer)
	if !isUsed {
		taken.CausalContext = raise(taken.CausalContext, c.lay)
	} else if l := ed.incarnation(taken.CausalContext[at]); l != nil && (l.id == taken.Incarnation || ed.succeeds(l, taken.Incarnation)) {
		taken.CausalContext[at] = c.lay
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
	return s.succeeds(l, taken.Incarnation) || slices.Contains(taken.CausalContext, l.id)
}

// succeeds reports whether an incarnation's Create names an earlier one: see [editor.predecessors].
func (s *State) succeeds(l *incarnation, earlier clock.Dot) bool {
	if l.first == nil || !covers(l.first.CausalContext, earlier) {
		return false
	}
	at, _ := s.slot(l.first)
	return s.inForce(at) // a fold keeps nothing of it, if it has fallen
}

// holdsForWhatShows is [State.holdsFor] the document's latest set of that field, and for its original if it is a copy.
func (s *State) holdsForWhatShows(taken *Entry) bool {
	set := s.latestSet(taken.Path)
	if set == nil || !s.Exists() {
		return true
	}
	if c := s.copies.of(set); c != nil && s.incarnation(c.lay) != nil && !s.holdsFor(taken, &Entry{Incarnation: c.lay, Writer: c.origin.Writer, Seq: c.origin.Seq}) {
		return false
	}
	return set.Incarnation == taken.Incarnation || s.holdsFor(taken, set) // there, it has a Reset of its own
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
	return s.hasAnOldSet(lo, hi, nil) || s.isCounter(hi) && s.takesMore(s.unite(lo, hi, s.takesForNow), lo, hi)
}

// coversAnOriginal reports whether to name an entry is to name the value behind one of some copies.
func coversAnOriginal(e *Entry, copies []*copied) bool {
	return slices.ContainsFunc(copies, func(c *copied) bool {
		return c.form != formCount && c.lay == e.Incarnation && c.origin.Writer == e.Writer && c.origin.Seq <= e.Seq
	})
}

// hasAnOldSet reports whether the field from lo to hi has a value or removal left to replace, but for the originals of some copies.
func (s *State) hasAnOldSet(lo, hi int, repeated []*copied) bool {
	raced := s.racersIn(lo, hi)
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		isASet := s.inForce(i) && (e.Kind.class() == Value || e.Kind == Reset && s.isAnOldSet(lo, i))
		if isASet && s.status[i].wear != removed && !slices.Contains(raced, e.Writer) && !s.isRemovedForGood(e) && !coversAnOriginal(e, repeated) {
			return true
		}
	}
	return false
}

// takesMore reports whether a sighting has increments, of the field from lo to hi, that nothing has taken for good.
func (s *State) takesMore(seen sighting, lo, hi int) bool {
	forGood := s.unite(lo, hi, func(i int) bool {
		e := &s.entries[i]
		goesWithACopy := e.Kind == Reset && len(s.copies.twins[original{e.Dot(), e.Path}]) > 0
		return s.inForce(i) && !s.status[i].mayFall && e.Kind != Due && !goesWithACopy && (e.Kind != Taken || s.holdsForWhatShows(e))
	})
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Shard && s.inForce(i) && forGood.leaves(e).count > seen.leaves(e).count {
			return true
		}
	}
	return false
}

// isAnOldSet reports whether Reset i, in the field that starts at lo, is one for [editor.replaceDeleted] to name: see [editor.namesTooMuch].
func (s *State) isAnOldSet(lo, i int) bool {
	hidden := s.firstHidden(lo, &s.entries[i])
	return !s.status[i].mayFall && (hidden == 0 || hidden >= s.entries[i].Seq)
}
