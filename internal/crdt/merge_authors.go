package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Authors lists the entries that the document owes its present form to: its creations, its deadline, each value
// or empty object that shows, each live part of a counter that shows, and the latest removal of each field that
// is absent. A fold forgets removals, and who made the increments that it sums.
func (s *State) Authors() (authors []*Entry) {
	removals := map[Path]*Entry{}
	for _, l := range s.roots {
		for i := l.lo; i < l.hi; i++ {
			switch e := &s.entries[i]; {
			case e == l.created:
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
		if l := &s.leaves[i]; !l.beaten && s.isInTheVersion(i) {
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

// Trace is a write that a replica still holds, and that is not among a document's [State.Authors].
type Trace struct {
	*Entry
	// Beaten says that it is a value which no write has replaced, but which a concurrent one hides.
	Beaten bool
}

// Traces lists each writer's latest of each kind in each field. A Touch among them is a put that set no value.
// They are whole, and so name every writer that the authors leave out, until an epoch holds the document's creation.
func (s *State) Traces() (traces []Trace, whole bool) {
	shows := map[*Entry]bool{}
	for _, e := range s.Authors() {
		if i, found := s.slot(e); found { // a retry's copy stands in for its entry
			shows[&s.entries[i]] = true
		}
	}
	whole = true
	for _, l := range s.roots {
		whole = whole && !s.outlook.Committed(l.id)
		for i := l.lo; i < l.hi; i++ {
			e := &s.entries[i]
			isWrite := e.Kind == Expiry || e.Kind == Touch && !e.hasLifetime() || Value <= e.Kind && e.Kind <= Shard && e.Path.isField()
			if !isWrite || shows[e] || !s.inForce(i) || e.Writer == 0 {
				continue
			}
			t := Trace{e, e.Kind == Value && s.isLive(i)}
			if n := len(traces) - 1; n < 0 || traces[n].Writer != e.Writer || traces[n].Kind != e.Kind || CompareField(traces[n].Entry, e) != 0 {
				traces = append(traces, t)
			} else if e.Seq > traces[n].Seq {
				traces[n] = t
			}
		}
	}
	return traces, whole
}

// Showing lists the values that show and that some writers have made, in the form of conflicts that nothing has beaten.
// A counter is theirs if they set it, or have added to it since the fold that last summed it, and is dated by the latest of that.
func (s *State) Showing(theirs func(clock.WriterID) bool) (out []Conflict) {
	latest := map[Path]*Entry{}
	for _, e := range s.Authors() {
		if (e.Kind.class() == Value || e.Kind == Shard) && theirs(e.Writer) && later(e, latest[e.Path]) {
			latest[e.Path] = e
		}
	}
	for i := range s.leaves {
		if l, e := &s.leaves[i], latest[s.leaves[i].path]; !l.beaten && e != nil {
			out = append(out, Conflict{Path: l.path, Value: l.text, Dot: e.Dot(), Time: e.Time})
		}
	}
	return out
}
