package crdt

import "slices"

// Authors lists the entries that the document owes its present form to: its creations, its deadline, each value
// or empty object that shows, each live part of a counter that shows, and the latest removal of each field that
// is absent. A fold forgets removals, and who made the increments that it sums.
func (s *State) Authors() (authors []*Entry) {
	removals := map[Path]*Entry{}
	for _, l := range s.roots {
		for i := l.lo; i < l.hi; i++ {
			switch e := &s.entries[i]; {
			case e.Kind == Create:
				authors = append(authors, e)
			case e.Kind == Shard && s.isLive(i):
				if shown := s.shown(e.Path); shown != nil && shown.added.count > 0 {
					authors = append(authors, e)
				}
			case (e.Kind == Removal || e.Kind == Reset) && e.Path.isField() && s.inForce(i) && s.shown(e.Path) == nil && later(e, removals[e.Path]):
				removals[e.Path] = e
			}
		}
	}
	if e := s.latestExpiry(); e != nil {
		authors = append(authors, e)
	}
	for i := range s.leaves {
		l := &s.leaves[i]
		hollow := i+1 == len(s.leaves) || !s.leaves[i+1].path.within(l.path)
		if !l.beaten && (l.form == formValue || l.form == formObject && hollow) {
			authors = append(authors, l.from)
		}
	}
	for _, e := range removals {
		authors = append(authors, e)
	}
	slices.SortFunc(authors, CompareSlot)
	return authors
}

// Entries is those that the state was resolved from. Nobody may change them.
func (s *State) Entries() []Entry { return s.entries }
