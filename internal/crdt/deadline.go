package crdt

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A document expires in two steps. Once a node's own clock passes the deadline, that node
// reads the document as absent, and may put another in its place: see deadline_clearing.go. Only when an
// epoch's agreed time passes the deadline does a fold take anything, and it hands that out to be kept: see deadline_lapsed.go.
//
// Like a delete, expiry takes only the writes that it did not race. A write is due, and
// goes with its document, in two cases:
//
//   - The write that set the deadline had seen it. The Expiry's causal context says so,
//     and for increments a Due entry does.
//   - Its own writer knew that the document would expire no later than it does. That writer's
//     Expiry or Touch says so. Its next one may take the same slot, and so speaks for earlier writes too.
//
// Any other write is quarantined. Say A gives a document a minute to live, while B, which
// has not heard of that, patches it. When the minute is over, B's patch is listed as expired.
//
// If B's write gave the document longer to live, or made it permanent, then all of the
// document was meant to outlive A's deadline. That deadline is contested, and takes nothing.

// expiriesIn yields the Expiry entries that are in force in some incarnations.
func (s *State) expiriesIn(document []*incarnation) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, l := range document {
			for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
				if s.entries[i].Kind == Expiry && s.inForce(i) && !yield(&s.entries[i]) {
					return
				}
			}
		}
	}
}

// latestExpiry is the entry that sets the document's deadline, or nil.
func (s *State) latestExpiry() (latest *Entry) {
	for e := range s.expiriesIn(s.roots) {
		if later(e, latest) {
			latest = e
		}
	}
	for _, l := range s.roots {
		if l.expiry != nil && later(l.expiry, latest) {
			latest = l.expiry
		}
	}
	return latest
}

// Expires is the document's deadline in Unix milliseconds, or zero if it has none.
func (s *State) Expires() int64 { return s.ExpiresWith(nil) }

// At makes the state what a reader sees at some time. It hides the document if its deadline
// is not after now. A write to it then clears the expired incarnation away, and starts another.
func (s *State) At(now int64) *State { return s.AtWith(now, nil) }

// AtWith is [State.At] for a reader with a [Grace].
func (s *State) AtWith(now int64, g Grace) *State {
	if s.dependsOnTheTime(now) {
		s.resolveAt(s.entries, s.outlook, present{now, now})
	}
	if s.grace = g; len(g) == 0 || s.ExpiresWith(g) <= now {
		s.hideIfExpired(now)
	}
	return s
}

// dependsOnTheTime reports whether some clearing may be void for a reader, since it comes from that reader's future.
func (s *State) dependsOnTheTime(now int64) bool {
	return s.clears && slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return l.mayStandAgain() && l.over.deadline > now })
}

func (s *State) hideIfExpired(now int64) {
	if deadline := s.Expires(); deadline == 0 || deadline > now {
		return
	}
	s.expired, s.leaves = true, s.leaves[:0]
	over := s.termAmong(s.latestExpiry(), s.roots, s.sharedExpiries())
	over.contested = over.contested || s.isContestedByTheCleared(over)
	for _, l := range s.roots {
		l.over = over
	}
	s.weighCopies() // a twin may be listed in the place of a copy that was due
}

// term is the Expiry that sets a document's deadline, decoded.
type term struct {
	setBy *Entry // nil if there is none
	lifetime
	// contested says that it raced a write which gave the document longer to live.
	contested bool
	// overruled says that a claim took the document over, by an earlier deadline than this.
	overruled bool
}

func termOf(e *Entry) term {
	if e == nil {
		return term{}
	}
	return term{setBy: e, lifetime: lifetimeOf(e)}
}

// termAmong is [termOf], for a document whose time is over. Shared is [State.sharedExpiries].
func (s *State) termAmong(setBy *Entry, document []*incarnation, shared []*Entry) *term {
	t := termOf(setBy)
	for rival := range s.expiriesIn(document) {
		t.contested = t.contested || s.contests(rival, &t)
	}
	for _, rival := range shared {
		applies := func(l *incarnation) bool { return slices.Contains(lifetimeOf(rival).incarnations, l.id) }
		t.contested = t.contested || slices.ContainsFunc(document, applies) && s.contests(rival, &t)
	}
	return &t
}

// contests reports whether an Expiry raced a term, and gave the document longer to live.
func (s *State) contests(rival *Entry, t *term) bool {
	// The term's own writer had replaced its earlier ones, even if its last word is now a later deadline.
	by := t.setBy
	wasReplaced := by != nil && rival.Writer == by.Writer && rival.Incarnation == by.Incarnation && rival.Seq < by.Seq && !slices.Contains(t.spared, rival.Dot())
	return outlasts(rival, t.deadline) && !s.isDue(rival, t) && (!wasReplaced || s.isBeforeFormat10())
}

// outlasts reports whether an Expiry lets its document live beyond a deadline.
func outlasts(e *Entry, deadline int64) bool { return endOfLife(e) > deadline }

// endOfLife is an Expiry's deadline, or the end of time if it has none or is nil.
func endOfLife(e *Entry) int64 {
	if e == nil {
		return math.MaxInt64
	}
	return cmp.Or(e.Deadline(), math.MaxInt64)
}

// sharedExpiries returns those that were meant for several merged creations. One of those may since have been ended alone.
func (s *State) sharedExpiries() (shared []*Entry) {
	for _, l := range s.incarnations {
		for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
			if e := &s.entries[i]; e.Kind == Expiry && s.isLive(i) && len(lifetimeOf(e).incarnations) > 1 {
				shared = append(shared, e)
			}
		}
	}
	return shared
}

// takesUpTo is the latest deadline by which writes go with the document, or zero if none go.
func (t *term) takesUpTo() int64 {
	if t.contested || t.overruled {
		return 0
	}
	return t.deadline
}

// outlives reports whether an entry of an expired incarnation is to be quarantined.
// It is not for increments, of which only some may be: see [State.dueIncrements].
func (s *State) outlives(l *incarnation, e *Entry) bool {
	return l.over != nil && e.Kind.isContent() && !s.isSpentTouch(e) && !isInherited(e) && (l.over.takesUpTo() == 0 || !s.isDue(e, l.over) && !s.isRenewedByADueOne(e, l.over))
}

// isRenewedByADueOne reports whether an entry is an Expiry, and its writer's last is due. A fold keeps only that one.
func (s *State) isRenewedByADueOne(e *Entry, t *term) bool {
	if e.Kind != Expiry || s.isBeforeFormat10() {
		return false
	}
	last := s.lastWord(e, Expiry)
	return last != nil && last.Seq > e.Seq && !isInherited(last) && s.isDue(last, t)
}

func isInherited(e *Entry) bool { return e.Kind == Expiry && lifetimeOf(e).inherited }

// inheritedBy is a fold's copy, for an incarnation, of the Expiry that it goes by and that lies in another.
// It is not marked as a copy if it takes the place of one that its writer did set there.
func (s *State) inheritedBy(l *incarnation, expiry *Entry, at *Folding) Entry {
	e, t := *expiry, lifetimeOf(expiry)
	e.Incarnation = l.id
	if own := s.lastWord(&e, Expiry); at.NewFormat != epoch.Format8 {
		t.inherited = own == nil || isInherited(own)
		if !at.NewFormat.Before(epoch.Format10) { // in which it has a slot of its own
			t.inherited, e.Tag = true, cmp.Or(e.Tag, uint64(e.Seq))
		}
		e.Value = t.encode()
	}
	return e
}

// isSpentTouch reports whether an entry only accepted a deadline, and its writer has a later word on that. A fold need keep only the last.
func (s *State) isSpentTouch(e *Entry) bool {
	if e.Kind != Touch || !e.hasLifetime() {
		return false
	}
	last := s.lastWord(e, Touch)
	return last != nil && last.Seq > e.Seq
}

// isDue reports whether an entry goes with its document when a term is over.
func (s *State) isDue(e *Entry, t *term) bool {
	seen := t.speaksOf(e.Incarnation) && covers(t.setBy.CausalContext, e.Dot()) && !slices.Contains(t.spared, e.Dot())
	return seen || s.deadlineKnownTo(e, t.deadline, 0) != 0
}

// acceptances yields the Touch and Expiry entries by which an entry's writer has accepted a deadline for it, no later than the limit.
func (s *State) acceptances(e *Entry, limit int64) iter.Seq2[*Entry, lifetime] {
	return func(yield func(*Entry, lifetime) bool) {
		for _, kind := range [...]Kind{Touch, Expiry} {
			own := s.lastWord(e, kind)
			if own == nil || own.Seq < e.Seq {
				continue
			}
			t := lifetimeOf(own)
			if t.deadline != 0 && t.deadline <= limit && !slices.Contains(t.spared, e.Dot()) && !yield(own, t) {
				return
			}
			if deadline := t.dueLaterBy(e); deadline != 0 && deadline <= limit && !yield(own, lifetime{deadline: deadline}) {
				return
			}
		}
	}
}

// lastWord is the latest Touch or Expiry in force by an entry's writer, in its incarnation, or nil.
// A transaction's has a slot of its own until a fold. Only the latest counts meanwhile, as it alone will be kept.
func (s *State) lastWord(e *Entry, kind Kind) (last *Entry) {
	slot := Entry{Incarnation: e.Incarnation, Kind: kind, Writer: e.Writer}
	first, found := s.slot(&slot)
	if found {
		last = &s.entries[first]
	}
	slot.Tag = math.MaxUint64
	end, _ := s.slot(&slot)
	for i := end - 1; i >= first && (last == nil || s.entries[i].Seq > last.Seq); i-- {
		if s.inForce(i) {
			return &s.entries[i]
		}
	}
	return last
}

// deadlineKnownTo returns the first of those deadlines, or zero if there is none. For a
// running total, due is how many of its increments are due for other reasons: see [head].
func (s *State) deadlineKnownTo(e *Entry, limit int64, due uint64) int64 {
	for _, t := range s.acceptances(e, limit) {
		if e.Kind != Shard || t.headOf(e).count <= due {
			return t.deadline
		}
	}
	return 0
}

// dueIncrements adds to a sighting the increments, in the field from lo to hi, that are due by a deadline.
func (s *State) dueIncrements(v sighting, lo, hi int, deadline int64) sighting {
	if deadline == 0 { // see [term.takesUpTo]
		return v
	}
	v.include(s.unite(lo, hi, func(i int) bool { return s.isDueBy(i, deadline) }), s.outlook.Cuts())
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Shard && s.inForce(i) && s.deadlineKnownTo(e, deadline, v.of(e).count) != 0 {
			v.raise(readingOf(e))
		}
	}
	return v
}

// isDueBy reports whether entry i is a Due that holds for a deadline.
func (s *State) isDueBy(i int, deadline int64) bool {
	e := &s.entries[i]
	return e.Kind == Due && s.inForce(i) && wire.NewReader(e.Value).Varint() <= deadline
}

// earliestDeadline is the first time at which an epoch could expire the document, if it lacked the writes that
// the writer's own epoch lacks. Those may have put a deadline off, or taken it away. It is zero if there is no such time.
func (s *State) earliestDeadline() int64 {
	if s.expired {
		return 0
	}
	earliest := s.Expires()
	lower := func(deadline int64) {
		if deadline != 0 && (earliest == 0 || deadline < earliest) {
			earliest = deadline
		}
	}
	var folded *Entry // what the epoch goes by, which the other writers may not have seen
	for e := range s.expiriesIn(s.roots) {
		if !s.outlook.Committed(e.Dot()) {
			t := lifetimeOf(e)
			lower(t.deadline)
			lower(t.earliest)
		} else if later(e, folded) {
			folded = e
		}
	}
	if folded != nil {
		lower(lifetimeOf(folded).deadline)
	}
	return earliest
}

// cameTooLate reports whether an entry of a forgotten incarnation arrived after a deadline that its writer
// knew of. That is all the evidence that there is, as a snapshot keeps no tombstones: before the
// deadline only a delete can have ended the document. The fold makes the answer last, by [withoutEarliest].
func (s *State) cameTooLate(e *Entry) bool {
	earliest := lifetimeOf(e).earliest
	decided := !e.Guarded && s.outlook.Committed(e.Dot()) // a fold only carries a waiting transaction over
	return earliest != 0 && (decided || earliest <= s.outlook.EpochTime())
}
