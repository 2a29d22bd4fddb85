package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A deadline is its writer's time plus a time to live, so a slow clock makes it too early. A depot that
// starts out of touch cannot know whether its clock is slow. It marks the deadlines that it sets as unsure,
// and postpones them if it later finds that it was.
//
// An epoch may come between the two. But a write was made before the first epoch that holds it, so no
// fold takes a document by an unsure deadline until the time to live has run out since that epoch.

// untilFolded is [lifetime.unsureUntil] before any fold has had the entry.
const untilFolded = 1

// mayBeTooSoon reports whether a deadline that has passed by a fold's time may yet be postponed.
// That need not be the one that the document goes by: once postponed, it would contest that one.
func (s *State) mayBeTooSoon(at *Folding) bool {
	for k := range s.incarnations {
		l := []*incarnation{&s.incarnations[k]}
		for e := range s.expiriesIn(l) {
			t := lifetimeOf(e)
			unsure := t.unsureUntil == untilFolded || t.unsureUntil > at.Time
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
// and has been replaced there, and so is about to be dropped. It gets a copy. A contest from elsewhere is recorded likewise.
func (s *State) leaveTheCleared(at *Folding) {
	ed := editor{State: s, found: s, change: new(Change), draft: new(draft)}
	for i := range s.incarnations {
		l := &s.incarnations[i]
		if !l.cleared {
			continue
		}
		inherits := l.expiry != nil && l.expiry.Incarnation != l.id && s.incarnation(l.expiry.Incarnation).expiry != l.expiry
		if inherits {
			inherited := *l.expiry
			inherited.Incarnation = l.id
			ed.out = append(ed.out, inherited)
		}
		if inherits && l.over.contested || s.isContestedByAnother(l) { // the copy may take a rival's slot
			ed.recordContest(l)
		}
	}
	if len(ed.out) > 0 {
		s.weigh(Join(nil, s.entries, Squash(ed.out)), at, at.present())
	}
}

// governsACleared reports whether some cleared incarnation goes by an Expiry.
func (s *State) governsACleared(e *Entry) bool {
	return slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return l.cleared && l.expiry == e })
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

// Slowness is how far behind a writer's clock was when it made a change, in milliseconds.
type Slowness struct {
	Known int64
	// Possible is how much further behind it may have been, for all that anybody can tell.
	Possible int64
}

// MayBeTooEarly reports whether an entry has an unsure deadline that is too early, or may be, and has not surely passed.
// What expired by the slow clock's own count really has, since that ran no faster than time.
func (e *Entry) MayBeTooEarly(slow func(clock.Dot) Slowness, now int64) bool {
	if !e.IsUnsure() {
		return false
	}
	by := slow(e.Dot())
	return by != Slowness{} && e.Deadline()+by.Known+by.Possible > now
}

// IsUnsure reports whether an entry has a deadline whose writer could not check its clock.
func (e *Entry) IsUnsure() bool { return e.Kind == Expiry && lifetimeOf(e).unsureUntil != 0 }

// tooEarly returns a depot's Expiry entries that are, or may be.
func (s *State) tooEarly(own func(clock.WriterID) bool, slow func(clock.Dot) Slowness, now int64) (early []*Entry) {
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
		if last != nil && last.MayBeTooEarly(slow, now) && (slow(last.Dot()).Known != 0 || !s.hasLosingCopy(l, last, own)) {
			early = append(early, last)
		}
	}
	return early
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
// It goes by the verdicts of the moment, so it must be repeated while any entry [Entry.MayBeTooEarly].
//
// If the clock only may have been slow, the document must not come back, since it may rightly have expired.
// The new entry then loses to the old one, and so contests it: the document's values are listed, and not taken.
func (c *Change) Postpone(key string, s *State, own func(clock.WriterID) bool, slow func(clock.Dot) Slowness, by Author) []Entry {
	early := s.tooEarly(own, slow, by.Time)
	ed := c.editor(key, s, by)
	// The deadline of a claim that falls must not stand by way of its copy, in a document that outlives that claim.
	if i := slices.IndexFunc(early, func(e *Entry) bool { return s.mayFall(e) && !together(e, s.incarnation(e.Incarnation).created) }); i >= 0 {
		c.claims, ed.draft.incarnation = true, early[i].Incarnation
		ed.claim(noField)
	}
	for _, e := range early {
		behind := slow(e.Dot())
		t, at := lifetimeOf(e), e.Time+1
		if behind.Known == 0 {
			at = e.Time - 1
		}
		t.deadline, t.unsureUntil = max(t.deadline, min(t.deadline+behind.Known+behind.Possible, by.Time+t.ttl)), 0
		// An Expiry does not name its own writer's batches, and the depot may have another writer by now.
		t.saw, t.felled = raise(t.saw, e.Dot()), s.shortenedBatches()
		t.spared = append(t.spared, s.madeSince(e, by.Writer, t.deadline)...)
		c.dependOn(s, e, mustStand)
		c.waits = true
		ed.emit(Entry{Incarnation: e.Incarnation, Kind: Expiry, Time: at, Value: t.encode(), CausalContext: e.CausalContext})
	}
	return ed.finish()
}
