package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A put writes only the fields that it changes, so that the rest race nothing. A delete that races it takes those, and the put's
// quarantine entry is then only a part of what its client wrote. So the put leaves a Touch. When its depot finds that in an incarnation which has
// ended for good, it *restates* the rest: it writes those values there again, where they can never show, and so join the entry. See journal 620.

// leavesAny reports whether a put has left any of its fields as it found them.
func leavesAny(parent Path, fields []field, changed map[Path]bool) bool {
	return slices.ContainsFunc(fields, func(f field) bool {
		p := parent.Member(f.name)
		if len(f.members) > 0 {
			return leavesAny(p, f.members, changed)
		}
		return !changed[p]
	})
}

// needsATouch reports whether a put that has written its fields must leave one.
func (ed *editor) needsATouch(edit Edit) bool {
	if !slices.ContainsFunc(ed.out, func(e Entry) bool { return e.Kind == Value || e.Kind == Create }) {
		return true
	}
	return ed.Exists() && !ed.change.claims && ed.follows(partialPutsTouch) && leavesAny("", edit.fields, ed.writtenFields())
}

// IsOfAPut reports whether an entry is such a Touch.
func (e *Entry) IsOfAPut() bool { return e.Kind == Touch && !e.hasLifetime() && !e.isOnlyATrace() }

// MayRestate is false only if [State.Restatements] would return nothing. It needs no values on disk.
func MayRestate(entries []Entry, own func(clock.WriterID) bool) bool {
	for lo, hi := 0, 0; lo < len(entries); lo = hi {
		hi = incarnationEnd(entries, lo)
		mayHaveEnded := entries[lo].Kind != Create
		for i := lo; i < hi && entries[i].Kind <= Touch; i++ {
			e := &entries[i]
			if mayHaveEnded = mayHaveEnded || e.Kind == End; mayHaveEnded && e.IsOfAPut() && own(e.Writer) {
				return true
			}
		}
	}
	return false
}

// Restatement is the values that a delete has taken from beneath a depot's put.
type Restatement struct {
	incarnation clock.Dot
	values      []Entry
}

// Size is about its bytes.
func (r Restatement) Size() int { return Footprint(r.values) }

// Append adds it to b: a count, and its entries.
func (r Restatement) Append(b []byte) []byte {
	b = wire.AppendUvarint(b, uint64(len(r.values)))
	for i := range r.values {
		b = AppendEntry(b, &r.values[i])
	}
	return b
}

// ReadRestatement is the inverse of [Restatement.Append].
func ReadRestatement(in *wire.Reader) Restatement {
	r := Restatement{values: make([]Entry, in.Count(1))}
	for i := range r.values {
		ReadEntry(in, &r.values[i])
		r.incarnation = r.values[i].Incarnation
	}
	return r
}

// Restatements returns those that a depot has yet to make. A fold drops the values, so they come from the document as the
// depot held it before its last swap, or else from s again. Own says which writers are the depot's. Long values must be loaded.
func (s *State) Restatements(held *State, own func(clock.WriterID) bool) (all []Restatement) {
	for k := range s.incarnations {
		l := &s.incarnations[k]
		put := s.racedPut(l, own)
		if put == nil {
			continue
		}
		whole := held.withOwnSince(s, own).withoutCountsLostIn(s).undeleted(l.id)
		values := s.unlisted(l, s.takenFrom(whole, l.id), own)
		if before := held.incarnation(l.id); before != nil && held.isDeletedForGood(before) { // a restatement may have been settled since
			values = held.unlisted(before, values, own)
		}
		if len(values) > 0 && s.putsAfter(put, l)*Footprint(values) <= maxRestatedByAll {
			all = append(all, Restatement{l.id, values})
		}
	}
	return all
}

// Restate returns the entries that make a restatement, if it is still wanted. No replica reads them before it has the delete.
func (c *Change) Restate(key string, s *State, r Restatement, own func(clock.WriterID) bool, by Author) []Entry {
	l := s.incarnation(r.incarnation)
	if l == nil || s.racedPut(l, own) == nil {
		return nil
	}
	ed := c.editor(key, s, by)
	values := s.unlisted(l, r.values, own)
	if ends := s.firmestEnds(l); len(ends) > 0 && !s.outlook.Committed(ends[0].Dot()) {
		c.dependOn(s, ends[0], anyVerdict)
		c.waits = true
		// An epoch that lacks the delete may let a batch stand that has fallen to it, and the writer's later value would replace that one's.
		// So those fields wait for the next epoch.
		values = s.outsideOf(l, values, func(i int) bool { return s.entries[i].Writer == by.Writer && s.mayYetStand(i) })
	}
	for _, e := range values {
		ed.emit(e)
	}
	return Squash(ed.out)
}

// isDeletedForGood reports whether a delete that cannot fall has ended an incarnation. What a deadline takes has a list of its own.
func (s *State) isDeletedForGood(l *incarnation) bool {
	if l.fate != deleted || l.provisional || l.cleared || l.over != nil || s.ranOut(l) {
		return false
	}
	ends := s.firmestEnds(l)
	return len(ends) == 0 || !s.mayFall(ends[0])
}

// racedPut returns the Touch of a depot's latest put that has raced such a delete and has not been discarded, or nil.
func (s *State) racedPut(l *incarnation, own func(clock.WriterID) bool) (latest *Entry) {
	if s.isBeforeFormat10() || !s.isDeletedForGood(l) {
		return nil
	}
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Touch; i++ {
		e := &s.entries[i]
		if !e.IsOfAPut() || !own(e.Writer) || !s.inForce(i) || s.status[i].mayFall || s.wasSeenByADelete(e) {
			continue
		}
		if (s.isLive(i) || s.wasRetried(e)) && later(e, latest) {
			latest = e
		}
	}
	return latest
}

// maxRestatedByAll keeps 600 depots from each adding a copy of one large document. Only the latest puts are then completed.
const maxRestatedByAll = 4 * MaxDocBytes

// putsAfter counts the later puts that are listed beside one.
func (s *State) putsAfter(put *Entry, l *incarnation) (count int) {
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Touch; i++ {
		if e := &s.entries[i]; s.isEmptyPut(i) && e != put && later(e, put) {
			count++
		}
	}
	return count
}

func (s *State) wasSeenByADelete(e *Entry) bool {
	for end := range s.ends(s.incarnation(e.Incarnation)) {
		if hasSeen(end, e.Dot()) {
			return true
		}
	}
	return false
}

func hasSeen(end *Entry, d clock.Dot) bool {
	return covers(end.CausalContext, d) && !slices.Contains(endingOf(end).unshown, d)
}

func (s *State) wasRetried(e *Entry) bool {
	return slices.ContainsFunc(s.copies.settles, func(by *retried) bool {
		return by.stands && by.is(retries) && s.entries[by.at].Incarnation == e.Incarnation && by.upto.Writer == e.Writer && by.upto.Seq >= e.Seq
	})
}

// withOwnSince adds the depot's plain writes that only a later state has.
func (s *State) withOwnSince(later *State, own func(clock.WriterID) bool) *State {
	since := slices.DeleteFunc(slices.Clone(later.entries), func(e Entry) bool { return e.Guarded || !own(e.Writer) || s.outlook.Covers(e.Dot()) })
	if len(since) == 0 {
		return s
	}
	return Resolve(Join(nil, s.entries, since), s.outlook)
}

// withoutCountsLostIn leaves out the transactions that edit a counter, and that have fallen in a later state.
// What a delete took of a counter is a difference between the two states, so both must go by the same verdicts.
func (s *State) withoutCountsLostIn(later *State) *State {
	lost := map[clock.Dot]bool{}
	for i := range s.entries {
		if e := &s.entries[i]; (e.Kind == Reset || e.Kind == Shard) && e.Guarded && s.inForce(i) {
			if g := later.guards.find(e.txn()); g != nil && g.verdict == Falls {
				lost[e.txn()] = true
			}
		}
	}
	if len(lost) == 0 {
		return s
	}
	return Resolve(slices.DeleteFunc(slices.Clone(s.entries), func(e Entry) bool { return e.Guarded && lost[e.txn()] }), s.outlook)
}

// undeleted is the document of which an incarnation was a part, as it would be without its deletes, and without the key's later documents.
func (s *State) undeleted(id clock.Dot) *State {
	l := s.incarnation(id)
	if l == nil || l.fate == standing {
		return s
	}
	deletes, wereEnded := map[clock.Dot]bool{}, map[clock.Dot]bool{}
	for end := range s.ends(l) {
		deletes[end.Dot()] = true
	}
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == End && deletes[e.Dot()] {
			wereEnded[e.Incarnation] = true
		}
	}
	return Resolve(slices.DeleteFunc(slices.Clone(s.entries), func(e Entry) bool {
		isOfADelete := deletes[e.Dot()] && e.Kind != Create
		return isOfADelete || e.Kind == Create && !wereEnded[e.Incarnation]
	}), s.outlook)
}

// takenFrom returns the values of a whole document that s neither shows nor lists, as entries of one of its incarnations.
func (s *State) takenFrom(whole *State, into clock.Dot) (values []Entry) {
	if !whole.isRoot(into) {
		return nil
	}
	listed := s.listedIncrementsOf(whole)
	for _, l := range (&Held{leaves: whole.leaves}).innermost() {
		e := Entry{Incarnation: into, Path: l.path, Kind: Value, Time: l.from.Time, Value: l.text}
		switch {
		case l.form != formCount && s.stillHas(l.from):
			continue
		case l.form == formObject:
			e.Kind, e.Value = Object, ""
		case l.added.count > 0:
			taken := s.takenOfCounter(whole, &l, listed[l.path])
			if taken.count == 0 {
				continue
			}
			e.Value = taken.String()
		}
		values = append(values, e)
	}
	return values
}

// stillHas reports whether no delete has taken a value of an earlier state.
func (s *State) stillHas(value *Entry) bool {
	for i, hi := s.field(value.Incarnation, value.Path); i < hi; i++ {
		if e := &s.entries[i]; e.Kind == value.Kind && e.Dot() == value.Dot() {
			return !s.inForce(i) || !s.wasSeenByADelete(e)
		}
	}
	return false
}

// listedIncrementsOf is, by path, the increments of a whole document that raced its delete.
func (s *State) listedIncrementsOf(whole *State) map[Path]amount {
	listed := map[Path]amount{}
	for _, root := range whole.roots {
		if l := s.incarnation(root.id); l != nil {
			for _, c := range s.leftIn(nil, l) {
				listed[c.Path] = listed[c.Path].plus(c.added)
			}
		}
	}
	return listed
}

// takenOfCounter is a counter of a whole document without the increments that are listed already.
// It is nothing if some of them have been retried, as they could then count twice.
func (s *State) takenOfCounter(whole *State, counter *leaf, listed amount) amount {
	sum, less := counter.added, listed
	if counter.form == formValue {
		n, _ := WholeNumber(counter.from.Value) // or it would not have been added to
		sum = sum.plus(oneIncrement(n))
	}
	for _, root := range whole.roots {
		isItsCopy := func(c *copied) bool {
			return slices.ContainsFunc(c.increments, func(pc parcel) bool { return pc.lay == root.id })
		}
		if slices.ContainsFunc(s.copies.counters[counter.path], isItsCopy) {
			return amount{}
		}
		now, before := s.totalsBeside(whole, root.id, counter.path) // some of those that are listed may have arrived since
		sum, less = sum.plus(now), less.plus(before)
	}
	return sum.beyond(less)
}

// totalsBeside adds up a counter's totals, and the same ones as an earlier state has them.
// One that s lacks is in its sum, or if it has none, a fold has dropped it with the deleted document.
func (s *State) totalsBeside(earlier *State, incarnation clock.Dot, p Path) (now, before amount) {
	_, hasASum := s.slot(&Entry{Incarnation: incarnation, Path: p, Kind: Shard})
	for i, hi := s.field(incarnation, p); i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Shard && s.inForce(i) {
			now = now.plus(total(e))
		}
	}
	for i, hi := earlier.field(incarnation, p); i < hi; i++ {
		e := &earlier.entries[i]
		if _, stays := s.slot(e); e.Kind == Shard && earlier.inForce(i) && (stays || hasASum) {
			before = before.plus(total(e))
		}
	}
	return now, before
}

// unlisted leaves out of some values those whose places the depot has filled in a deleted incarnation, by an edit or by a restatement.
func (s *State) unlisted(l *incarnation, values []Entry, own func(clock.WriterID) bool) []Entry {
	return s.outsideOf(l, values, func(i int) bool {
		e := &s.entries[i]
		return own(e.Writer) && s.status[i].verdict != Falls && !s.wasSeenByADelete(e)
	})
}

// outsideOf leaves out of some values those that overlap the chosen ones of an incarnation.
func (s *State) outsideOf(l *incarnation, values []Entry, isChosen func(i int) bool) []Entry {
	var filled []Path
	for i := l.lo; i < l.hi; i++ {
		if e := &s.entries[i]; e.Kind.class() == Value && isChosen(i) {
			filled = append(filled, extentOf(e))
		}
	}
	places := newPathSet(filled)
	return slices.DeleteFunc(slices.Clone(values), func(e Entry) bool { return places.overlaps(extentOf(&e)) })
}

func extentOf(e *Entry) Path {
	if e.Kind == Object {
		return extent(e.Path, formObject)
	}
	return e.Path
}
