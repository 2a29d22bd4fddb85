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
		isEmpty = isEmpty || s.copies.hasTwins(c, s.outlook.Cuts())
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

// hideLifetimes hides the Touch and Expiry entries of emptied retries in an incarnation that has ended. The earlier ones whose place they
// take go too, as they would have in a fold, but for the Touch of a write that is no retry. They stay if their writer has values there, for which they also speak, or if they renewed another creation too.
func (s *State) hideLifetimes(l *incarnation, emptied map[heldID]emptiedRetries) {
	var left []cell
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
		e := &s.entries[i]
		own := emptied[heldID{l.id, e.Writer}]
		if !e.hasLifetime() || !s.isLive(i) || len(own.changes) == 0 || !slices.Contains(own.changes, s.lastWord(e, e.Kind).Seq) {
			continue
		}
		if e.Kind == Touch && !s.isOfARetry(e) {
			continue
		}
		if left == nil {
			left = s.leftIn(nil, l)
		}
		if slices.ContainsFunc(left, func(c cell) bool { return c.Writer == e.Writer && c.Path != "" }) || s.sharesAnExpiry(l, e.Writer) {
			continue
		}
		if s.status[i].repeats = true; !own.repeats {
			s.wearDown(i, shadowed)
		}
	}
}

// sharesAnExpiry reports whether a writer has one in an incarnation that was also meant for another creation. No twin stands for that renewal.
func (s *State) sharesAnExpiry(l *incarnation, writer clock.WriterID) bool {
	return slices.ContainsFunc(s.sharedExpiries(), func(e *Entry) bool { return e.Incarnation == l.id && e.Writer == writer })
}

func (s *State) isOfARetry(e *Entry) bool { return s.copies.retries[e.Dot()] }

// placeTouch gives a Touch its slot in the snapshot, and reports whether it needs one. A writer's all share one as a rule. But a retry's may come to
// be hidden, and must not take along that of another write, such as an empty put. So while it is its writer's last, it has a slot beside that one.
func (f *folder) placeTouch(e *Entry) bool {
	if e.Tag = 0; !f.isOfARetry(e) {
		return true
	}
	if of := (heldID{e.Incarnation, e.Writer}); f.apart.of != of {
		f.apart = touchApart{of, f.touchToKeepApart(e)}
	}
	if f.apart.change == 0 {
		return true
	}
	e.Tag = uint64(e.Seq)
	return e.Seq == f.apart.change
}

// touchApart remembers [State.touchToKeepApart], since one writer may have thousands of retries.
type touchApart struct {
	of     heldID
	change clock.Seq
}

// touchToKeepApart is the change of such a Touch, among those of e's writer and incarnation, or zero.
func (s *State) touchToKeepApart(e *Entry) clock.Seq {
	var lastRetry, lastOther clock.Seq
	i, _ := s.slot(&Entry{Incarnation: e.Incarnation, Kind: Touch, Writer: e.Writer})
	for ; i < len(s.entries) && sameSort(&s.entries[i], e); i++ {
		switch touch := &s.entries[i]; {
		case !s.isLive(i):
		case s.isOfARetry(touch):
			lastRetry = max(lastRetry, touch.Seq)
		default:
			lastOther = max(lastOther, touch.Seq)
		}
	}
	if lastOther == 0 || lastOther > lastRetry {
		return 0
	}
	return lastRetry
}
