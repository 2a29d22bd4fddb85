package crdt

import "testing"

// rebut has a depot do what a node that knows the time does at each tick, and counts the rebuttals.
func (o outage) rebut(r *replica) int {
	premature := r.replay.Premature(o.now)
	if r.replay.HasPremature(o.now) != (len(premature) > 0) {
		o.t.Errorf("the quick test disagrees with the list, which is %v", premature)
	}
	for _, held := range premature {
		by := o.author(r)
		doc := Rebut(held, by)
		o.commit(r, by, docs{doc.Key: doc.Entries})
	}
	return len(premature)
}

func TestAHolderKeepsAHoldThatAFastClockTookOver(t *testing.T) {
	for _, ttl := range []int64{minute / 2, 10 * minute} {
		o := newOutage(t, `{"ship":"Ada"}`, true, ttl)
		o.compact(o.home)
		o.away.skew = 100 * day
		o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
		o.writeFor(o.away, Patch, `{"ship":"Cy"}`, true, 0)
		o.heal()
		if o.rebut(o.office) != 1 {
			t.Fatal("it takes one rebuttal")
		}
		o.heal()
		if o.rebut(o.home) != 0 {
			t.Error("a claim is rebutted twice")
		}
		for range 3 { // so the epoch comes after the deadline that the claim went by
			o.writeFor(o.home, Patch, `{"ship":"Ada"}`, true, ttl)
			o.now += ttl / 2
		}
		o.ends(`lost-claim 3 {"ship":"Bea"}; lost-claim 3 {"ship":"Cy"}; {"ship":"Ada"}`)
	}
}

func TestARebuttalFellsOnlyWhatItsWriterHeld(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, 10*minute)
	o.away.skew = day
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
	o.sync(o.away, o.home)
	o.rebut(o.home)
	o.send(o.home, o.office, o.home.writer, true) // the rebuttal overtakes the claim
	o.heal()
	o.away.skew = 0
	o.now += 11 * minute
	o.writeFor(o.away, Put, `{"ship":"Cy"}`, true, 0)
	o.heal()
	if o.rebut(o.office) != 0 {
		t.Error("an honest claim is rebutted")
	}
	o.ends(`lost-claim 3 {"ship":"Bea"}; {"ship":"Cy"}`)
}

func TestAClockThatIsALittleAheadIsNotRebutted(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, minute/4)
	o.away.skew = minute / 2
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
	o.heal()
	if o.rebut(o.home) != 0 {
		t.Error("a claim is rebutted, though its clock may be the right one")
	}
}

// Away has replaced the hold twice with plain writes. The batch must not stand in part when the hold comes back.
func TestAClaimTakesOverEveryDocumentThatWasClearedBeforeIt(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.away, Put, `{"ship":"Ada"}`, true, minute)
	o.heal()
	o.writeFor(o.home, Patch, `{}`, false, day)
	for range 2 {
		o.now += 2 * minute
		o.writeFor(o.away, Put, `{}`, false, minute)
	}
	if _, err := o.run(o.away, true, o.edit("k", Patch, `{"ship":"Bea"}`, true, day), o.edit("log", Put, `{"booked":true}`, false, 0)); err != nil {
		t.Fatal(err)
	}
	o.ends(`expired 1 {}; expired 3 {"ship":"Ada"}; {"ship":"Bea"}`)
}
