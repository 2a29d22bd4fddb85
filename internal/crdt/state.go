package crdt

import (
	"cmp"
	"slices"
	"sort"
)

// status is what resolving made of one entry.
type status uint8

const (
	live      status = iota
	replaced         // its value is gone, but its marks still count
	undecided        // guarded by a claim that is orphaned
	void             // guarded by a claim or retry that lost
)

// State is one document, resolved. It is not safe for concurrent use.
type State struct {
	entries []Entry
	known   Known
	status  []status // by entry
	lives   []life   // in entry order
	roots   []*life  // the standing creations, in rank order
	// lastLinks has the last retry of each quarantine entry that took effect.
	lastLinks map[chain]link
	// cells are the entries that hold the document's values, in path order.
	cells []int
	// leaves is how they are shown; see [State.layout].
	leaves []leaf
	named  namedTable // scratch
}

// Resolve interprets a document's entries, which must be in slot order and
// must not change while the State is in use.
func Resolve(entries []Entry, known Known) *State { return new(State).Resolve(entries, known) }

// Resolve makes s the state of another document, in the memory that it has.
func (s *State) Resolve(entries []Entry, known Known) *State {
	s.weigh(entries, known)
	s.cells = slices.Grow(s.cells, len(entries))
	lives := 0
	for i := range s.lives {
		if l := &s.lives[i]; l.fate == standing {
			s.cells = s.appendCells(s.cells, l)
			lives++
		}
	}
	if lives > 1 {
		slices.SortStableFunc(s.cells, func(a, b int) int { return cmp.Compare(entries[a].Path, entries[b].Path) })
	}
	s.leaves = s.layout(s.leaves, s.cells, false)
	return s
}

// weigh gives every entry its status and every life its fate.
func (s *State) weigh(entries []Entry, known Known) {
	*s = State{
		entries: entries, known: known, status: append(s.status[:0], make([]status, len(entries))...),
		lives: s.lives[:0], roots: s.roots[:0], cells: s.cells[:0], leaves: s.leaves[:0], named: s.named,
	}
	s.findLives()
	s.applyGuards()
	for i := 0; i < len(entries); i++ {
		if crowded(entries[i:]) {
			i = s.applyCrowdsMarks(i) - 1
		} else if s.status[i] <= replaced {
			s.applyMarks(i)
		}
	}
	for i := range s.lives {
		s.applyEnds(&s.lives[i])
	}
	s.judge()
	for i := 0; i < len(entries); i++ {
		if entries[i].Kind == Take {
			i = s.applyTakes(i) - 1
		}
	}
}

// applyGuards sets aside the entries of retries that lost, and of claims that
// have yet to be judged.
func (s *State) applyGuards() {
	if !slices.ContainsFunc(s.entries, func(e Entry) bool { return e.Guarded }) {
		return
	}
	effective := s.judgeRetries()
	for i := range s.entries {
		e := &s.entries[i]
		if !e.Guarded {
			continue
		}
		if took, isRetry := effective[e.Dot()]; isRetry && !took {
			s.status[i] = void
		} else if l := s.life(e.Dot()); l != nil && (l.early && l.claim || l.isPatch()) {
			s.status[i] = undecided
		}
	}
}

// enact puts a guarded entry into force.
func (s *State) enact(i int) {
	s.status[i] = live
	s.applyMarks(i)
}

// applyMarks replaces the values in its own field that entry i names.
func (s *State) applyMarks(i int) {
	e := &s.entries[i]
	if len(e.Marks) == 0 || e.Kind.class() != Value {
		return
	}
	lo, hi := s.field(i)
	hi = lo + sort.Search(hi-lo, func(k int) bool { return s.entries[lo+k].Kind.class() > Value })
	for _, m := range e.Marks {
		lo += sort.Search(hi-lo, func(k int) bool { return s.entries[lo+k].Writer >= m.Writer })
		for j := lo; j < hi && s.entries[j].Writer == m.Writer; j++ {
			if s.entries[j].Seq <= m.Seq {
				s.replace(j)
			}
		}
	}
}

func (s *State) replace(i int) {
	if s.status[i] == live {
		s.status[i] = replaced
	}
}

// field returns the bounds of the entries that share entry i's life and path.
func (s *State) field(i int) (lo, hi int) {
	e := &s.entries[i]
	same := func(k int) bool { return s.entries[k].Path == e.Path && s.entries[k].Life == e.Life }
	lo, hi = i, i+1
	// Most fields have one entry; a contended one has hundreds.
	if lo > 0 && same(lo-1) {
		lo = sort.Search(i, same)
	}
	if hi < len(s.entries) && same(hi) {
		hi += sort.Search(len(s.entries)-hi, func(k int) bool { return !same(i + 1 + k) })
	}
	return lo, hi
}

// slot returns where the entry in e's slot is, or would be.
func (s *State) slot(e *Entry) (i int, found bool) {
	return sort.Find(len(s.entries), func(i int) int { return CompareSlot(e, &s.entries[i]) })
}

// isCell reports whether entry i holds a value that nothing has taken away.
func (s *State) isCell(i int) bool {
	k := s.entries[i].Kind
	return s.status[i] == live && (k == Value || k == Object || k == Absent || k == Tally)
}

func (s *State) appendCells(cells []int, l *life) []int {
	for i := l.lo; i < l.hi; i++ {
		if s.isCell(i) {
			cells = append(cells, i)
		}
	}
	return cells
}

// within narrows cells, which are in path order, to p and all beneath it.
func (s *State) within(cells []int, p Path) []int {
	cells = cells[sort.Search(len(cells), func(k int) bool { return s.entries[cells[k]].Path >= p }):]
	return cells[:sort.Search(len(cells), func(k int) bool { return !s.entries[cells[k]].Path.within(p) })]
}

// split parts cells within p into those at p and those beneath it.
func (s *State) split(cells []int, p Path) (at, beneath []int) {
	n := 0
	for n < len(cells) && len(s.entries[cells[n]].Path) == len(p) {
		n++
	}
	return cells[:n], cells[n:]
}

// Exists reports whether there is a document to show.
func (s *State) Exists() bool { return len(s.roots) > 0 }

// Gone reports that there is no document, and that there will be none until another
// entry for this key arrives or the epoch changes. Scans skip such keys unread.
func (s *State) Gone() bool {
	return !slices.ContainsFunc(s.lives, func(l life) bool { return l.fate == standing || l.fate == orphaned || l.early })
}

// Unsettled reports whether the document has conflicts, or a life that has
// ended but cannot be forgotten yet. Snapshots flag such documents, so that
// listing them, and tidying them at a later fold, reads little else.
func (s *State) Unsettled() bool {
	for i := range s.lives {
		l := &s.lives[i]
		if l.fate != standing && slices.ContainsFunc(s.entries[l.lo:l.hi], func(e Entry) bool { return e.Kind != Retry && (e.Kind != Lost || len(e.Marks) > 0) }) {
			return true
		}
	}
	return s.HasConflicts()
}
