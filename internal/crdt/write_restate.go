package crdt

import "github.com/tidewater-freight/tideline/internal/base/clock"

// Restate is for a leaf that is about to drop some changes on which its own put rests: see [State.RestsOn]. It writes their values and
// removals again as its own, as if the put had not left them out. They keep their timestamps, so they beat nothing that the originals
// would not. Counters are left, since their increments would count twice if those turned up. There may be nothing to write.
func (c *Change) Restate(key string, s *State, isGoing func(clock.Dot) bool, by Author) []Entry {
	if !s.Exists() {
		return nil
	}
	ed := c.editor(key, s, by)
	for _, l := range s.roots {
		for lo := l.lo; lo < l.hi && !isGoing(l.id); lo = fieldEnd(s.entries, lo) {
			if hi := fieldEnd(s.entries, lo); s.entries[lo].Path != "" && !s.isCounter(hi) {
				ed.restateField(lo, hi, isGoing)
			}
		}
	}
	if len(ed.out) == 0 {
		return nil
	}
	ed.acceptDeadline()
	return ed.finish()
}

func (ed *editor) restateField(lo, hi int, isGoing func(clock.Dot) bool) {
	removal := Entry{Incarnation: ed.entries[lo].Incarnation, Path: ed.entries[lo].Path, Kind: Removal}
	remove := func(named []clock.Dot, at int64) {
		removal.CausalContext, removal.Time = joinContexts(removal.CausalContext, named), max(removal.Time, at)
	}
	for i := lo; i < hi; i++ {
		if e := &ed.entries[i]; e.Kind == Removal && !isSparing(e) && ed.inForce(i) && isGoing(e.Dot()) {
			remove(e.CausalContext, e.Time)
		}
	}
	if e := ed.latestValue(lo, hi); e != nil && isGoing(e.Dot()) {
		remove([]clock.Dot{e.Dot()}, e.Time)
		ed.emit(Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: e.Kind, Time: e.Time, Value: e.Value, CausalContext: joinContexts(e.CausalContext, ed.inheritedIn(lo, hi))})
	}
	if len(removal.CausalContext) > 0 {
		ed.emit(removal)
	}
}

// LeavesFieldsOut reports whether the edit is a put, and so may need [Change.Restate].
func (e *Edit) LeavesFieldsOut() bool { return e.op == Put }
