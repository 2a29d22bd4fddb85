package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// A deadline is its writer's time plus a time to live, so a slow clock makes it too early. A depot that
// starts out of touch cannot know whether its clock is slow. It marks the deadlines that it sets as unsure,
// and postpones them if it later finds that it was. It brings them forward if it was fast. Format 8, which may keep
// no lapsed values, only lets it take a postponement back.
//
// An epoch may come between the two. But a write was made before the first epoch that holds it, so no
// fold takes a document by an unsure deadline until the time to live has run out since that epoch. And a clock that seems to have
// been fast may have been the only right one, so no fold does so before the deadline that this clock gave, either.

// longestDissent bounds that wait, since a document that takes the expired one's place is not final meanwhile.
const longestDissent = 24 * 3_600_000

// untilFolded is [lifetime.unsureUntil] before any fold has had the entry.
const untilFolded = 1

// mayBeTooSoon reports whether a deadline that has passed by a fold's time may yet be postponed.
// That need not be the one that the document goes by: once postponed, it would contest that one.
func (s *State) mayBeTooSoon(at *Folding) bool {
	for k := range s.incarnations {
		l := []*incarnation{&s.incarnations[k]}
		for e := range s.expiriesIn(l) {
			t := lifetimeOf(e)
			unsure := t.unsureUntil == untilFolded || t.unsureUntil > at.Time || t.deadline+min(-t.putOff, longestDissent) > at.Time
			if unsure && t.deadline <= at.Time && l[0].mayExpire() {
				return true
			}
		}
	}
	return false
}

// mayExpire reports whether it is for a deadline to say what becomes of an incarnation.
func (l *incarnation) mayExpire() bool { return l.fate == standing || l.cleared }

// leaveTheCleared is for a fold that leaves cleared incarnations for later. One may go by an Expiry that lies in another
// and that it could not find after the fold. It gets a copy. A contest from elsewhere is recorded likewise.
func (s *State) leaveTheCleared(at *Folding) {
	ed := editor{State: s, found: s, change: new(Change), draft: new(draft)}
	for i := range s.incarnations {
		l := &s.incarnations[i]
		if !l.cleared {
			continue
		}
		inherited := s.expiryToInherit(l, at)
		if inherited != nil {
			ed.out = append(ed.out, s.inheritedBy(l, inherited, at))
		}
		if inherited != nil && l.over.contested || s.isContestedByAnother(l) { // the copy may take a rival's slot
			ed.recordContest(l)
		}
	}
	if len(ed.out) > 0 {
		s.weigh(Join(nil, s.entries, Squash(ed.out)), at, at.present())
	}
}

// expiryToInherit is that Expiry, or nil. Either it has been replaced where it lies, and is about to be dropped.
// Or it is a companion's, and only the parent epoch says that the two had merged: see [State.hadMerged].
func (s *State) expiryToInherit(l *incarnation, at *Folding) *Entry {
	if by := l.over.setBy; by != l.expiry && !l.over.overruled && at.NewFormat != epoch.Format8 {
		if other := s.incarnation(by.Incarnation); !other.cleared && other.created != nil && other.created.Time >= endOfLife(l.expiry) {
			return by
		}
	}
	if l.expiry != nil && l.expiry.Incarnation != l.id && s.incarnation(l.expiry.Incarnation).expiry != l.expiry {
		return l.expiry
	}
	return nil
}

// governsACleared reports whether some cleared incarnation goes by an Expiry, or by one that it has displaced.
func (s *State) governsACleared(e *Entry) bool {
	return slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return l.cleared && l.expiry != nil && CompareSlot(l.expiry, e) == 0 })
}

// boundUnsureDeadlines notes, in each, the latest that it can truly be. A later fold knows better if the first was in doubt.
func (f *folder) boundUnsureDeadlines() {
	for i := 0; i < len(f.out) && f.at.Time != 0; i++ {
		if e := &f.out[i]; e.Kind == Expiry {
			t := lifetimeOf(e)
			if latest := f.at.Time + f.at.Doubt + clockSlack + t.ttl; t.unsureUntil == untilFolded || t.unsureUntil > latest {
				t.unsureUntil = latest
				e.Value = t.encode()
			}
		}
	}
}

// Slowness is how far behind a writer's clock was when it made a change, in milliseconds. It is negative for one that was ahead.
type Slowness struct {
	Known int64
	// Possible is how much further behind it may have been, for all that anybody can tell.
	Possible int64
	// EvenIfSure says that it goes for deadlines that are not marked as unsure too: the clocks that bore those out have been set.
	EvenIfSure bool
}

// MayNeedMending reports whether an entry has an unsure deadline that may be too early, or too late, and has not surely passed.
// What expired by the slow clock's own count really has, since that ran no faster than time.
func (e *Entry) MayNeedMending(slow func(clock.Dot) Slowness, now int64) bool {
	if e.Deadline() == 0 {
		return false
	}
	by := slow(e.Dot())
	return by != Slowness{} && (by.EvenIfSure || e.IsUnsure()) && e.Deadline()+max(by.Known+by.Possible, 0) > now
}

// IsUnsure reports whether an entry has a deadline whose writer could not check its clock.
func (e *Entry) IsUnsure() bool { return e.Kind == Expiry && lifetimeOf(e).unsureUntil != 0 }

// toMend returns a depot's Expiry entries that need it.
func (s *State) toMend(own func(clock.WriterID) bool, slow func(clock.Dot) Slowness, by Author) (wrong []*Entry) {
	for k := range s.incarnations {
		l := &s.incarnations[k]
		if !l.mayExpire() {
			continue
		}
		var last *Entry // an earlier one no longer says what the depot meant
		for e := range s.expiriesIn([]*incarnation{l}) {
			if own(e.Writer) && later(e, last) {
				last = e
			}
		}
		if last == nil || !last.MayNeedMending(slow, by.Time) {
			continue
		}
		behind := slow(last.Dot())
		isMoot := behind.Known < 0 && (!s.Exists() || last != s.latestExpiry()) // too late, but the document does not go by it
		isMoot = isMoot || behind.Known < 0 && lifetimeOf(last).mayBringForward(-behind.Known) == 0
		isMoot = isMoot || behind.Known == 0 && !s.contestsOnADoubt()
		if !isMoot && (s.timeOfCopy(last, behind, by.Writer) >= last.Time || !s.hasLosingCopy(l, last, own)) {
			wrong = append(wrong, last)
		}
	}
	return wrong
}

// contestsOnADoubt reports whether a deadline is written again when its clock only may have been slow. The document must not come back, since it may
// rightly have expired. So the copy loses, and contests the deadline, and all of the document is quarantined.
//
// Only format 8 needs that, where an epoch may be made by depots that keep no lapsed values. From format 9 on, the values lapse.
func (s *State) contestsOnADoubt() bool { return s.outlook.Format() == epoch.Format8 }

// timeOfCopy puts the copy of an Expiry just after it, so that it loses to any renewal which had seen that.
// It puts it just before, if there is no such place or the clock only may have been slow.
func (s *State) timeOfCopy(e *Entry, behind Slowness, w clock.WriterID) int64 {
	latest := s.latestExpiry()
	switch {
	case behind.Known != 0 && w >= e.Writer:
		return e.Time
	case behind.Known == 0 || latest != nil && latest.Time == e.Time+1:
		return e.Time - 1
	}
	return e.Time + 1
}

// hasLosingCopy reports whether [Change.Postpone] has contested an Expiry already.
func (s *State) hasLosingCopy(l *incarnation, e *Entry, own func(clock.WriterID) bool) bool {
	for other := range s.expiriesIn([]*incarnation{l}) {
		if own(other.Writer) && other.Time == e.Time-1 && s.contests(other, new(termOf(e))) {
			return true
		}
	}
	return false
}

// madeSince lists a writer's changes that followed an Expiry, and were meant to outlive a deadline. A copy of that Expiry would seem to speak for them.
func (s *State) madeSince(expiry *Entry, w clock.WriterID, deadline int64) (changes []clock.Dot) {
	l := s.incarnation(expiry.Incarnation)
	for i := l.lo; i < l.hi; i++ {
		e := &s.entries[i]
		followed := e.Writer == w && (w != expiry.Writer || e.Seq > expiry.Seq)
		if followed && (e.Kind.isContent() || e.Kind == Shard) && s.deadlineKnownTo(e, deadline, 0) == 0 {
			changes = append(changes, e.Dot())
		}
	}
	slices.SortFunc(changes, clock.Dot.Compare)
	return slices.Compact(changes)
}

// Postpone writes a depot's Expiry again, with the deadline that it should have had. Own says which
// writers are that depot's, and slow how far behind its clock was. There may be nothing to write.
// It goes by the verdicts of the moment, so it must be repeated while any entry [Entry.MayNeedMending].
func (c *Change) Postpone(key string, s *State, own func(clock.WriterID) bool, slow func(clock.Dot) Slowness, by Author) []Entry {
	wrong := s.toMend(own, slow, by)
	ed := c.editor(key, s, by)
	// The deadline of a claim that falls must not stand by way of its copy, in a document that outlives that claim.
	if i := slices.IndexFunc(wrong, func(e *Entry) bool { return s.mayFall(e) && !s.incarnation(e.Incarnation).isByItsCreator(e) }); i >= 0 {
		c.claims, ed.draft.incarnation = true, wrong[i].Incarnation
		ed.claim(noField)
	}
	for _, e := range wrong {
		behind := slow(e.Dot())
		t, at, context := lifetimeOf(e), s.timeOfCopy(e, behind, by.Writer), e.CausalContext
		if behind.Known >= 0 {
			step := max(0, min(behind.Known+behind.Possible, by.Time+t.ttl-t.deadline))
			t.deadline, t.putOff = t.deadline+step, t.putOff+step
		} else {
			context = ed.bringForward(e, &t, t.mayBringForward(-behind.Known))
		}
		if t.unsureUntil = 0; by.Unsure || t.putOff < -clockSlack { // the time that it now goes by may be slow
			t.unsureUntil = untilFolded
		}
		// What it wrote by the same fast clock was meant to last only for the time to live.
		meantToGo := func(d clock.Dot) bool { return behind.Known < 0 && d.Writer == e.Writer && slow(d) == behind }
		t.spared = append(t.spared, slices.DeleteFunc(s.madeSince(e, by.Writer, t.deadline), meantToGo)...)
		// An Expiry does not name its own writer's batches, and the depot may have another writer by now.
		t.saw, t.felled = raise(t.saw, e.Dot()), s.shortenedBatches()
		c.dependOn(s, e, mustStand)
		c.waits = true
		ed.emit(Entry{Incarnation: e.Incarnation, Kind: Expiry, Time: at, Value: t.encode(), CausalContext: context})
	}
	return ed.finish()
}

// mayBringForward returns how much of a clock's lead may be taken off a deadline.
func (t lifetime) mayBringForward(ahead int64) int64 {
	if !t.relative {
		return min(ahead, t.putOff)
	}
	return ahead
}

// bringForward makes an Expiry's deadline earlier, and returns the causal context of its copy.
// That makes nothing due that other depots have written since. They trusted the later deadline, so their values are listed.
func (ed *editor) bringForward(e *Entry, t *lifetime, ahead int64) (context []clock.Dot) {
	t.deadline, t.putOff = t.deadline-ahead, t.putOff-ahead
	t.witness = ed.witnessOfDeadline(t.deadline, t.exclusive) // it fells no batch that it has seen
	if e.Writer == ed.by.Writer {
		return e.CausalContext
	}
	if !slices.Contains(t.incarnations, e.Incarnation) {
		t.incarnations = append(t.incarnations, e.Incarnation)
	}
	return raise(slices.Clone(e.CausalContext), e.Dot()) // or the old deadline would contest the new
}
