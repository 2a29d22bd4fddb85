package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// behindNAT can dial the hubs, and the depots that share its private network. Any other dial gets no answer.
type behindNAT struct {
	*simnet.Node
	network map[string]int // by address; zero for a hub
}

func (h behindNAT) Dial(addr string, class host.Class) host.Link {
	if to := h.network[addr]; to != 0 && to != h.network[h.Addr] {
		addr = "nowhere:1"
	}
	return h.Node.Dial(addr, class)
}

// newSwarmBehindNAT starts some hubs, and depots of which so many share each private network.
// A depot's seeds are the hubs, and the first depot of its network.
func newSwarmBehindNAT(t *testing.T, hubs, depots, each int) *swarm {
	s := newSwarm(t, 1, hubs+depots, simnet.LEO)
	network := map[string]int{}
	var hubAddrs []string
	for _, hub := range s.Members[:hubs] {
		hub.setCapacity(gigabit, 8)
		hubAddrs = append(hubAddrs, hub.Addr)
	}
	for i, n := range s.Members[hubs:] {
		network[n.Addr] = 1 + i/each
		n.cfg.Seeds = append([]string{s.Members[hubs+i/each*each].Addr}, hubAddrs...)
	}
	for _, n := range s.Members {
		n.host = behindNAT{n.Node, network}
	}
	s.start()
	return s
}

func TestRegionsBehindNATKeepTheirWayToTheSwarm(t *testing.T) {
	t.Parallel()
	for name, shape := range map[string]struct{ hubs, depots, each int }{
		"one hub, and 18 regions of 10":  {1, 180, 10},
		"two hubs, and 20 regions of 15": {2, 300, 15},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSwarmBehindNAT(t, shape.hubs, shape.depots, shape.each)
			s.Run(15 * time.Second)
			for _, hub := range s.Members[:shape.hubs] {
				hub.Kill()
			}
			s.Run(30 * time.Second)
			for _, hub := range s.Members[:shape.hubs] {
				hub.start()
			}
			s.Run(time.Minute)
			s.Hold("with the majority", time.Minute, s.Members, func(n *testNode) bool { return !cutOff(n) })
		})
	}
}

func TestASiteOfTwoNodesFindsItsHubAgain(t *testing.T) {
	t.Parallel()
	s := newSwarmBehindNAT(t, 2, 300, 2)
	withMajority := func(n *testNode) bool { return !cutOff(n) }
	s.Await("with the majority", 75*time.Second, s.Members, withMajority)
	s.Run(45 * time.Second)
	away := s.Members[2:102]
	s.CutOff(away...)
	s.Run(time.Minute)
	s.Heal()
	s.Await("back", 15*time.Second, away, withMajority)
}
