package node_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// More are discarded than the swarm carries notices of, since their keys are long. A refusal would be right, and so would the three that are left.
func TestBugASettledValueStaysSettledWhileItsKeeperIsAway(t *testing.T) {
	const discarded = 80
	s := newSwarmWith(t, 5, oneKeeper)
	owner, long := s[4], strings.Repeat("k", 900)
	owner.listValues("kept/", 3)
	for i := range discarded {
		owner.listValues(fmt.Sprint(long, i, "/"), 1)
	}
	keeper, rest := owner.keeper(s)
	away, saved := keeper.status().Node, owner.backup()
	owner.loseDisk(rest)
	keeper.awaitAway("e")
	for i := range discarded {
		keeper.discard("e", fmt.Sprint(long, i, "/"))
	}
	converge(append([]*depot{keeper}, rest...)...)
	keeper.stop()
	owner.restore(saved).start().handOver()
	nodetest.Eventually(t, "the keeper is replaced", func() bool { return owner.words()[away] == "" })
	if count, err := owner.countListed("e"); err == nil && count != 3 {
		t.Errorf("while its keeper is away, the restored depot lists %d values, of which all but 3 were settled", count)
	}
}
