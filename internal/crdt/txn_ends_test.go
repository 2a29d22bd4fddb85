package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// booking is a swarm in which one depot books a slot and a crane together, while another may delete the slot.
type booking struct {
	*swarm
	booker, deleter, other *replica
}

func newBooking(t *testing.T) booking {
	s := newSwarm(t, 1, 3)
	s.keys = []string{"slot", "crane"}
	s.plainly(s.replicas[0], "slot", Put, `{"state":"free"}`)
	s.compact(s.replicas[0])
	s.heal()
	return booking{s, s.replicas[0], s.replicas[1], s.replicas[2]}
}

func (b booking) book(op Op, body string, claimsSlot bool) {
	b.batch(b.booker, b.edit("slot", op, body, claimsSlot, 0), b.edit("crane", Put, `{"ship":"Ada"}`, true, 0))
}

// want checks every replica, before an epoch holds all the writes and after.
func (b booking) want(slot, crane bool) {
	b.t.Helper()
	for range 2 {
		b.heal()
		for _, r := range b.replicas {
			b.audit(r)
			if r.stateOf("slot").Exists() != slot || r.stateOf("crane").Exists() != crane {
				b.t.Fatalf("the slot is [%s], and the crane [%s]", describe(r.stateOf("slot")), describe(r.stateOf("crane")))
			}
		}
		b.compact(b.other)
	}
}

var slotDeletes = map[string]func(b booking){
	"a plain delete":       func(b booking) { b.plainly(b.deleter, "slot", Delete, "") },
	"a conditional delete": func(b booking) { b.batch(b.deleter, b.edit("slot", Delete, "", true, 0)) },
	"a delete beside a claim": func(b booking) {
		b.batch(b.deleter, b.edit("slot", Delete, "", false, 0), b.edit("log", Put, `{}`, true, 0))
	},
	"a delete in a plain batch that waits": func(b booking) {
		b.plainly(b.other, "log", Put, `{}`)
		b.sync(b.other, b.deleter)
		_, _ = b.run(b.deleter, false, b.edit("slot", Delete, "", false, 0), b.edit("log", Patch, `{"a":1}`, false, 0))
	},
}

func TestABatchFallsWholeToAnEarlierDelete(t *testing.T) {
	for name, remove := range slotDeletes {
		for _, claimsSlot := range []bool{false, true} {
			for _, epochs := range []int{0, 1, 3} {
				t.Run(fmt.Sprintf("%s, slot claimed %t, %d epochs", name, claimsSlot, epochs), func(t *testing.T) {
					b := newBooking(t)
					remove(b)
					b.book(Patch, `{"ship":"Ada"}`, claimsSlot)
					for range epochs {
						b.compact(b.deleter)
					}
					b.want(false, false)
				})
			}
		}
	}
}

func TestALaterDeleteFellsABatchOrFallsToIt(t *testing.T) {
	for name, remove := range slotDeletes {
		t.Run(name, func(t *testing.T) {
			b := newBooking(t)
			b.book(Patch, `{"ship":"Ada"}`, false)
			remove(b)
			deleteFalls := name == "a conditional delete" || name == "a delete beside a claim"
			b.want(deleteFalls, deleteFalls)
		})
	}
}

func TestABatchOutlivesADeleteThatSawIt(t *testing.T) {
	for name, remove := range slotDeletes {
		for op, body := range map[Op]string{Put: `{"ship":"Ada"}`, Patch: `{"state":null}`, Increment: `{"n":1}`} {
			for _, foldedFirst := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, %s, folded first %t", name, body, foldedFirst), func(t *testing.T) {
					b := newBooking(t)
					b.book(op, body, false)
					b.sync(b.booker, b.deleter)
					b.deleter.skew = -3_600_000
					remove(b)
					if foldedFirst {
						b.send(b.deleter, b.other, b.deleter.writer, true)
						b.compact(b.other)
						b.compact(b.other)
					}
					b.want(false, true)
				})
			}
		}
	}
}

func TestAFinalBatchKeepsItsCraneThroughALateDelete(t *testing.T) {
	b := newBooking(t)
	b.plainly(b.deleter, "slot", Delete, "")
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.compact(b.booker)
	b.want(false, true)
}

// A plain delete repeats an earlier one that may yet fall. By then the creations no longer make up one document.
func TestARepeatedDeleteDoesNotRaceABatchThatTheFirstSaw(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.plainly(a, "k", Put, `{}`)
	s.plainly(b, "k", Put, `{}`)
	s.heal()
	s.batch(b, s.edit("k", Patch, `{"a":1}`, true, 0), s.edit("log", Put, `{}`, false, 0))
	s.heal()
	s.batch(a, s.edit("k", Delete, "", false, 0), s.edit("k", Put, `{"b":1}`, true, 0))
	s.batch(a, s.edit("k", Delete, "", false, 0), s.edit("crane", Put, `{}`, true, 0))
	s.wantAt(a, "crane", `{}`)
}

// A batch on one key lists no edited incarnations, and must still find that its creation was kept down.
func TestABatchOnOneKeyStaysLostWhenTheWinnerLetsGo(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.mustClaim(a, Put, `{}`)
	s.plainly(b, "k", Put, `{"x":1}`)
	b.skew = 20_000
	s.batch(b, s.edit("k", Patch, `{"y":2}`, false, 0), s.edit("k", Patch, `{"x":3}`, true, 0))
	s.heal()
	s.mustClaim(a, Delete, "")
	if batch := (clock.Dot{Writer: b.writer, Seq: 2}); a.Verdict(batch) != Falls {
		t.Fatalf("the batch stands in a document that does not: %s", describe(a.state()))
	}
}

// A batch that defends a creation may pass a release that it has not seen, but not with a claim on a field.
// Otherwise the releasing depot, which takes its own claim for the latest, would fell that batch by its next.
func TestADepotsClaimFellsNoBatchThatItSawStanding(t *testing.T) {
	s := newSwarm(t, 1, 2)
	a, b := s.replicas[0], s.replicas[1]
	s.plainly(a, "k", Put, `{}`)
	s.plainly(b, "k", Put, `{}`)
	s.batch(a, s.edit("k", Put, `{}`, false, 0), s.edit("k", Put, `{"x":1}`, true, 0))
	s.plainly(a, "k", Delete, "")
	s.mustClaim(b, Put, `{}`)
	s.compact(b)
	b.skew = -3_600_000
	s.mustClaim(b, Delete, "")
	s.heal()
	batch := clock.Dot{Writer: a.writer, Seq: 2}
	before := b.Verdict(batch)
	if s.mustClaim(b, Put, `{}`); b.Verdict(batch) != before {
		t.Fatalf("the claim changed the verdict on a batch that it had seen: %s", describe(b.state()))
	}
}

// A takeover beats a batch's renewal that no epoch holds, but not if it is itself bound to lose to a final claim.
func TestABatchYieldsOnlyToATakeoverThatCanStand(t *testing.T) {
	for sawTheClaim, want := range map[bool]string{
		false: `lost-claim 3 {"ship":"Bea"}; {"berth":1,"ship":"Ada"}`,
		true:  `expired 1 {}; {"ship":"Bea"}`,
	} {
		t.Run(fmt.Sprint("saw the claim ", sawTheClaim), func(t *testing.T) {
			o := newOutage(t, `{"ship":"Ada"}`, false, minute)
			o.writeFor(o.home, Patch, `{"berth":1}`, true, 0)
			if sawTheClaim {
				o.heal()
			}
			o.compact(o.home)
			o.batch(o.home, o.edit("k", Patch, `{}`, true, day), o.edit("log", Put, `{}`, false, 0))
			o.now += 2 * minute
			o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
			o.ends(want)
		})
	}
}

// The takeover has lost to a batch that defends another creation. By the slow clock, its turn is yet to come.
func TestABatchDoesNotYieldToATakeoverThatItSawLose(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.home, Put, `{"x":1}`, false, 0)
	o.writeFor(o.away, Put, `{"y":1}`, false, 5000)
	o.now += 10_000
	o.writeFor(o.away, Put, `{"z":1}`, true, 0)
	o.home.skew = -20_000
	o.batch(o.home, o.edit("k", Patch, `{"x":2}`, false, 0), o.edit("berth", Put, `{}`, true, 0))
	o.heal()
	o.batch(o.home, o.edit("k", Patch, `{"y":null}`, false, 0), o.edit("crane", Put, `{}`, true, 0))
	o.wantAt(o.home, "crane", `{}`)
}

func TestALateClaimDoesNotTearAFinalBatch(t *testing.T) {
	for name, cut := range map[string]func(b booking){
		"a delete":   slotDeletes["a conditional delete"],
		"a deadline": func(b booking) { b.give(b.deleter, Patch, true, minute) },
	} {
		for op, body := range map[Op]string{Patch: `{"ship":"Ada"}`, Increment: `{"n":1}`} {
			for _, saw := range []string{"nothing", "the batch", "the epoch"} {
				t.Run(fmt.Sprintf("%s that saw %s, %s", name, saw, body), func(t *testing.T) {
					b := newBooking(t)
					b.book(op, body, false)
					if saw == "the batch" {
						b.heal()
					}
					b.compact(b.booker)
					b.closeTotals(b.booker)
					b.compact(b.booker)
					if saw == "the epoch" {
						b.heal()
					}
					cut(b)
					b.now += 2 * minute
					b.heal()
					b.compact(b.other)
					b.want(saw == "nothing", true)
				})
			}
		}
	}
}

// The deleter's first claim is final too, and the delete extends it.
func TestAChainOfClaimsDoesNotTearAFinalBatch(t *testing.T) {
	b := newBooking(t)
	b.plainly(b.deleter, "slot", Delete, "")
	b.give(b.deleter, Put, true, 0)
	b.heal()
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.compact(b.booker)
	slotDeletes["a conditional delete"](b)
	b.want(true, true)
}

func TestASealDoesNotBindTheNextDocument(t *testing.T) {
	b := newBooking(t)
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.compact(b.booker)
	b.heal()
	b.batch(b.deleter, b.edit("slot", Delete, "", true, 0), b.edit("slot", Put, `{}`, false, minute))
	b.wantAt(b.deleter, "slot", `{}`)
}

// The deleter has seen every depot's batch but the last.
func TestALateClaimDoesNotTearOneOfManyFinalBatches(t *testing.T) {
	s := newSwarm(t, 1, maxSeals+2)
	deleter, last := s.replicas[0], s.replicas[maxSeals+1]
	s.must(deleter, Put, `{}`)
	for i, r := range s.replicas[1:] {
		s.send(deleter, r, deleter.writer, true)
		s.batch(r, s.edit("k", Patch, fmt.Sprintf(`{"f%d":1}`, i), false, 0), s.edit(fmt.Sprint("crane", i), Put, `{}`, true, 0))
		if r != last {
			s.send(r, deleter, r.writer, true)
		}
	}
	s.sync(deleter, last)
	s.mustClaim(deleter, Delete, ``)
	s.compact(last)
	deleter.adopt(s.newest)
	if !deleter.state().Exists() {
		t.Errorf("the last batch is torn: %s", describe(deleter.state()))
	}
}

// In each round two depots claim the key, and the loser deletes the winner's document.
func TestADeleteNamesOnlyEachWritersLastLostClaimOnItsKey(t *testing.T) {
	s := newSwarm(t, 1, 2)
	for round := range 20 {
		first, second := s.replicas[round%2], s.replicas[1-round%2]
		s.mustClaim(first, Put, `{}`)
		s.mustClaim(second, Put, `{}`)
		s.sync(first, second)
		for _, e := range s.changes[s.must(second, Delete, ``).Dot]["k"] {
			if named := endingOf(&e).unshown; len(named) > 2 {
				t.Fatalf("in round %d it names %v", round, named)
			}
		}
		s.heal()
	}
}
