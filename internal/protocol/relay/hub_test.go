package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
	"github.com/tidewater-freight/tideline/lab/steps"
)

func TestEachDepotCostsAHubTheSame(t *testing.T) {
	steps.LinearIn(t, "", 40, func(depots int) {
		s := newSwarm(t, 1, 1+depots, simnet.LAN, sizes{})
		for _, n := range s.nodes[1:] {
			n.join(s.nodes[0])
		}
		s.load(s.nodes[1:11], 3)
		s.Run(3 * time.Second)
		s.await(s.nodes, time.Second)
	})
}
