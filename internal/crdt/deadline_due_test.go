package crdt

import (
	"slices"
	"testing"
)

// writeUnsure writes by a clock that is right, and has not been checked. Folds leave the document for a minute after its deadline.
func (s *swarm) writeUnsure(r *replica, op Op, body string, claim bool, ttl int64) {
	plain := s.edit("k", op, body, claim, ttl)
	_, err := s.run(r, claim, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) {
		by.Unsure = true
		return plain.make(c, state, by)
	}})
	if err != nil {
		s.t.Fatal(err)
	}
}

// An increment knew of a long deadline, and raced the short one that replaced it.
func TestAnIncrementThatRacedAShorterDeadlineIsListedAlone(t *testing.T) {
	for _, foldedInTime := range []bool{false, true} {
		o := newOutage(t, `{}`, false, day)
		o.writeFor(o.home, Increment, `{"n":1}`, false, 0)
		o.heal()
		o.writeFor(o.away, Increment, `{"n":10}`, false, 0)
		o.writeUnsure(o.office, Patch, `{}`, false, 20_000)
		if !foldedInTime {
			o.now += 20_000
		}
		o.closeTotals(o.home)
		o.closeTotals(o.away)
		o.heal()
		o.compact(o.home)
		o.now += 20_000
		o.ends(`expired 3 {"n":10}`)
		o.now += day
		o.ends(`expired 3 {"n":10}`)
	}
}

func TestAShorterDeadlineTakesTheIncrementsThatItSawThoughAnEpochSumsThem(t *testing.T) {
	o := newOutage(t, `{}`, false, day)
	o.writeFor(o.home, Increment, `{"n":1}`, false, 0)
	o.writeFor(o.home, Patch, `{}`, false, 3*day)
	o.heal()
	o.writeFor(o.away, Patch, `{}`, false, 2*day)
	o.writeFor(o.office, Increment, `{"n":10}`, false, 0)
	o.closeTotals(o.home)
	o.closeTotals(o.office)
	o.sync(o.office, o.home)
	o.compact(o.home)
	o.now += 2 * day
	o.heal()
	o.shows(`expired 0 {"n":10}`)
}

func TestATotalThatRacedADeadlineJoinsTheSumOnceARenewalHasSeenIt(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.away, Increment, `{"n":10}`, false, 0)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.closeTotals(o.away)
	o.ends(`{"n":10}`)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.ends(`{"n":10}`)
	if kept := o.home.entries("k"); slices.ContainsFunc(kept, func(e Entry) bool { return e.Writer == o.away.writer }) {
		t.Errorf("the epoch keeps %+v", kept)
	}
	o.now += day
	o.ends(``)
}

// A transaction's Touch has a slot of its own until a fold, which keeps only its writer's last.
func TestAFoldListsNothingMoreOfAWriterWhoClaimedAndThenSawTheDeadlineLifted(t *testing.T) {
	o := newOutage(t, `{}`, false, 20_000)
	o.writeFor(o.office, Patch, `{}`, false, never)
	o.writeFor(o.away, Patch, `{"a":1}`, true, 0)
	o.sync(o.office, o.away)
	o.writeFor(o.away, Patch, `{"b":1}`, false, 0)
	o.writeUnsure(o.office, Patch, `{}`, false, 20_000)
	o.now += 20_000
	o.ends(`expired 3 {"a":1,"b":1}`)
}

func TestAShorterDeadlineTakesWhatItSawThoughItsWriterGoesOnToALongerOne(t *testing.T) {
	o := newOutage(t, `{}`, false, day)
	o.writeFor(o.away, Patch, `{"a":1}`, false, 0)
	o.writeFor(o.home, Patch, `{}`, false, 3*day)
	o.heal()
	o.writeFor(o.home, Patch, `{}`, false, 2*day)
	o.writeFor(o.away, Patch, `{"b":1}`, false, 0)
	o.now += 2 * day
	o.ends(`expired 3 {"b":1}`)
}

func TestOnlyTheIncrementsThatRacedADeadlineAreListed(t *testing.T) {
	for _, claim := range []bool{false, true} {
		for epochs := range 3 {
			o := newOutage(t, `{}`, false, 0)
			o.writeFor(o.home, Patch, `{}`, false, day)
			o.writeFor(o.away, Increment, `{"n":1}`, claim, 0)
			o.heal()
			for range 3 {
				o.writeFor(o.away, Increment, `{"n":10}`, claim, 0)
				if epochs > 0 {
					o.heal()
					o.compact(o.home)
					o.away.adopt(o.newest)
				}
				if epochs > 1 {
					o.closeTotals(o.away)
				}
			}
			o.heal()
			o.shows(`{"n":31}`)
			o.now += day
			o.ends(`expired 3 {"n":1}`)
		}
	}
}

func TestRacesWithDeadlinesDoNotPileUpTotals(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	for range 20 {
		o.writeFor(o.home, Patch, `{}`, false, 2*day)
		o.heal()
		o.writeFor(o.home, Patch, `{}`, false, day)
		o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
		o.heal()
		o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
		o.heal()
	}
	o.shows(`{"n":40}`)
	if totals := slices.DeleteFunc(o.home.entries("k"), func(e Entry) bool { return e.Kind != Shard }); len(totals) > 2 {
		t.Errorf("one writer has %d totals", len(totals))
	}
}

func TestAWriteToAnExpiredKeyListsNothingOnAccountOfALoser(t *testing.T) {
	for _, op := range []Op{Put, Delete} {
		for epochs := range 2 {
			o := newSlowOutage(t)
			o.writeFor(o.home, Put, `{"x":1}`, true, 0)
			o.writeFor(o.away, Put, `{"x":2}`, false, day)
			o.heal()
			o.writeFor(o.home, Delete, ``, false, 0)
			o.writeFor(o.home, Put, `{"y":"due"}`, false, minute)
			if o.heal(); epochs > 0 {
				o.compact(o.home)
			}
			o.now += 2 * minute
			o.shows(`lost-claim 3 {"x":2}`)
			if op == Put {
				o.writeFor(o.home, Put, `{"z":1}`, false, 0)
				o.ends(`lost-claim 3 {"x":2}; {"z":1}`)
			} else {
				o.writeFor(o.home, Delete, ``, false, 0)
				o.ends(`lost-claim 3 {"x":2}`)
			}
		}
	}
}

// Away's first write knew of ten minutes, and its others of fewer. The renewal had seen none of them.
func TestAWriteStaysDueThoughItsDepotHearsOfAShorterDeadline(t *testing.T) {
	for _, op := range []Op{Patch, Increment} {
		for renewal, want := range map[int64]string{11 * minute: ``, 9 * minute: `expired 3 {"a":1}`} {
			for _, claim := range []bool{false, true} {
				o := newOutage(t, `{}`, false, 10*minute)
				o.writeFor(o.away, op, `{"a":1}`, claim, 0)
				for i, ttl := range []int64{8 * minute, 7 * minute} {
					o.writeFor(o.home, Patch, `{}`, false, ttl)
					o.sync(o.home, o.away)
					o.writeFor(o.away, op, []string{`{"b":1}`, `{"c":1}`}[i], false, 0)
				}
				o.writeFor(o.home, Patch, `{}`, false, renewal)
				o.now += 12 * minute
				o.ends(want)
			}
		}
	}
}

// The first batch raced a shorter deadline, and the second replaced its increment. All that is left of it is its word on the deadline, which the second's has replaced too.
func TestAFoldTakesNoEmptyEntryOffTheList(t *testing.T) {
	s := newSwarm(t, 1, 2)
	home, away := s.replicas[0], s.replicas[1]
	_, _ = s.run(home, false, s.edit("k", Put, `{}`, false, day))
	s.heal()
	s.plainly(away, "log", Put, `{}`)
	inABatch := func(op Op, body string) {
		_, _ = s.run(away, false, s.edit("k", op, body, false, 0), s.edit("log", Patch, `{"a":1}`, false, 0))
	}
	inABatch(Increment, `{"n":1}`)
	_, _ = s.run(home, false, s.edit("k", Patch, `{}`, false, minute))
	s.heal()
	inABatch(Patch, `{"n":5}`)
	before := describe(s.heal().At(s.now + 2*minute))
	s.compact(home)
	if after := describe(s.heal().At(s.now + 2*minute)); before != after {
		t.Errorf("the fold changed [%s] to [%s]", before, after)
	}
}

// The batch has a condition on another key, or waits for a claim there. It outlasts the claim on this one all the same.
func TestABatchMakesDueWhatOnlyALoserHad(t *testing.T) {
	for _, claims := range []bool{false, true} {
		for op, lost := range map[Op]string{Patch: `{"by":"Bea"}`, Put: `{"by":"Bea","n":null}`} {
			o := newOutage(t, `{}`, false, 0)
			o.writeFor(o.office, Increment, `{"n":1}`, false, 0)
			o.heal()
			o.writeFor(o.away, Patch, `{"by":"Ada"}`, true, 0)
			o.writeFor(o.home, op, `{"by":"Bea"}`, true, minute)
			o.batch(o.home, o.edit("other", Put, `{}`, true, 0))
			if _, err := o.run(o.home, claims, o.edit("k", Patch, `{}`, false, 2*minute), o.edit("other", Patch, `{"v":1}`, claims, 0)); err != nil {
				t.Fatal(err)
			}
			o.now += 3 * minute
			o.ends(`expired 3 {"by":"Ada"}; lost-claim 1 ` + lost)
		}
	}
}

func TestBatchesThatRenewACounterStopMakingItDue(t *testing.T) {
	for op, body := range map[Op]string{Patch: `{}`, Increment: `{"n":1}`} {
		o := newOutage(t, `{}`, false, 0)
		o.writeFor(o.office, Increment, `{"n":1}`, false, 0)
		o.heal()
		for range 20 {
			o.now += 1000
			o.batch(o.home, o.edit("lease", Put, `{}`, true, 0), o.edit("k", op, body, false, minute))
		}
		dues := 0
		for _, e := range o.home.state().entries {
			if e.Kind == Due {
				dues++
			}
		}
		if dues > 2 {
			t.Errorf("20 batches of %s left %d entries that make one counter due", body, dues)
		}
	}
}

// The plain renewal had seen the sum, which only the claim before it had made due.
func TestARenewalMakesDueWhatOnlyALoserHad(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.home, Increment, `{"n":1}`, false, 0)
	o.closeTotals(o.home)
	o.heal()
	o.compact(o.home)
	o.away.adopt(o.newest)
	o.writeFor(o.away, Patch, `{"by":"Ada"}`, true, 0)
	o.writeFor(o.home, Patch, `{"by":"Bea"}`, true, minute)
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.now += 2 * minute
	o.ends(`expired 3 {"by":"Ada"}; lost-claim 1 {"by":"Bea"}`)
}

// Home removes a counter in a batch, sees that lose, and sets it, which away removes. An epoch lets the batch stand after all.
// Its document is taken over, with a contested deadline that is unsure, so folds leave it for a while.
func TestAFoldListsNoIncrementThatAReplacedRemovalTook(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.keys = []string{"k", "lock"}
	lock := o.edit("lock", Put, `{}`, true, 0)
	o.batch(o.away, lock, o.edit("k", Increment, `{"n":2}`, false, 0))
	o.batch(o.home, lock, o.edit("k", Increment, `{"n":4}`, false, 0), o.edit("k", Patch, `{"a":1}`, false, 0))
	o.batch(o.home, o.edit("lock", Patch, `{"b":1}`, true, 0), o.edit("k", Patch, `{"n":null}`, false, 0))
	o.sync(o.home, o.office)
	o.sync(o.away, o.home)
	o.writeFor(o.home, Patch, `{"n":9}`, true, 0)
	o.sync(o.home, o.away)
	o.writeFor(o.away, Patch, `{"n":null}`, false, day)
	o.compact(o.office)
	o.writeUnsure(o.office, Patch, `{}`, false, 20_000)
	o.now += 30_000
	o.writeFor(o.office, Put, `{"next":1}`, true, 0)
	before := describe(o.heal().At(o.now))
	o.ends(before)
	o.now += 10 * minute
	o.ends(before)
}

// The deadline's writer saw the first renewal as lost, and the second standing.
func TestARenewalIsNotListedIfItsDepotsNextWasDue(t *testing.T) {
	for _, foldsInTime := range []bool{false, true} {
		o := newOutage(t, `{}`, false, 0)
		o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
		o.batch(o.office, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Patch, `{"by":2}`, true, 0))
		o.writeFor(o.away, Patch, `{}`, true, minute)
		o.sync(o.office, o.away)
		o.writeFor(o.away, Patch, `{}`, false, day)
		o.sync(o.away, o.office)
		o.writeFor(o.office, Patch, `{}`, false, 10*minute)
		if o.heal(); foldsInTime {
			o.compact(o.home)
		}
		for _, h := range o.home.state().At(o.now + 11*minute).Quarantine() {
			if h.Writer == o.away.writer {
				t.Errorf("its change %d is listed (with an epoch in time: %t)", h.Seq, foldsInTime)
			}
		}
	}
}
