package node_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// A refusal would be right, and so would the three that are left.
func TestBugASettledValueStaysSettledWhileItsKeeperIsAway(t *testing.T) {
	s := newSwarmWith(t, 5, oneKeeper)
	owner := s[4]
	owner.listValues("k/", 5)
	keeper, rest := owner.keeper(s)
	away, saved := keeper.status().Node, owner.backup()
	owner.loseDisk(rest)
	keeper.awaitAway("e")
	keeper.discard("e", "k/0")
	keeper.discard("e", "k/1")
	keeper.stop()
	owner.restore(saved).start().handOver()
	nodetest.Eventually(t, "the keeper is replaced", func() bool { return owner.words()[away] == "" })
	if count, err := owner.countListed("e"); err == nil && count != 3 {
		t.Errorf("while its keeper is away, the restored depot lists %d values, of which 2 were settled", count)
	}
}
