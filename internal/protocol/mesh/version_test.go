package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The previous release would close the link at the first heartbeat that had them.
func TestLeapsAreToldOnlyInVersion12(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 3, simnet.LAN)
	teller, upgraded, old := s.Members[0], s.Members[1], s.Members[2]
	teller.cfg.ClockLeaps, old.NewestVersion = func() string { return "leaps" }, host.Version11
	s.start()
	s.Run(time.Minute)
	for n, want := range map[*testNode]string{upgraded: "leaps", old: ""} {
		heard := map[string]string{}
		for _, neighbour := range n.mesh.Neighbours() {
			heard[neighbour.Name] = neighbour.ClockLeaps
		}
		if got, isLinked := heard[teller.Name]; !isLinked || got != want {
			t.Errorf("%s has heard %q", n.Name, heard)
		}
	}
}
