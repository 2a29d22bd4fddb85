package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Whoever brings a lapsed document back wants it as it showed. So what is handed out goes by the same rules as a read.

// notInCounter is the increments, in the field from lo to hi, that a read leaves out: those that the latest set or removal had seen.
// Once a fold or a delete has ended the incarnation nothing is read, and what that took must not lapse again.
func (s *State) notInCounter(l *incarnation, lo, hi int) sighting {
	if l.created == nil || slices.ContainsFunc(slices.Collect(s.ends(l)), func(e *Entry) bool { return !isClearing(e) }) {
		return s.accountedFor(lo, hi)
	}
	set := s.lastSetBeside(l, s.entries[lo].Path)
	if set == nil {
		return s.accountedFor(lo, hi)
	}
	return s.seenBySet(lo, hi, set)
}

// lastSetBeside is [State.latestSet] for an incarnation that has expired, and those that had merged with it.
func (s *State) lastSetBeside(l *incarnation, p Path) (set *Entry) {
	for k := range s.incarnations {
		other := &s.incarnations[k]
		if !other.expiredWith(l) {
			continue
		}
		for i, hi := s.field(other.id, p); i < hi; i++ {
			e := &s.entries[i]
			isItsValue := set != nil && e.Dot() == set.Dot()
			if s.isLive(i) && !s.isDueBehindATwin(e) && (e.Kind == Value && (isItsValue || later(e, set)) || e.Kind == Reset && !isItsValue && later(e, set)) {
				set = e
			}
		}
	}
	return set
}

func (l *incarnation) expiredWith(other *incarnation) bool {
	return l.over != nil && l.over.deadline == other.over.deadline
}

// dueBeside is [State.dueIn] for the incarnations that had merged with one.
func (s *State) dueBeside(l *incarnation) (due []cell) {
	for k := 0; k < len(s.incarnations) && l.isPlain(); k++ {
		if other := &s.incarnations[k]; other != l && other.expiredWith(l) && other.isPlain() {
			due = append(due, s.dueIn(other)...)
		}
	}
	return due
}

// sharesOf is [byWriter] for what is due in an incarnation. It says which values had lost, and gives out
// by itself a set that lost to a removal or in another creation, so that no increments are added to it.
func (s *State) sharesOf(l *incarnation, term Lapsed) (shares []lapsing) {
	due, beaten := s.dueIn(l), map[*Entry]bool{}
	beside := s.dueBeside(l)
	isMerged := len(beside) > 0
	var counter Path // a field's count comes after its values
	var apart []lapsing
	for i, c := range slices.Backward(due) {
		if c.Kind == Shard {
			counter = c.Path
		}
		if c.Kind != Value {
			continue
		}
		if _, hi := s.field(l.id, c.Path); !s.isCounter(hi) && !isMerged {
			continue
		}
		set := s.lastSetBeside(l, c.Path)
		if beaten[c.Entry] = set.Kind == Value && set.Incarnation != l.id || set.Kind == Reset; beaten[c.Entry] && (c.Path == counter || set.Kind == Reset) {
			if apart, due[i] = append(apart, byWriter(term, []cell{c})...), (cell{}); set.Kind == Reset {
				apart[len(apart)-1].Beaten = []Path{""}
			}
		}
	}
	due = slices.DeleteFunc(due, func(c cell) bool { return c.Entry == nil })
	if shares = byWriter(term, due); len(shares) > 1 || isMerged {
		document := slices.DeleteFunc(append(beside, due...), func(c cell) bool { return c.Kind == Create })
		sortCells(document)
		for _, one := range s.baseReader().layout(nil, document) {
			beaten[one.from] = beaten[one.from] || one.beaten
		}
	}
	shares = append(shares, apart...)
	for i := range shares {
		for _, c := range shares[i].cells {
			if beaten[c.Entry] {
				shares[i].Beaten = append(shares[i].Beaten, c.Path)
			}
		}
	}
	return shares
}

// retract tells of the deletes that were made in time, and have come after the epoch in which their document lapsed.
// If an epoch has forgotten the document, nothing says whether it did, and the retraction has no deadline.
// Nothing can have lapsed of a writer that held lacks altogether, and nobody may know whose list it has.
func (s *State) retract(lapses *Lapses, held Known) {
	add := func(incarnation, last clock.Dot, end *Entry) {
		retraction := Lapsed{Incarnation: incarnation, Retracts: true, Change: last, Time: end.Time}
		if t := s.epitaph(); t != nil && t.incarnation == incarnation {
			retraction.Deadline = t.deadline
		}
		if held.Covers(clock.Dot{Writer: last.Writer, Seq: 1}) && lapses.Wanted(last.Writer) {
			lapses.pending = append(lapses.pending, lapsing{Lapsed: retraction})
		}
	}
	for k := 0; k < len(s.incarnations) && lapses.Wanted != nil; k++ {
		l := &s.incarnations[k]
		hasGone := l.created == nil || l.fate == deleted && s.ranOut(l)
		if l.fate != deleted || !hasGone && len(s.copies.settles) < 2 {
			continue
		}
		for end := range s.ends(l) {
			if endingOf(end).expired || end.Writer == 0 || !end.Guarded && s.outlook.Committed(end.Dot()) {
				continue
			}
			for _, twin := range s.lapsedTwinsOf(end) {
				add(twin, twin, end)
			}
			if !hasGone {
				continue
			}
			for _, last := range s.seenByEnd(l, end) {
				add(l.id, last, end)
			}
		}
	}
}

// isPooled reports whether anybody but its own writer has a part in a share.
func (s *State) isPooled(share lapsing) bool {
	counters := map[Path]bool{}
	for _, c := range share.cells {
		if c.Writer != share.Change.Writer {
			return true
		}
		if c.Kind == Shard {
			counters[c.Path] = true
		}
	}
	return len(counters) > 0 && slices.ContainsFunc(s.entries, func(e Entry) bool {
		return e.Kind == Shard && e.Writer != share.Change.Writer && counters[e.Path]
	})
}

// seenByEnd is each writer's last value or increment that a delete took.
func (s *State) seenByEnd(l *incarnation, end *Entry) []clock.Dot {
	seen := slices.Clone(end.CausalContext)
	for i := l.lo; i < l.hi; i++ {
		if e := &s.entries[i]; e.Kind == Reset && e.Dot() == end.Dot() {
			for _, r := range sightingOf(e).open {
				seen = raise(seen, r.Dot)
			}
		}
	}
	return seen
}
