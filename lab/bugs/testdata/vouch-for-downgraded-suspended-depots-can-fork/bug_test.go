package paxos

import "testing"

// The suspended voters have gone back to protocol 9, and are vouched for. One of them leads a ballot, and one disk is rolled back.
// The model cannot reach the eleven voters that a real swarm needs for this, so it has three.
func TestBugAVouchForDowngradedVotersForksNothing(t *testing.T) {
	m := model{voters: [][]int{{0, 1, 2}}, marks: []string{"ss."}, ballots: []int{2}, rollbacks: 1, mixed: true, overruled: true}
	if m.explore().fork {
		t.Error("there are two successors")
	}
}
