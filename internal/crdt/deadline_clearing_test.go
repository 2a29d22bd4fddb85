package crdt

import (
	"strings"
	"testing"
)

const (
	minute = 60_000
	day    = 24 * 60 * minute
	never  = -1
)

// outage is a swarm in which one depot is away, and another is at home.
type outage struct {
	*swarm
	home, office, away *replica
}

// newOutage starts with a document that all depots have, unless its body is empty.
func newOutage(t *testing.T, body string, claim bool, ttl int64) outage {
	s := newSwarm(t, 1, 3)
	o := outage{s, s.replicas[0], s.replicas[1], s.replicas[2]}
	if body != "" {
		o.writeFor(o.home, Put, body, claim, ttl)
		o.heal()
	}
	return o
}

func (o outage) writeFor(r *replica, op Op, body string, claim bool, ttl int64) {
	o.t.Helper()
	if _, err := o.run(r, claim, o.edit("k", op, body, claim, ttl)); err != nil {
		o.t.Fatal(err)
	}
}

// shows requires what a reader with the right time sees at home.
func (o outage) shows(want string) {
	o.t.Helper()
	if got := describe(o.home.state().At(o.now)); got != want {
		o.t.Errorf("on epoch %d, got\n\t%s\nbut want\n\t%s", o.home.epoch.number, got, want)
	}
}

// ends brings all depots together, and requires the same before and after each of two epochs.
func (o outage) ends(want string) {
	o.t.Helper()
	o.heal()
	for range 2 {
		o.shows(want)
		o.compact(o.home)
	}
	o.shows(want)
}

func TestAPlainWriteDoesNotEraseADocumentThatWasRenewed(t *testing.T) {
	for name, renew := range map[string]func(o outage){
		"renewed":            func(o outage) { o.writeFor(o.home, Patch, `{}`, false, day) },
		"renewed by a claim": func(o outage) { o.writeFor(o.home, Patch, `{"cargo":"cod"}`, true, day) },
		"made permanent":     func(o outage) { o.writeFor(o.home, Patch, `{}`, false, never) },
		"put again":          func(o outage) { o.writeFor(o.home, Put, `{"cargo":"cod","n":41}`, false, 0) },
	} {
		for _, epoch := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				o := newOutage(t, `{"cargo":"cod"}`, false, minute)
				o.writeFor(o.away, Increment, `{"n":41}`, false, 0) // its own values are at risk from pruning
				o.heal()
				renew(o)
				if epoch {
					o.compact(o.home)
				}
				o.now += 2 * minute
				o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
				o.ends(`{"cargo":"cod","n":42}`)
			})
		}
	}
}

func TestAPlainWriteLosesToAHoldThatWasRenewed(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, minute)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.now += 2 * minute
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, false, 0)
	o.ends(`lost-claim 3 {"ship":"Bea"}; {"ship":"Ada"}`)
}

func TestARenewalOfOneCreationRenewsThoseMergedWithIt(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.office, Put, `{"cargo":"cod"}`, false, minute)
	o.sync(o.office, o.away)
	o.writeFor(o.home, Put, `{"quay":"B"}`, false, minute)
	o.sync(o.office, o.home)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.now += 2 * minute
	o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
	o.ends(`{"cargo":"cod","quay":"B","seen":true}`)
}

// The last write clears two documents away, each by its own deadline.
func TestALaterDocumentsDeadlineDoesNotClearAnEarlierOne(t *testing.T) {
	o := newOutage(t, `{"cargo":"cod"}`, false, minute)
	o.writeFor(o.home, Patch, `{}`, false, never)
	o.compact(o.home)
	o.now += 2 * minute
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, minute)
	o.now += 2 * minute
	o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
	o.ends(`lost-claim 3 {"ship":"Bea"}; {"cargo":"cod","seen":true}`)
}

func TestADocumentThatHasExpiredStaysCleared(t *testing.T) {
	o := newOutage(t, `{"cargo":"cod"}`, true, minute)
	o.writeFor(o.home, Patch, `{}`, false, 2*minute) // which has run out too
	o.now += 3 * minute
	o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
	o.ends(`{"seen":true}`)
	if left := withoutEpitaph(o.home.entries("k")); len(left) != 2 {
		t.Errorf("the epoch keeps more than the new document: %+v", left)
	}
}

func TestAClaimOnWhatAPlainWriteMadeFallsToARenewalInAnEpoch(t *testing.T) {
	o := newOutage(t, `{}`, false, minute)
	o.writeFor(o.home, Patch, `{"ship":"Ada"}`, true, day)
	o.compact(o.home)
	o.now += 2 * minute
	o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
	o.writeFor(o.away, Patch, `{"ship":"Bea"}`, true, 0)
	o.ends(`lost-claim 3 {"ship":"Bea"}; {"seen":true,"ship":"Ada"}`)
}

func TestAClaimThatBeatsARenewalListsTheOldDocument(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, minute)
	o.writeFor(o.home, Patch, `{}`, false, never)
	o.now += 2 * minute
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
	o.ends(`expired 1 {"ship":"Ada"}; {"ship":"Bea"}`)
}

// The hold has run out by the time that they meet, so nothing shows the claim to have been early.
func TestAClaimFromAFastClockListsADocumentThatWasRenewed(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, minute)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.away.skew = 365 * day
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
	o.now += 2 * minute
	o.ends(`expired 1 {"ship":"Ada"}; {"ship":"Bea"}`)
}

func TestTheDeadlineOfAClaimThatLostErasesNothing(t *testing.T) {
	for _, claim := range []bool{false, true} {
		o := newOutage(t, `{"cargo":"cod"}`, false, 0)
		o.writeFor(o.home, Patch, `{"by":"Ada"}`, true, 0)
		o.writeFor(o.away, Patch, `{"by":"Bea"}`, true, minute)
		o.sync(o.away, o.home)
		o.settle(o.home, "k", &o.home.state().Quarantine()[0], false)
		o.compact(o.home)
		o.now += 2 * minute
		o.writeFor(o.away, Patch, `{"note":1}`, claim, 0)
		o.ends(map[bool]string{false: `{"by":"Ada","cargo":"cod","note":1}`, true: `lost-claim 3 {"note":1}; {"by":"Ada","cargo":"cod"}`}[claim])
	}
}

func TestAFastClockClearsNothingAway(t *testing.T) {
	o := newOutage(t, `{"cargo":"cod","n":41}`, false, minute)
	o.away.skew = 365 * day
	o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
	o.heal()
	for range 3 { // each of these deadlines is before that clock's time, too
		o.shows(`{"cargo":"cod","n":42}`)
		o.writeFor(o.home, Patch, `{}`, false, minute)
		o.now += minute / 2
	}
	o.ends(`{"cargo":"cod","n":42}`)
}

func TestAnEpochOverturnsAClaimFromAFastClock(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, day)
	o.compact(o.home)
	o.away.skew = 365 * day
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
	o.heal()
	o.newest = o.fold(o.home.overlay, o.home.clock)
	o.ends(`lost-claim 3 {"ship":"Bea"}; {"ship":"Ada"}`)
}

// The clock is too little ahead to be found out.
func TestAnEpochTakesNothingBeforeItsOwnTimeHasPassedTheDeadline(t *testing.T) {
	o := newOutage(t, `{"cargo":"cod"}`, false, minute/2)
	o.away.skew = minute * 3 / 4
	o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
	o.sync(o.away, o.home)
	o.compact(o.home)
	if o.home.state().MayBeFinal() {
		t.Error("the new document is final, though the old one may come back")
	}
	if !o.home.state().At(o.now - minute).Provisional() {
		t.Error("a reader whose clock is behind sees both documents merged, and may take that for the epoch's")
	}
	o.writeFor(o.office, Patch, `{}`, false, day)
	o.ends(`{"cargo":"cod","seen":true}`)
}

func TestADeadlineThatRacedALongerOneTakesNothing(t *testing.T) {
	for _, ttl := range []int64{never, 30 * day} {
		for _, sawTheHold := range []bool{false, true} {
			o := newOutage(t, "", false, 0)
			o.writeFor(o.home, Put, `{"cargo":"cod"}`, false, minute)
			o.writeFor(o.home, Increment, `{"n":16}`, false, 0)
			o.sync(o.home, o.office)
			if sawTheHold {
				o.sync(o.home, o.away)
			}
			o.writeFor(o.office, Patch, `{}`, false, ttl)
			o.compact(o.office)
			o.writeFor(o.away, Patch, `{}`, false, 2*minute)
			o.heal()
			o.compact(o.home) // one epoch before the deadline, and one after
			o.now += 3 * minute
			o.compact(o.home)
			if got := describe(o.home.state()); !strings.Contains(got, `expired 1 {"cargo":"cod","n":16}`) {
				t.Errorf("confirmed with a ttl of %d, the booking has become: %s", ttl, got)
			}
		}
	}
}

func TestAWriteThatRacedADeadlineIsListedThoughALoserHadSeenIt(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.home, Increment, `{"n":16}`, false, 0)
	o.sync(o.home, o.away)
	o.writeFor(o.home, Patch, `{"by":"Ada"}`, true, 0)
	o.writeFor(o.away, Patch, `{"by":"Bea"}`, true, minute)
	o.writeFor(o.office, Patch, `{}`, false, 2*minute)
	o.sync(o.office, o.away)
	o.now += 3 * minute
	o.writeFor(o.away, Patch, `{"note":1}`, false, 0)
	o.ends(`expired 1 {"by":"Ada","n":16}; lost-claim 3 {"by":"Bea"}; {"note":1}`)
}

func TestAnIncrementIsListedIfOnlyALoserHadSeenIt(t *testing.T) {
	for _, loses := range []bool{false, true} {
		o := newOutage(t, `{}`, false, 0)
		o.writeFor(o.away, Increment, `{"n":16}`, false, 0)
		if loses {
			o.writeFor(o.home, Patch, `{"by":"Ada"}`, true, 0)
		}
		o.writeFor(o.away, Patch, `{"by":"Bea"}`, true, minute)
		o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
		o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
		o.writeFor(o.home, Patch, `{}`, false, 2*minute)
		o.now += 3 * minute
		o.ends(map[bool]string{true: `expired 3 {"n":16}; lost-claim 3 {"by":"Bea"}`}[loses])
	}
}

func TestIncrementsStayDueThoughTheyAreSummedWithNoDeadline(t *testing.T) {
	t.Run("it was taken away for a while", func(t *testing.T) {
		o := newOutage(t, "", false, 0)
		o.writeFor(o.home, Increment, `{"n":1}`, false, minute)
		o.sync(o.home, o.away)
		o.writeFor(o.away, Patch, `{}`, false, never)
		o.closeTotals(o.home)
		o.sync(o.away, o.home)
		o.writeFor(o.away, Patch, `{}`, false, 2*minute)
		o.compact(o.home)
		o.now += 3 * minute
		o.ends("")
	})
	t.Run("it had yet to arrive", func(t *testing.T) {
		o := newOutage(t, `{}`, false, 0)
		o.writeFor(o.away, Patch, `{}`, false, minute)
		o.sync(o.away, o.office)
		o.writeFor(o.office, Increment, `{"n":1}`, false, 0)
		o.closeTotals(o.office)
		o.send(o.office, o.home, o.office.writer, true)
		o.compact(o.home)
		o.now += 3 * minute
		o.ends("")
	})
}

func TestAClaimWithADeadlineLosesToAFinalClaimOnAnotherField(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.home, Patch, `{"holder":"Ada"}`, true, 0)
	o.compact(o.home)
	o.writeFor(o.away, Patch, `{"inspector":"Bo"}`, true, minute)
	o.now += 2 * minute
	o.ends(`lost-claim 3 {"inspector":"Bo"}; {"holder":"Ada"}`)
}

func TestTheEarlierClaimOnAnExpiredHoldStands(t *testing.T) {
	for _, released := range []bool{false, true} {
		o := newOutage(t, `{"by":"nobody"}`, true, minute)
		if released {
			o.writeFor(o.away, Delete, ``, true, 0)
		}
		o.now += 2 * minute
		o.writeFor(o.away, Put, `{"by":"earlier"}`, true, 0)
		o.writeFor(o.home, Put, `{"by":"later"}`, true, 0)
		o.ends(`lost-claim 1 {"by":"later"}; {"by":"earlier"}`)
	}
}

func TestABatchThatRenewsAHoldFallsWholeToARivalThatFoundItExpired(t *testing.T) {
	o := newOutage(t, `{"by":"Ada"}`, true, minute)
	if _, err := o.run(o.home, true, o.edit("k", Patch, `{"by":"Ada"}`, true, day), o.edit("log", Put, `{"renewed":true}`, false, 0)); err != nil {
		t.Fatal(err)
	}
	o.now += 2 * minute
	o.writeFor(o.away, Put, `{"by":"Bea"}`, true, 0)
	o.ends(`expired 1 {"by":"Ada"}; {"by":"Bea"}`)
	if log := o.home.stateOf("log"); log.Exists() {
		t.Errorf("the rest of the batch stands: %s", describe(log))
	}
}

func TestDiscardingTheEntryOfALongerDeadlineLeavesTheRestListed(t *testing.T) {
	o := newOutage(t, `{"cargo":"cod"}`, false, minute)
	o.writeFor(o.office, Patch, `{}`, false, never)
	o.writeFor(o.away, Patch, `{}`, false, minute/2)
	o.heal()
	o.home.skew = minute * 3 / 4 // so that the epoch comes before the deadline
	held := o.home.state().At(o.now + o.home.skew).Quarantine()
	if _, err := o.run(o.home, true, step{"k", func(c *Change, s *State, by Author) ([]Entry, error) { return c.Discard("k", s, &held[1], by), nil }}); err != nil {
		t.Fatal(err)
	}
	o.compact(o.home)
	o.now += minute
	o.ends(`expired 1 {"cargo":"cod"}; expired 3 {}`)
}

func TestSettlingWhatRacedADeadlineLeavesWhatWasDue(t *testing.T) {
	for retry, want := range map[bool]string{false: `{"cargo":"cod"}`, true: `{"cargo":"cod","note":1}`} {
		o := newOutage(t, `{"cargo":"cod"}`, false, 0)
		o.writeFor(o.office, Patch, `{}`, false, minute)
		o.sync(o.office, o.away)
		o.writeFor(o.away, Patch, `{}`, false, day)
		o.writeFor(o.home, Patch, `{"note":1}`, false, 0)
		o.sync(o.office, o.home)
		o.now += 2 * minute
		o.shows(`expired 1 {"note":1}`)
		o.settle(o.home, "k", &o.home.state().At(o.now).Quarantine()[0], retry)
		o.ends(want)
	}
}

func TestASlowClockDoesNotWriteIntoADocumentThatOthersHaveCleared(t *testing.T) {
	o := newOutage(t, `{"cargo":"cod"}`, false, minute)
	o.now += 2 * minute
	o.writeFor(o.home, Put, `{"ship":"Ada"}`, false, 0)
	o.heal()
	o.away.skew = -10 * minute
	o.writeFor(o.away, Patch, `{"ship":"Bea"}`, false, 0)
	o.ends(`{"ship":"Bea"}`)
}

func TestADocumentDoesNotLiveOnInTheOneThatReplacesIt(t *testing.T) {
	t.Run("it had merged with a shorter one", func(t *testing.T) {
		o := newOutage(t, "", false, 0)
		o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, day)
		o.writeFor(o.office, Put, `{"quay":"B"}`, false, minute)
		o.heal()
		o.now += 2 * minute
		o.writeFor(o.home, Put, `{"ship":"Ada"}`, false, 2*day)
		o.ends(`expired 2 {"quay":"B"}; expired 3 {"cargo":"cod"}; {"ship":"Ada"}`)
	})
	t.Run("another is renewed afterwards", func(t *testing.T) {
		o := newOutage(t, "", false, 0)
		o.writeFor(o.home, Put, `{"quay":"B"}`, false, 0)
		o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute)
		o.now += 2 * minute
		o.writeFor(o.away, Put, `{"ship":"Ada"}`, false, 0)
		o.heal()
		o.writeFor(o.home, Patch, `{}`, false, day)
		o.ends(`{"quay":"B","ship":"Ada"}`)
	})
}

func TestAClaimBeatsAConditionalRenewalThatNoEpochHolds(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, minute)
	o.writeFor(o.home, Patch, `{}`, true, day)
	o.now += 2 * minute
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
	o.ends(`expired 1 {"ship":"Ada"}; {"ship":"Bea"}`)
}

// Away has cleared the office's creation by a deadline that lies in home's. That one has been renewed.
func TestADeleteDoesNotBringBackWhatExpiredWithItsDocument(t *testing.T) {
	for _, claim := range []bool{false, true} {
		o := newOutage(t, "", false, 0)
		o.writeFor(o.office, Put, `{"cargo":"cod"}`, false, 0)
		o.writeFor(o.home, Put, `{"quay":"B"}`, false, 0)
		o.sync(o.office, o.away)
		o.sync(o.home, o.away)
		o.writeFor(o.away, Patch, `{}`, false, minute)
		o.now += 2 * minute
		o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
		o.writeFor(o.home, Patch, `{}`, false, day)
		o.heal()
		o.shows(`{"cargo":"cod","quay":"B","seen":true}`)
		o.writeFor(o.home, Delete, ``, claim, 0)
		o.ends("")
	}
}

// The epoch has the successor standing. A renewal then brings the hold back, which ousts that.
func TestAHoldThatHasComeBackCanBeReleased(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, minute/2)
	o.writeFor(o.home, Patch, `{}`, false, never)
	o.away.skew = minute * 3 / 4
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, false, 0)
	o.compact(o.away)
	o.heal()
	if o.writeFor(o.home, Delete, ``, true, 0); o.home.state().Exists() {
		t.Fatalf("the release has lost: %s", describe(o.home.state()))
	}
	o.compact(o.office)
	if o.heal().Exists() {
		t.Errorf("it has lost in the next epoch: %s", describe(o.home.state()))
	}
}
