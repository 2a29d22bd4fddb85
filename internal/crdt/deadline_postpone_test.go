package crdt

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

const slowBy, bookedFor = 3 * 3_600_000, 2 * 3_600_000

// book makes a write with a time to live at a depot whose clock is slow, and has not been checked.
func (o outage) book(r *replica, op Op, body string, claim bool) {
	o.t.Helper()
	o.bookAhead(r, -slowBy, op, body, claim)
}

func (o outage) bookAhead(r *replica, ahead int64, op Op, body string, claim bool) {
	o.t.Helper()
	r.skew = ahead
	plain := o.edit("k", op, body, claim, bookedFor)
	_, err := o.run(r, claim, step{"k", func(c *Change, s *State, by Author) ([]Entry, error) {
		by.Unsure = true
		return plain.make(c, s, by)
	}})
	if r.skew = 0; err != nil {
		o.t.Fatal(err)
	}
}

// postpone has one writer go over the deadlines of another of its depot's.
func (o outage) postpone(r, earlier *replica, slow Slowness) {
	own := func(w clock.WriterID) bool { return w == r.writer || w == earlier.writer }
	_, _ = o.run(r, false, step{"k", func(c *Change, s *State, by Author) ([]Entry, error) {
		return c.Postpone("k", s, own, func(clock.Dot) Slowness { return slow }, by), nil
	}})
}

func newSlowOutage(t *testing.T) outage {
	o := newOutage(t, "", false, 0)
	o.now += 2 * slowBy
	return o
}

func TestEpochsLeaveAnUnsureDeadlineToBePostponed(t *testing.T) {
	for _, claim := range []bool{false, true} {
		for epochs := range 3 {
			o := newSlowOutage(t)
			o.book(o.away, Put, `{"ship":"Bea"}`, claim)
			for range epochs {
				o.heal()
				o.compact(o.home)
			}
			o.postpone(o.away, o.away, Slowness{Known: slowBy})
			o.ends(`{"ship":"Bea"}`)
			o.now += bookedFor
			o.ends(``)
			if kept := withoutEpitaph(o.home.entries("k")); len(kept) > 0 {
				t.Errorf("the epoch keeps %+v", kept)
			}
		}
	}
}

func TestAnUnsureDeadlineTakesItsDocumentOnceItHasSurelyPassed(t *testing.T) {
	o := newSlowOutage(t)
	o.book(o.away, Put, `{"ship":"Bea"}`, false)
	o.ends(``)
	o.now += bookedFor + clockSlack
	o.ends(``)
	if kept := withoutEpitaph(o.home.entries("k")); len(kept) > 0 {
		t.Errorf("the epoch keeps %+v", kept)
	}
}

func TestAPostponementUndoesAClearing(t *testing.T) {
	o := newSlowOutage(t)
	o.book(o.away, Put, `{"ship":"Bea"}`, false)
	o.heal()
	o.writeFor(o.home, Patch, `{"berth":4}`, false, 0)
	o.heal()
	o.compact(o.home)
	o.heal()
	o.postpone(o.away, o.away, Slowness{Known: slowBy})
	o.ends(`{"berth":4,"ship":"Bea"}`)
}

func TestTheValuesOfADeadlineThatMayHaveBeenTooEarlyAreListedAsLapsedAtOnce(t *testing.T) {
	o := newSlowOutage(t)
	o.book(o.away, Put, `{"ship":"Bea"}`, false)
	o.sync(o.away, o.office)
	o.postpone(o.office, o.away, Slowness{Possible: slowBy})
	o.ends(``)
	if got := hiddenAt(o.home.state(), o.now); got != `{"ship":"Bea"}` {
		t.Errorf("the deadline hides %s", got)
	}
	o.now += slowBy + bookedFor
	o.lapses(`3 {"ship":"Bea"}`)
}

func TestInFormat8ADeadlineThatMayHaveBeenTooEarlyTakesNothing(t *testing.T) {
	o := newSlowOutage(t)
	o.office.format = epoch.Format8
	o.book(o.away, Put, `{"ship":"Bea"}`, false)
	o.sync(o.away, o.office)
	o.postpone(o.office, o.away, Slowness{Possible: slowBy})
	o.heal()
	o.compact(o.home)
	o.now += slowBy + bookedFor
	o.ends(`expired 2 {}; expired 3 {"ship":"Bea"}`)
}

func TestThePostponementOfALostClaimFallsWithIt(t *testing.T) {
	o := newOutage(t, `{"crane":7}`, false, 0)
	o.writeFor(o.home, Patch, `{"ship":"Ada"}`, true, 0)
	o.now += 2 * slowBy
	o.book(o.away, Patch, `{"ship":"Bea"}`, true)
	o.postpone(o.away, o.away, Slowness{Known: slowBy})
	o.heal()
	o.compact(o.home)
	if s := o.home.state(); s.Expires() != 0 || string(s.JSON()) != `{"crane":7,"ship":"Ada"}` {
		t.Errorf("it expires at %d: %s", s.Expires(), describe(s))
	}
}

func TestAHoldThatASlowClockRenewedIsStillHeld(t *testing.T) {
	for epochs := range 3 {
		o := newSlowOutage(t)
		o.book(o.away, Put, `{"ship":"Bea"}`, true)
		o.book(o.away, Patch, `{"round":2}`, true)
		for range epochs {
			o.heal()
			o.compact(o.home)
		}
		o.postpone(o.away, o.away, Slowness{Known: slowBy})
		o.heal()
		o.writeFor(o.away, Patch, `{"round":3}`, true, bookedFor)
		o.ends(`{"round":3,"ship":"Bea"}`)
	}
}

func TestAFoldDoesNotEndHalfOfADocumentWithAnUnsureDeadline(t *testing.T) {
	o := newSlowOutage(t)
	o.writeFor(o.office, Put, `{"ship":"Ada"}`, false, 10*slowBy)
	o.now += 2 * slowBy
	o.book(o.away, Put, `{"berth":4}`, false)
	o.heal()
	o.writeFor(o.home, Put, `{"ship":"Cleo"}`, true, 0)
	o.heal()
	o.ends(describe(o.home.state().At(o.now)))
}

func TestADocumentThatLosesToAPostponedHoldIsListedForThatReason(t *testing.T) {
	o := newSlowOutage(t)
	o.book(o.away, Put, `{"ship":"Bea"}`, true)
	o.heal()
	o.writeFor(o.home, Put, `{"ship":"Ada"}`, false, 0)
	o.heal()
	o.compact(o.home)
	o.heal()
	o.postpone(o.away, o.away, Slowness{Known: slowBy})
	o.ends(`lost-claim 1 {"ship":"Ada"}; {"ship":"Bea"}`)
}

// With a right clock the booking's deadline would have been the longer, and contested the other.
func TestARivalDeadlineDoesNotTakeWhatASlowClockMadeDue(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.now += 2 * slowBy
	o.writeFor(o.home, Patch, `{"quay":"B"}`, false, minute)
	o.book(o.away, Patch, `{"ship":"Bea"}`, false)
	o.now += 2 * minute
	o.heal()
	o.compact(o.home)
	o.heal()
	o.postpone(o.away, o.away, Slowness{Known: slowBy})
	o.ends(`expired 1 {"quay":"B"}; expired 3 {"ship":"Bea"}`)
}

func TestAPostponementAfterARestartFellsNoBatchOfItsOwnDepot(t *testing.T) {
	o := newSlowOutage(t)
	if _, err := o.run(o.away, true, o.edit("k", Put, `{"quay":"B"}`, true, 0), o.edit("other", Put, `{}`, false, 0)); err != nil {
		t.Fatal(err)
	}
	o.book(o.away, Patch, `{"ship":"Bea"}`, false)
	o.sync(o.away, o.office)
	o.postpone(o.office, o.away, Slowness{Known: slowBy})
	o.ends(`{"quay":"B","ship":"Bea"}`)
}

func TestGoingOverADeadlineAgainWritesNothing(t *testing.T) {
	for _, slow := range []Slowness{{Known: slowBy}, {Possible: slowBy}} {
		o := newSlowOutage(t)
		o.book(o.away, Put, `{"ship":"Bea"}`, false)
		o.heal()
		o.office.format = epoch.Format8 // in which a doubt writes something too
		o.postpone(o.office, o.away, slow)
		for range 2 {
			o.postpone(o.office, o.away, slow)
			if made := o.changes[clock.Dot{Writer: o.office.writer, Seq: o.office.clock[o.office.writer]}]; len(made) > 0 {
				t.Errorf("for %+v it wrote %+v", slow, made)
			}
			o.compact(o.office)
		}
	}
}

// The patch was made while the document was to live for a day, and knew nothing of the last deadline.
func TestAPostponementDoesNotSpeakForLaterWrites(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.now += 2 * slowBy
	o.book(o.away, Patch, `{}`, false)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.sync(o.home, o.away)
	o.sync(o.home, o.office)
	o.writeFor(o.away, Patch, `{"ship":"Bea"}`, false, 0)
	o.postpone(o.away, o.away, Slowness{Known: slowBy})
	o.writeFor(o.office, Patch, `{}`, false, bookedFor)
	o.now += bookedFor
	o.ends(`expired 3 {"ship":"Bea"}`)
}

// The permanent creation was cleared by the booking's first deadline, which the fold drops for a later one.
func TestAFoldThatSparesAClearedDocumentKeepsItsDeadline(t *testing.T) {
	o := newSlowOutage(t)
	o.book(o.away, Put, `{"ship":"Bea"}`, false)
	o.writeFor(o.home, Put, `{"quay":"B"}`, false, 0)
	o.sync(o.away, o.home)
	o.writeFor(o.home, Put, `{"ship":"Ada"}`, false, 0)
	o.book(o.away, Patch, `{}`, true)
	o.ends(`expired 1 {"quay":"B"}; {"ship":"Ada"}`)
}

// Only the first clearing, which is void, shows that no epoch had the booking as one document with the last.
func TestAFoldThatSparesAClearedDocumentDoesNotReviveIt(t *testing.T) {
	o := newSlowOutage(t)
	o.book(o.away, Put, `{"ship":"Bea"}`, false)
	o.sync(o.away, o.office)
	o.office.skew = -slowBy
	o.writeFor(o.office, Patch, `{}`, false, slowBy+minute)
	o.office.skew = 0
	o.writeFor(o.away, Put, `{"ship":"Ada"}`, false, 0)
	o.writeFor(o.away, Delete, ``, false, 0)
	o.now += 2 * minute
	o.writeFor(o.office, Delete, ``, false, 0)
	o.writeFor(o.away, Put, `{"ship":"Cleo"}`, false, day)
	o.compact(o.away)
	o.ends(`{"ship":"Cleo"}`)
}

// The clock that seemed fast may have been the only right one. Its depot then puts the deadline off again.
func TestNoEpochTakesADocumentBeforeTheDeadlineThatItsMachinesClockGave(t *testing.T) {
	o := newSlowOutage(t)
	o.bookAhead(o.away, slowBy, Put, `{"ship":"Bea"}`, false)
	o.postpone(o.away, o.away, Slowness{Known: -slowBy})
	if left := o.heal().Expires() - o.now; left > bookedFor || left < bookedFor-clockSlack {
		t.Fatalf("it has %d ms to run", left)
	}
	for range 2 {
		o.compact(o.office)
		o.heal()
		o.now += slowBy
	}
	o.now -= slowBy
	o.postpone(o.away, o.away, Slowness{Known: slowBy})
	o.ends(`{"ship":"Bea"}`)
}

func TestInFormat8NoDeadlineIsMadeEarlierThanItsWriteMadeIt(t *testing.T) {
	o := newSlowOutage(t)
	o.away.format = epoch.Format8
	o.bookAhead(o.away, 0, Put, `{"ship":"Bea"}`, false)
	o.postpone(o.away, o.away, Slowness{Known: -slowBy})
	o.ends(`{"ship":"Bea"}`)
}

// A lone depot's clock leaps ahead, and then back.
func TestAPostponementIsTakenBack(t *testing.T) {
	for name, test := range map[string]struct {
		meanwhile func(o outage)
		want      string
	}{
		"nothing else happens":       {func(outage) {}, ``},
		"another depot trusts it":    {func(o outage) { o.writeFor(o.home, Patch, `{"tons":4}`, false, 0) }, `expired 1 {"tons":4}`},
		"another renews it, unheard": {func(o outage) { o.writeFor(o.home, Patch, `{}`, false, day) }, `{"ship":"Bea"}`},
	} {
		for _, claim := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				o := newSlowOutage(t)
				o.bookAhead(o.away, 0, Put, `{"ship":"Bea"}`, claim)
				o.away.skew = slowBy
				o.postpone(o.away, o.away, Slowness{Known: slowBy, EvenIfSure: true})
				o.away.skew = 0
				o.heal()
				test.meanwhile(o)
				o.postpone(o.away, o.away, Slowness{Known: -slowBy, EvenIfSure: true})
				if doc := o.away.state().At(o.now); !doc.Exists() {
					t.Fatal("it has expired at once")
				}
				o.now += bookedFor
				o.ends(test.want)
			})
		}
	}
}

// The renewer's clock is further behind still, so its renewal has the very next timestamp. Either writer of the slow depot may have the lower id.
func TestAPostponementLosesToARenewalThatSawTheOldDeadline(t *testing.T) {
	for first := range 3 {
		for next := range 3 {
			for renewer := range 3 {
				if renewer == first || renewer == next {
					continue
				}
				o := newSlowOutage(t)
				slow, other := o.replicas[first], o.replicas[renewer]
				o.book(slow, Put, `{"ship":"Bea"}`, false)
				o.heal()
				other.skew = -slowBy - minute
				o.writeFor(other, Patch, `{}`, false, day)
				other.skew = 0
				o.heal()
				o.postpone(o.replicas[next], slow, Slowness{Known: slowBy})
				o.now += bookedFor
				o.ends(`{"ship":"Bea"}`)
			}
		}
	}
}

// The last creation was made after the first's own deadline. Only an epoch says that they merged, and so that
// the first goes by the last's deadline, which the second contests. The next epoch holds the clearing, and no longer says so.
func TestAClearedCreationKeepsTheDeadlineOfOneThatAnEpochHadMergedItWith(t *testing.T) {
	s := newSwarm(t, 1, 3)
	last, first, second := s.replicas[0], s.replicas[1], s.replicas[2]
	_, _ = s.run(first, false, s.edit("k", Put, `{"ship":"Ada"}`, false, 4000))
	s.writeUnsure(second, Put, `{"ship":"Bea"}`, false, 15_000)
	s.now += 5000
	s.writeUnsure(last, Patch, `{"ship":"Cleo"}`, false, 1000)
	s.overhear(first, last)
	s.overhear(second, last)
	s.compact(last)
	_, _ = s.run(first, false, s.edit("k", Put, `{"ship":"Dora"}`, false, 4000))
	first.adopt(s.newest)
	s.overhear(first, last)
	before := describe(last.state().At(s.now))
	s.compact(last)
	if after := describe(last.state().At(s.now)); after != before {
		t.Errorf("the fold changed %s to %s", before, after)
	}
}
