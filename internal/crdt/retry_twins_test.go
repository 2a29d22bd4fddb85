package crdt

import (
	"fmt"
	"strings"
	"testing"
)

// twinned is a booking whose slot was deleted, and which the booker and the deleter have each restored by a retry.
func twinned(t *testing.T, op Op) booking {
	b := newBooking(t)
	b.plainly(b.deleter, "slot", Delete, "")
	b.plainly(b.other, "slot", op, `{"n":7}`)
	b.heal()
	b.retrySlot(b.booker)
	b.retrySlot(b.deleter)
	return b
}

func (b booking) retrySlot(r *replica) { b.settle(r, "slot", &r.stateOf("slot").Quarantine()[0], true) }

func TestATwinsDeleteTearsNoBatch(t *testing.T) {
	for name, remove := range slotDeletes {
		for _, op := range []Op{Patch, Increment} {
			for _, claimsSlot := range []bool{false, true} {
				for _, epochs := range []int{0, 1, 3} {
					t.Run(fmt.Sprintf("%s, op %d, slot claimed %t, %d epochs", name, op, claimsSlot, epochs), func(t *testing.T) {
						b := twinned(t, op)
						remove(b)
						b.book(Patch, `{"ship":"Ada"}`, claimsSlot)
						for range epochs {
							b.compact(b.deleter)
						}
						b.want(false, false)
						if listed := describe(b.other.stateOf("slot")); !strings.HasSuffix(listed, `1 {"ship":"Ada"}`) {
							t.Errorf("the slot lists %s", listed)
						}
					})
				}
			}
		}
	}
}

func TestATwinsLateDeleteIsLikeAnyOther(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		for _, conditional := range []bool{false, true} {
			t.Run(fmt.Sprintf("final %t, conditional %t", isFinal, conditional), func(t *testing.T) {
				b := twinned(t, Patch)
				if b.book(Patch, `{"ship":"Ada"}`, false); isFinal {
					b.compact(b.booker)
				}
				_, _ = b.run(b.deleter, conditional, b.edit("slot", Delete, "", conditional, 0))
				b.want(conditional, conditional || isFinal)
			})
		}
	}
}

func TestABatchOnATwinFallsToNoDeleteThatItDidNotRace(t *testing.T) {
	for name, play := range map[string]func(b booking){
		"the delete saw it": func(b booking) {
			b.book(Patch, `{"ship":"Ada"}`, false)
			b.sync(b.booker, b.deleter)
			b.plainly(b.deleter, "slot", Delete, "")
			b.want(false, true)
		},
		"it saw the delete, and edits a later retry's document": func(b booking) {
			b.plainly(b.booker, "slot", Patch, `{"raced":1}`)
			b.plainly(b.deleter, "slot", Delete, "")
			b.heal()
			b.retrySlot(b.booker)
			b.book(Patch, `{"ship":"Ada"}`, false)
			b.want(true, true)
		},
		"a later retry's document is deleted": func(b booking) {
			b.heal()
			b.book(Patch, `{"ship":"Ada"}`, false)
			b.plainly(b.other, "slot", Patch, `{"raced":1}`)
			b.plainly(b.booker, "slot", Delete, "")
			b.heal()
			b.retrySlot(b.other)
			b.plainly(b.other, "slot", Delete, "")
			b.want(false, true)
		},
	} {
		t.Run(name, func(t *testing.T) { play(twinned(t, Patch)) })
	}
}

func TestABatchOnATwinFallsOnlyOnceTheOtherRetryHasArrived(t *testing.T) {
	b := twinned(t, Patch)
	b.sync(b.deleter, b.other)
	b.plainly(b.other, "slot", Delete, "")
	b.send(b.other, b.booker, b.other.writer, true)
	if b.book(Patch, `{"ship":"Ada"}`, false); !b.booker.stateOf("crane").Exists() {
		t.Fatal("the batch fell at once, though its document shows")
	}
	b.want(false, false)
}

const twoRetries = `
	1 put {}
	heal
	1 delete
	3 %s {"x":3}
	heal
	1 retry
	2 retry
	`

func TestADeleteEndsATwinThatAChainOfClaimsEdited(t *testing.T) {
	playWithEpochs(t, map[string]string{"": fmt.Sprintf(twoRetries, "patch") + `
		2 claim-patch {"by":1}
		2 claim-patch {"by":2}
		epochs at 2
		1 delete
		heal => deleted 2 {"by":2}`})
}

func TestAClaimDoesNotLoseToATwinOfWhatItSawDeleted(t *testing.T) {
	for _, op := range []string{"patch", "increment"} {
		restored := fmt.Sprintf(twoRetries, op)
		playWithEpochs(t, map[string]string{
			op + ", on the empty key": restored + `
				epochs at 2
				1 delete
				1 claim-put {"by":1}
				heal => {"by":1}`,
			op + ", on the next document": restored + `
				epochs at 2
				1 delete
				1 put {"next":1}
				1 claim-delete
				heal => nothing`,
			op + ", though the twin was claimed": restored + `
				2 claim-patch {"by":2}
				epochs at 2
				1 delete
				epochs at 1
				1 claim-put {"by":1}
				heal => deleted 2 {"by":2}; {"by":1}`,
		})
	}
}

func TestAClaimLosesToARetryOfAnotherEntry(t *testing.T) {
	playStory(t, `
		1 put {}
		heal
		1 delete
		3 patch {"x":3}
		4 patch {"y":4}
		heal
		1 retry
		2 retry last
		2 compact
		1 delete
		1 claim-put {"by":1}
		heal => lost-claim 1 {"by":1}; {"y":4}`)
}

// A late delete took a retry that has fallen, and that an epoch has forgotten. That ends no twin, so it is no reason for a batch to fall.
func TestABatchDoesNotFallToTheDeleteOfAForgottenRetry(t *testing.T) {
	s := newSwarm(t, 1, 4)
	home, rival, operator, late := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.must(home, Put, `{}`)
	s.heal()
	s.mustClaim(home, Patch, `{"by":1}`)
	s.mustClaim(rival, Delete, ``)
	s.must(operator, Patch, `{"a":1}`)
	s.sync(rival, operator)
	s.settleAll(operator, false)
	s.sync(operator, late)
	s.must(late, Delete, ``)
	s.sync(operator, home)
	s.must(home, Patch, `{"a":2}`)
	s.settleAll(home, true)
	s.sync(home, rival)
	s.must(home, Delete, ``)
	s.must(rival, Patch, `{"b":1}`)
	s.sync(rival, home)
	s.settleAll(home, false)
	s.compact(home)
	s.batch(home, s.edit("k", Patch, `{"c":1}`, false, 0), s.edit("crane", Put, `{}`, true, 0))
	s.heal()
	s.wantAt(home, "k", `{"b":1,"c":1}`)
}

// The batch writes to one creation, and goes by the later deadline of another. A delete ends that one as a twin, and the earlier deadline is back.
func TestABatchFallsToTheDeleteOfATwinWhoseDeadlineItWentBy(t *testing.T) {
	b := newBooking(t)
	b.plainly(b.deleter, "slot", Delete, "")
	_, _ = b.run(b.booker, false, b.edit("slot", Patch, `{"a":1}`, false, minute))
	_, _ = b.run(b.other, false, b.edit("slot", Patch, `{"b":1}`, false, day))
	b.heal()
	held := b.booker.stateOf("slot").Quarantine()
	b.settle(b.booker, "slot", &held[0], true)
	b.settle(b.other, "slot", &held[1], true)
	b.settle(b.deleter, "slot", &held[1], true)
	b.sync(b.other, b.booker)
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.plainly(b.deleter, "slot", Delete, "")
	b.now += 2 * minute
	b.heal()
	if slot := b.other.stateOf("slot").At(b.now); b.other.stateOf("crane").Exists() && !slot.Exists() {
		t.Errorf("the crane is held, and the slot is %s", describe(slot))
	}
}

// The batch's document has a creation that it does not write to, and so does not wait for. One replica gets that creation last.
func TestABatchOnATwinHasOneVerdictInAnyOrderOfArrival(t *testing.T) {
	s := newSwarm(t, 1, 4)
	s.keys = []string{"k", "crane"}
	booker, other, deleter, late := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.must(booker, Put, `{}`)
	s.heal()
	s.must(deleter, Delete, "")
	s.must(booker, Patch, `{"a":1}`)
	s.must(other, Patch, `{"b":1}`)
	s.heal()
	s.compact(booker)
	held := s.heal().Quarantine()
	s.settle(booker, "k", &held[0], true)
	s.settle(other, "k", &held[1], true)
	s.settle(deleter, "k", &held[1], true)
	s.sync(other, booker)
	s.batch(booker, s.edit("crane", Put, `{}`, true, 0), s.edit("k", Patch, `{"ship":1}`, false, 0))
	s.must(deleter, Delete, "")
	s.sync(deleter, late)
	for late.clock[booker.writer] < booker.clock[booker.writer] {
		s.send(booker, late, booker.writer, false)
	}
	late.stateOf("crane")
	s.heal()
}

// Two entries of one absent key are retried at two depots, so each creates a document of its own.
func TestABatchOutlastsTheDeleteOfAnotherEntrysRetry(t *testing.T) {
	for folds := range 3 {
		s := newSwarm(t, 1, 3)
		home, other, deleter := s.replicas[0], s.replicas[1], s.replicas[2]
		s.must(home, Put, `{}`)
		s.heal()
		s.must(deleter, Delete, ``)
		s.must(home, Patch, `{"a":1}`)
		s.must(other, Patch, `{"b":1}`)
		s.heal()
		held := home.state().Quarantine()
		s.settle(home, "k", &held[0], true)
		s.settle(other, "k", &held[1], true)
		s.must(other, Delete, ``)
		s.batch(home, s.edit("k", Patch, `{"c":1}`, false, 0), s.edit("crane", Put, `{}`, true, 0))
		for range folds {
			s.compact(other)
		}
		s.heal()
		s.wantAt(home, "k", `{"a":1,"c":1}`)
	}
}
