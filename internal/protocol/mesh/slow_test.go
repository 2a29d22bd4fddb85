package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The ship has a near neighbour, so it doubts a slow dial. Nobody can dial it instead.
func TestALinkComesUpOverAPathOfTenSeconds(t *testing.T) {
	t.Parallel()
	s := &swarm{Swarm: simnet.NewSwarm[*testNode](t, 1, simnet.Config{Path: simnet.LAN, DialTimeout: time.Minute}), t: t}
	near, ship, far := s.add("near"), s.add("ship"), s.add("far")
	ship.DialOnly, ship.cfg.Seeds = true, []string{near.Addr, far.Addr}
	far.Path.Delay = 5 * time.Second
	s.start()
	s.Run(3 * time.Minute)
	ups := ship.ups
	s.Hold("linked to both", 2*time.Minute, []*testNode{ship}, degreeAtLeast(2))
	if ship.ups != ups {
		t.Errorf("%d more links came up", ship.ups-ups)
	}
}
