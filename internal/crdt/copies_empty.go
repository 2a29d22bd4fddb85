package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Beside its copies, a retry may write a creation, a deadline, or its acceptance of one. Those have no twins.
// When twins stand for all of its copies, or have taken them along, that rest would be listed as an entry with nothing in it.

// hideEmptyRetries keeps such retries from being listed.
func (s *State) hideEmptyRetries() {
	var emptied map[heldID]emptiedRetries
	for _, by := range s.copies.settles {
		l := s.incarnation(by.into)
		if !by.stands || l == nil || l.fate == standing && !s.expired {
			continue
		}
		isEmpty, repeats := s.isEmptied(by)
		switch {
		case !isEmpty:
		case by.into == by.dot:
			s.hideCreation(l, !repeats && (l.fate == lost || l.fate == deleted && !l.cleared))
		case (l.fate == lost || l.fate == deleted) && !l.cleared && !s.ranOut(l):
			if emptied == nil {
				emptied = map[heldID]emptiedRetries{}
			}
			id := heldID{l.id, by.dot.Writer}
			emptied[id] = emptiedRetries{append(emptied[id].changes, by.dot.Seq), emptied[id].repeats || repeats}
		}
	}
	for k := 0; k < len(s.incarnations) && emptied != nil; k++ {
		s.hideLifetimes(&s.incarnations[k], emptied)
	}
}

// emptiedRetries is those of one writer, into an incarnation that they did not create.
type emptiedRetries struct {
	changes []clock.Seq
	repeats bool
}

// isEmptied reports whether a retry has twins, and no copy of its own to list. Repeats says that a twin stands for some copy, which may yet be listed itself.
// A removal is never listed with an incarnation, so it counts only in a retry that has nothing else.
func (s *State) isEmptied(by *retried) (isEmpty, repeats bool) {
	for _, n := range by.notes {
		c := s.copies.byPlace[copyPlace{by.dot, n.path, n.form == formCount}]
		if n.form == formAbsent {
			continue
		}
		isEmpty = isEmpty || s.copies.hasTwins(c)
		if c.at >= 0 && s.isLive(c.at) && (n.form != formCount || s.isHeldBack(c)) {
			if repeats = true; !s.status[c.at].repeats {
				return false, false
			}
		}
	}
	return isEmpty, repeats
}

// hideCreation hides what the change that made an incarnation wrote beside its fields.
func (s *State) hideCreation(l *incarnation, forGood bool) {
	for i := l.lo; i < l.hi && s.entries[i].Path == ""; i++ {
		if e := &s.entries[i]; e.Dot() == l.id && e.Kind.isContent() {
			if s.status[i].repeats = true; forGood {
				s.wearDown(i, shadowed)
			}
		}
	}
}

// hideLifetimes hides the Touch and Expiry entries of emptied retries in an incarnation that has ended. The earlier ones whose
// place they take go too, as they would have in a fold. They stay if their writer has values there, for which they also speak, or if they renewed another creation too.
func (s *State) hideLifetimes(l *incarnation, emptied map[heldID]emptiedRetries) {
	var left []cell
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
		e := &s.entries[i]
		own := emptied[heldID{l.id, e.Writer}]
		if !e.hasLifetime() || !s.isLive(i) || len(own.changes) == 0 || !slices.Contains(own.changes, s.lastWord(e, e.Kind).Seq) {
			continue
		}
		if left == nil {
			left = s.leftIn(nil, l)
		}
		if slices.ContainsFunc(left, func(c cell) bool { return c.Writer == e.Writer && c.Path != "" }) || s.sharesAnExpiry(l, e.Writer) {
			continue
		}
		// A fold that kept a Touch would write it over that of an empty put, which must stay listed.
		hidesAPut := e.Kind == Touch && slices.ContainsFunc(left, func(c cell) bool { return c.Writer == e.Writer && c.Kind == Touch && !c.hasLifetime() })
		if s.status[i].repeats = true; hidesAPut || !own.repeats {
			s.wearDown(i, shadowed)
		}
	}
}

// sharesAnExpiry reports whether a writer has one in an incarnation that was also meant for another creation. No twin stands for that renewal.
func (s *State) sharesAnExpiry(l *incarnation, writer clock.WriterID) bool {
	return slices.ContainsFunc(s.sharedExpiries(), func(e *Entry) bool { return e.Incarnation == l.id && e.Writer == writer })
}
