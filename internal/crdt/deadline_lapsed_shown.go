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
	var set *Entry
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; (e.Kind == Value || e.Kind == Reset) && s.isLive(i) && later(e, set) {
			set = e
		}
	}
	if set == nil {
		return s.accountedFor(lo, hi)
	}
	return s.seenBySet(lo, hi, set)
}

// beatenAmong returns the values that lose to another writer's among some cells.
func beatenAmong(cells []cell) (beaten map[*Entry]bool) {
	if !slices.ContainsFunc(cells, func(c cell) bool { return c.Writer != cells[0].Writer }) {
		return nil
	}
	for _, l := range layout(nil, cells) {
		if l.beaten && beaten == nil {
			beaten = map[*Entry]bool{}
		}
		if l.beaten {
			beaten[l.from] = true
		}
	}
	return beaten
}

// retract tells of the deletes that were made in time, and have come after the epoch in which their document lapsed.
func (s *State) retract(lapses *Lapses) {
	t := s.epitaph()
	if lapses.Wanted == nil || t == nil || s.incarnation(t.incarnation) == nil {
		return
	}
	l := s.incarnation(t.incarnation)
	for end := range s.ends(l) {
		if endingOf(end).expired {
			continue
		}
		for _, last := range s.seenByEnd(l, end) {
			if lapses.Wanted(last.Writer) {
				lapses.pending = append(lapses.pending, lapsing{Lapsed: Lapsed{Incarnation: l.id, Change: last, Time: end.Time, Deadline: t.deadline, Retracts: true}})
			}
		}
	}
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
