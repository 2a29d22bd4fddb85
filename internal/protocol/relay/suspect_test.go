package relay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestADepotWhoseRunsAreBadIsNamedAndBackedOff(t *testing.T) {
	const size, runBytes = 12, 200_000
	s := newSwarm(t, 1, size, simnet.LEO, sizes{})
	faulty, honest := s.nodes[0], s.nodes[1:]
	s.rings(2, honest)
	s.load(honest, 5)
	s.Run(3 * time.Second)
	s.seed(s.nodes[:1], runBytes, false)
	s.Alter = func(from, _ *simnet.Node, f host.Frame) host.Frame {
		if from == faulty.Node && transfer.Carries(f.Body) && len(f.Body) > 1000 {
			f.Body = slices.Clone(f.Body)
			clear(f.Body[100:])
		}
		return f
	}
	for _, n := range honest[:3] {
		faulty.join(n)
	}
	s.Run(5 * time.Second)
	anyStale := func() bool { return slices.ContainsFunc(honest, func(n *node) bool { return !n.CaughtUp() }) }
	if s.RunUntil(anyStale, time.Minute) {
		t.Fatalf("an honest depot is stale at %v", s.Elapsed())
	}

	for i, n := range honest {
		alarms := n.transfer.Suspects.Alarms()
		named := len(alarms) == 1 && strings.Contains(alarms[0].Text, "depot "+faulty.Name+" ")
		if isNeighbour := i < 3; isNeighbour && !named || !isNeighbour && len(alarms) > 0 {
			t.Errorf("%s has the alarms %q", n.Name, alarms)
		}
		if got := n.Stats().RunBytesIn; got > 10*runBytes {
			t.Errorf("%s fetched the bad run %d times", n.Name, got/runBytes)
		}
	}
	s.Alter = func(_, _ *simnet.Node, f host.Frame) host.Frame { return f }
	s.await(honest, 40*time.Second)
}

// The hub passes a wrong piece on before it can know. Its leaves then offer it back.
func TestAnUnfinishedCopyDoesNotSpoilARunAgain(t *testing.T) {
	s := newSwarm(t, 1, 6, simnet.LEO, sizes{})
	origin, hub := s.nodes[0], s.nodes[1]
	origin.Path.UplinkBytesPerSec = 20_000
	s.seed(s.nodes[:1], 100_000, false)
	forged := false
	s.Alter = func(from, _ *simnet.Node, f host.Frame) host.Frame {
		if block, ok := codectest.ReadWholeBlock(f.Body); ok && from == origin.Node && !forged {
			forged = true
			f.Body = block.Forge(0)
		}
		return f
	}
	for _, n := range slices.Concat(s.nodes[:1], s.nodes[2:]) {
		n.join(hub)
	}
	s.await(s.nodes, 30*time.Second)
	for _, n := range s.nodes[2:] {
		if hub.transfer.Suspects.Suspected(n.Name) {
			t.Errorf("%s is blamed", n.Name)
		}
	}
}
