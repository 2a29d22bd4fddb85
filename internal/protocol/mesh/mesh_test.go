package mesh

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func alarmed(word string) func(*testNode) bool {
	return func(n *testNode) bool {
		return slices.ContainsFunc(n.mesh.Alarms(), func(a api.Alarm) bool { return strings.Contains(a.Text, word) })
	}
}

func alone(n *testNode) bool { return len(n.told) == 0 }

// requireStill fails if any link is made, or any node lacks some, for a minute.
func (s *swarm) requireStill(nodes []*testNode, degree int) {
	s.t.Helper()
	ups, _, _ := totals(nodes)
	s.Hold("linked", time.Minute, nodes, degreeAtLeast(degree))
	if after, _, _ := totals(nodes); after != ups {
		s.t.Fatalf("%d new links", after-ups)
	}
}

func TestCrossedDialsLeaveOneLink(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		for _, path := range []simnet.Path{simnet.LAN, simnet.LEO, simnet.GEO} {
			s := newSwarm(t, seed, 6, path)
			s.start()
			s.Run(25 * time.Second)
			s.Hold("one link a pair", 10*time.Second, s.Members, func(n *testNode) bool { return len(n.told) == 5 && n.Links() == 5 })
			if ups, _, _ := totals(s.Members); path.Loss == 0 && ups != 30 {
				t.Errorf("seed %d: 30 ends of links were announced %d times", seed, ups)
			}
		}
	}
}

func TestRestartReplacesTheDeadLink(t *testing.T) {
	t.Parallel()
	for victim := range 2 {
		s := settledSwarm(t, 1, 2, simnet.LAN)
		n, other := s.Members[victim], s.Members[1-victim]
		old := other.mesh.Neighbours()[0].Link
		n.Crash()
		n.start()
		s.Await("linked", 100*time.Millisecond, []*testNode{n}, degreeAtLeast(1))
		if now := other.mesh.Neighbours(); len(now) != 1 || now[0].Link == old {
			t.Fatalf("neighbours after a restart: %v", now)
		}
	}
}

func TestClonesDoNotOustEachOther(t *testing.T) {
	t.Parallel()
	for _, sameAddr := range []bool{false, true} {
		s := settledSwarm(t, 1, 3, simnet.LAN)
		original := s.Members[1]
		clone := s.add(original.Name)
		clone.adopt(1, s.voters)
		if sameAddr {
			clone.cfg.Advertise = original.Addr
		}
		clone.start()
		s.Run(15 * time.Second)
		s.requireStill(s.Members, 2)
		s.Await("alarmed", 0, s.Members[:1], alarmed("two running nodes"))
	}
}

func TestResumedNodeKeepsLinksThatStillWork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := settledSwarm(t, seed, 4, simnet.LAN)
		for _, n := range s.Members { // as when the machine that runs them all sleeps
			n.Pause()
			s.After(time.Minute, n.Resume)
		}
		s.Run(time.Minute - time.Second)
		s.requireStill(s.Members, 3)
	}
}

func TestBusyLinkIsNotSilent(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 2, simnet.LAN)
	n := s.Members[0]
	link := n.mesh.Neighbours()[0].Link
	s.Cut(simnet.Machines(s.Members[1:]...), simnet.Machines(s.Members[:1]...))
	s.Hold("linked", 20*time.Second, s.Members[:1], func(n *testNode) bool {
		n.mesh.Heard(link)
		return len(n.told) == 1
	})
	s.Await("alone", 5*time.Second, s.Members[:1], alone)
}

func TestIsolatedNodeKeepsFewFreshDials(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 20, simnet.LEO)
	n := s.Members[7]
	s.Isolate(n.Node)
	s.Await("alone", 8*time.Second, []*testNode{n}, alone)
	s.Run(10 * time.Second)
	for range 60 {
		n.Dials = 0
		s.Run(1100 * time.Millisecond)
		if n.Dials < 1 || n.Dials > 8 || n.Links() > maxDials {
			t.Fatalf("%d dials in a second, %d outstanding", n.Dials, n.Links())
		}
	}
}

func TestUnspecifiedHostIsFilledIn(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 4, simnet.LAN)
	s.members = nil
	for _, n := range s.Members {
		n.cfg.Advertise = "0.0.0.0:7000"
	}
	s.start()
	s.Await("fully linked", 2*time.Second, s.Members, degreeAtLeast(3))
	var all []string
	for _, n := range s.Members {
		all = append(all, n.Addr)
	}
	for _, n := range s.Members {
		var got []string
		for _, p := range n.mesh.Presence() {
			got = append(got, p.Addr)
		}
		if n.mesh.Addr() != n.Addr || !slices.Equal(got, all) {
			t.Errorf("%s is at %s and knows %v", n.Addr, n.mesh.Addr(), got)
		}
	}
}

func TestStrangersGetNothing(t *testing.T) {
	t.Parallel()
	for word, spoil := range map[string]func(*testNode){
		"another swarm":   func(n *testNode) { n.self.Genesis = epoch.Hash{2} },
		"another version": func(n *testNode) { n.OldestVersion, n.NewestVersion = host.NewestVersion+1, host.NewestVersion+2 },
	} {
		s := settledSwarm(t, 1, 3, simnet.LAN)
		s.members = nil
		n := s.add("stranger")
		n.adopt(9, nil)
		spoil(n)
		n.start()
		s.Run(2 * time.Minute)
		s.Await("alarmed", 0, []*testNode{n, s.Members[0]}, alarmed(word))
		seed := s.Members[0].mesh
		if n.ups > 0 || len(n.mesh.Presence()) > 1 || n.Dials > 6 || seed.Newest() != epochID(1) || seed.Admits(host.Peer{Name: n.Name}) {
			t.Errorf("%s: %d links, %d dials, knows %v", word, n.ups, n.Dials, n.mesh.Presence())
		}
	}
}

func TestRemovalAndRevocationCloseLinks(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 5, simnet.LAN)
	s.members[3].Removed = true
	s.members[4].RevokedSerials = []string{s.Members[4].Serial}
	good, bad := s.Members[:3], s.Members[3:]
	for _, n := range good {
		n.mesh.SetMembers(s.members)
	}
	s.Hold("shut out", time.Minute, good, func(n *testNode) bool {
		return linksInto(good, bad) == 0 && !n.mesh.Admits(host.Peer{Name: bad[0].Name}) &&
			!n.mesh.Admits(host.Peer{Name: bad[1].Name, Serial: bad[1].Name})
	})
	s.Await("told why", 0, bad[:1], alarmed("removed"))
	s.Await("told why", 0, bad[1:], alarmed("revoked"))
	if !bad[0].mesh.Removed() || bad[1].mesh.Removed() {
		t.Error("a revoked certificate is not told from a removed name")
	}
	bad[1].Serial = "2"
	s.Await("linked again", 2*time.Second, good, degreeAtLeast(3))
}

func TestForkRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 3, simnet.LAN)
	s.Hold("calm", 0, s.Members, func(n *testNode) bool { return len(n.mesh.Alarms()) == 0 })
	n := s.Members[2]
	n.self.Epoch.Hash[9] = 1
	n.mesh.SetSelf(n.self)
	s.Await("alarmed", time.Second, s.Members, alarmed("fork"))
	if list := s.Members[0].sources(epochID(1)); !slices.Equal(list, []string{s.Members[1].Addr}) {
		t.Errorf("holders: %v", list)
	}
}

func TestPresenceIsFreshAndTheDeadGrowOld(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 20, simnet.LAN)
	slow, dead := s.Members[3], s.Members[4]
	slow.self.State, slow.self.Lag = "rejoining", 7*time.Second
	slow.mesh.SetSelf(slow.self)
	s.Await("told", 2*time.Second, s.Members, func(n *testNode) bool {
		p := n.mesh.Presence()[3]
		return p.State == "rejoining" && p.Lag == 7*time.Second && p.EpochNumber == 1 && p.Addr == slow.Addr
	})
	dead.Crash()
	died := s.Now()
	s.Run(time.Minute)
	for _, n := range s.Members[5:] {
		if p := n.mesh.Presence()[4]; p.Neighbour || p.LastHeard.Sub(died).Abs() > 2*time.Second {
			t.Errorf("%s says %+v of a node that died at %v", n.Name, p, died)
		}
	}
}

// The test nodes check throughout that an epoch is announced before it is used.
func TestChaosEndsFullyLinkedAndReplays(t *testing.T) {
	t.Parallel()
	history := func(seed uint64) int64 {
		s := newSwarm(t, seed, 6, simnet.LEO)
		s.start()
		for range 60 {
			n := s.Members[s.Rand().IntN(len(s.Members))]
			switch s.Rand().IntN(6) {
			case 0:
				n.Crash()
				n.start()
			case 1:
				n.Kill()
				n.start()
			case 2:
				s.Cut([]*simnet.Node{n.Node}, simnet.Machines(s.Members[:3]...))
			case 3:
				s.Heal()
			default:
				n.adopt(n.self.Epoch.Number+1, s.voters)
			}
			s.Run(time.Duration(s.Rand().Int64N(int64(time.Second))))
		}
		s.Heal()
		s.Run(10 * time.Second)
		s.Hold("whole", 5*time.Second, s.Members, func(n *testNode) bool { return len(n.told) == 5 && inMajority(n) })
		_, _, bytes := totals(s.Members)
		return bytes
	}
	for seed := range uint64(20) {
		if a, b := history(seed), history(seed); a != b {
			t.Fatalf("seed %d sent %d bytes, then %d", seed, a, b)
		}
	}
}

func TestTheRoundTripIsThePathsAndNotTheQueues(t *testing.T) {
	s := settledSwarm(t, 1, 10, simnet.LEO)
	for _, n := range s.Members {
		n.Path.Jitter = time.Second
	}
	s.Run(20 * time.Second)
	if got, want := s.Members[0].mesh.RoundTrip(), 2*simnet.LEO.Delay; got < want*9/10 || got > 2*want {
		t.Errorf("got %v on a path of %v", got, want)
	}
}

func TestTheRoundTripFollowsAPathThatGrewDuringAnOutage(t *testing.T) {
	s := settledSwarm(t, 1, 2, simnet.LAN)
	s.CutOff(s.Members[0])
	s.Run(time.Minute)
	s.Members[0].Path.Delay = simnet.GEO.Delay
	s.Heal()
	s.Run(time.Minute)
	for _, n := range s.Members {
		if got := n.mesh.RoundTrip(); got < 2*simnet.GEO.Delay*9/10 {
			t.Errorf("%s takes it for %v", n.Name, got)
		}
	}
}
