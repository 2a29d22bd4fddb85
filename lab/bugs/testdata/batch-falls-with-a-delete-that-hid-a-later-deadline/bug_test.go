package crdt

import "testing"

// The booker's delete loses, and so the document with twenty minutes to live comes back. The batch set fifteen, and later.
func TestBugABatchOutlastsADeleteThatHidALaterDeadline(t *testing.T) {
	s := newSwarm(t, 1, 3)
	s.keys = []string{"k", "crane"}
	home, booker, other := s.replicas[0], s.replicas[1], s.replicas[2]
	_, _ = s.run(home, false, s.edit("k", Put, `{"a":1}`, false, 20*minute))
	s.sync(home, booker)
	s.mustClaim(booker, Delete, ``)
	s.must(other, Put, `{"c":1}`)
	s.sync(other, booker)
	s.batch(booker, s.edit("k", Patch, `{"b":1}`, false, 15*minute), s.edit("crane", Put, `{}`, true, 0))
	s.compact(other)
	if got := describe(s.heal()); !home.stateOf("crane").Exists() {
		t.Errorf("the batch was quarantined: %s", got)
	}
}
