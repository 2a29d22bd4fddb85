package crdt

import (
	"fmt"
	"testing"
)

func TestAnEditThatRacedADeleteDoesNotShowInACreationThatComesBack(t *testing.T) {
	story := func(creator, release, want string) string {
		return fmt.Sprintf(`
			%[1]s patch {"a":1}
			2 hears %[1]s
			3 claim-put {}
			3 hears %[1]s
			3 %[2]s
			3 patch {"c":1}
			5 hears 3
			5 shows lost-claim %[1]s {"a":1}; {"c":1}
			5 delete
			5 shows lost-claim %[1]s {"a":1}
			2 compact
			3 adopts
			2 hears 3
			2 patch {"raced":1}
			epochs at 2
			heal => %[3]s`, creator, release, want)
	}
	playWithEpochs(t, map[string]string{
		"the claim was released":      story("1", "claim-delete", `deleted 1 {"a":1}; deleted 2 {"raced":1}; lost-claim 3 {}; lost-claim 3 {}`),
		"the claim was deleted":       story("1", "delete", `deleted 1 {"a":1}; deleted 2 {"raced":1}; lost-claim 3 {}`),
		"the other creation takes it": story("4", "delete", `deleted 2 {"raced":1}; deleted 4 {"a":1}; lost-claim 3 {}`),
	})
}

// A batch creates the slot, and has lost its crane where the slot is deleted. Elsewhere it stands, and its slot merges with the other.
func TestADeleteEndsTheCreationOfABatchThatMayYetStand(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		s := newSwarm(t, 1, 4)
		s.keys = []string{"slot", "crane"}
		booker, rival, deleter, editor := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
		s.batch(rival, s.edit("crane", Put, `{"by":"rival"}`, true, 0))
		s.batch(booker, s.edit("slot", Patch, `{"a":1}`, false, 0), s.edit("crane", Put, `{"by":"booker"}`, true, 0))
		s.plainly(deleter, "slot", Patch, `{"b":1}`)
		s.sync(booker, editor)
		s.sync(deleter, editor)
		s.plainly(editor, "slot", Patch, `{"raced":1}`)
		s.sync(booker, deleter)
		s.sync(rival, deleter)
		s.plainly(deleter, "slot", Delete, "")
		s.batch(rival, s.edit("crane", Delete, "", true, 0))
		if isFinal {
			s.compact(editor)
		}
		for range 2 {
			s.heal()
			s.audit(editor)
			if slot, crane := editor.stateOf("slot"), editor.stateOf("crane"); slot.Exists() || len(slot.Quarantine()) != 2 || crane.Exists() != isFinal {
				t.Fatalf("final %t: the slot is [%s], and the crane [%s]", isFinal, describe(slot), describe(crane))
			}
			s.compact(editor)
		}
	}
}

// The claim loses and is retried. It then stands after all, so the retry falls, and is deleted. In the end it loses for good, and the retry stands.
func TestADeleteOfAClaimEndsItsFallenRetry(t *testing.T) {
	for _, foldsTheDelete := range []bool{false, true} {
		s := newSwarm(t, 1, 4)
		s.keys = []string{"k", "lease"}
		holder, claimant, operator, rival := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
		lease := s.edit("lease", Put, `{}`, true, 0)
		s.batch(holder, lease)
		s.batch(claimant, s.edit("k", Put, `{"b":1}`, true, 0), lease)
		s.sync(holder, operator)
		s.sync(claimant, operator)
		s.settleAll(operator, false)
		s.batch(holder, s.edit("lease", Delete, ``, true, 0))
		s.sync(holder, operator)
		if s.wantAt(operator, "k", `{"b":1}`); !operator.stateOf("lease").Exists() {
			t.Fatal("the claim does not stand again")
		}
		s.must(operator, Delete, ``)
		s.batch(rival, lease)
		s.compact(rival)
		if foldsTheDelete {
			s.heal()
			s.compact(rival)
		}
		if end := s.heal(); end.Exists() {
			t.Errorf("the deleted document is back: %s", describe(end))
		}
	}
}

// The batch loses and is retried, stands after all and is deleted, and then loses for good.
func TestADeleteOfAClaimTakesTheCopiesOfItsRetry(t *testing.T) {
	s := newSwarm(t, 1, 4)
	a, b, c, d := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	lease := s.edit("lease", Put, `{}`, true, 0)
	s.batch(a, lease)
	s.batch(b, s.edit("k", Put, `{"by":"b"}`, true, 0), lease)
	s.sync(a, c)
	s.sync(b, c)
	s.settle(c, "k", &c.state().Quarantine()[0], true)
	s.batch(a, s.edit("lease", Delete, ``, true, 0))
	s.sync(a, c)
	s.must(c, Delete, ``)
	s.batch(d, lease)
	s.compact(d)
	if got := describe(s.heal()); got != "" {
		t.Errorf("it ends as %s", got)
	}
}
