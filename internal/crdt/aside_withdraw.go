package crdt

import (
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A beaten value is a conflict on every replica until its own depot has listed it
// durably and withdrawn it. Withdrawing is an ordinary Removal, so nothing is ever
// dropped before it is listed, and a value whose depot is destroyed simply stays.

// Withdraw returns the entries that withdraw a depot's beaten values, and those
// values, which it must list first. Own says which writers are the depot's. Long values
// must be loaded.
//
// A value is withdrawn only once an epoch holds a rival that beats it. Every replica that gets the
// Removal then has that rival, or it would show a field with no value at all.
//
// A value that equals the one shown is no conflict, yet it becomes one if a write that has not
// seen it replaces the other. So it stays, unless the next write could not name them all in any case.
func (s *State) Withdraw(own func(clock.WriterID) bool, by Author) (entries []Entry, listed []Conflict) {
	for l := range s.hopeless(own) {
		entries, listed = append(entries, s.withdrawal(l.from, by)), append(listed, s.conflict(l))
		for reset := range s.resetsOf(l.from) {
			entries = append(entries, s.withdrawal(reset, by))
		}
	}
	return Squash(entries), listed
}

// resetsOf yields the Resets that were written with a value, one in each incarnation in which
// its field is a counter. They must go with it, since a Reset by itself is a removal.
func (s *State) resetsOf(set *Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for k := range s.incarnations {
			i, found := s.slot(&Entry{Incarnation: s.incarnations[k].id, Path: set.Path, Kind: Reset, Writer: set.Writer})
			if found && s.entries[i].Seq == set.Seq && !yield(&s.entries[i]) {
				return
			}
		}
	}
}

// setsACounter reports whether a value has any.
func (s *State) setsACounter(e *Entry) bool {
	for range s.resetsOf(e) {
		return true
	}
	return false
}

// hopeless yields the values that a depot may withdraw. One that is not loaded could not be listed, and so stays.
// So does a copy, whose withdrawal would read as a removal, and take its twins and the rest of its ring.
func (s *State) hopeless(own func(clock.WriterID) bool) iter.Seq[*leaf] {
	return func(yield func(*leaf) bool) {
		matters := s.mattersAtTheDeadline()
		for field, winner := range s.rivals {
			for i := 0; i < len(field) && len(field) > 1; i++ {
				l := &field[i]
				isPlainValue := l.from.Kind == Value && l.text != "" && !l.from.Guarded && l.added.count == 0 && s.copies.of(l.from) == nil
				if !l.beaten || !isPlainValue || !own(l.from.Writer) || !s.isHopeless(l.from, field) {
					continue
				}
				if (s.isConflict(l, winner) || len(field) > maxRivalsNamed) && !matters(l.from) && !yield(l) {
					return
				}
			}
		}
	}
}

// mattersAtTheDeadline tells the values without which the document's expiry would list something else: those
// that it lists, and sets, which keep it from listing what they took. They stay, so that no entry changes by itself.
func (s *State) mattersAtTheDeadline() func(*Entry) bool {
	if s.Expires() == 0 {
		return func(*Entry) bool { return false }
	}
	over := s.termAmong(s.latestExpiry(), s.roots, s.sharedExpiries())
	contested := over.contested || s.isContestedByTheCleared(over)
	return func(e *Entry) bool { return contested || !s.isDue(e, over) || s.setsACounter(e) }
}

// MayWithdraw is false only if [State.Withdraw] would return nothing. It is far cheaper than
// resolving the entries, and needs no values on disk.
func MayWithdraw(entries []Entry, own func(clock.WriterID) bool) bool {
	for lo, hi := 0, 0; lo < len(entries); lo = hi {
		hi = fieldEnd(entries, lo)
		var latest *Entry
		for i := lo; i < hi; i++ {
			if e := &entries[i]; e.Kind == Value && later(e, latest) {
				latest = e
			}
		}
		for i := lo; i < hi; i++ {
			if e := &entries[i]; e.Kind == Value && e != latest && own(e.Writer) {
				return true
			}
		}
	}
	return false
}

func (s *State) isHopeless(e *Entry, field []leaf) bool {
	for i := range field {
		rival := field[i].from
		// A rival in another incarnation may yet be deleted alone.
		if rival.Kind != Value || rival.Guarded || rival.Incarnation != e.Incarnation || !later(rival, e) {
			continue
		}
		if s.outlook.Committed(rival.Dot()) {
			return true
		}
	}
	return false
}

// withdrawal removes a value, and goes on replacing what that value replaced.
func (s *State) withdrawal(e *Entry, by Author) Entry {
	self := e.Dot()
	// Naming all of the writer's earlier changes makes every row of a long withdrawal alike.
	if e.Writer == by.Writer && !s.guarded {
		self.Seq = by.Seq - 1
	}
	context := raise(s.stillReplaced(e), self)
	return Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Removal, Writer: by.Writer, Seq: by.Seq, Time: by.Time, CausalContext: context}
}

// stillReplaced is the part of a value's causal context that names something in its field.
func (s *State) stillReplaced(e *Entry) (context []clock.Dot) {
	field := s.fieldOf(e)
	for _, m := range e.CausalContext {
		if slices.ContainsFunc(field, func(t Entry) bool { return t.Writer == m.Writer && t.Seq <= m.Seq }) {
			context = raise(context, m)
		}
	}
	return context
}

// fieldOf returns the entries of the field that one of them is in.
func (s *State) fieldOf(e *Entry) []Entry {
	return fieldIn(s.entries, e.Incarnation, e.Path)
}
