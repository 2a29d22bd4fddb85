package crdt

import "github.com/tidewater-freight/tideline/internal/base/clock"

// Renews reports whether an entry puts off, or takes away, a deadline that a fold without it might find passed at some time.
func (e *Entry) Renews(at int64) bool {
	if e.Kind != Expiry {
		return false
	}
	earliest := lifetimeOf(e).earliest
	return earliest != 0 && earliest <= at && outlasts(e, earliest)
}

// EndsBy reports whether a deadline has passed at some time, either the document's or that of an incarnation which has been cleared away.
func (s *State) EndsBy(at int64, cleared clock.Dot) bool {
	l, deadline := s.incarnation(cleared), s.Expires()
	return deadline != 0 && deadline <= at || l != nil && l.over != nil && l.over.deadline <= at
}
