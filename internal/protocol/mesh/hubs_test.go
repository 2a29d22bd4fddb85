package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

const gigabit = 1e9 / 8

// star is a swarm in which only the first few nodes can be dialled.
type star struct {
	*swarm
	hubs, depots []*testNode
}

// newStar gives each hub eight cores and a fast link. The first hub is everyone's one seed.
func newStar(t testing.TB, seed uint64, size, hubs int, path simnet.Path) star {
	s := newSwarm(t, seed, size, path)
	for _, n := range s.Members[:hubs] {
		n.setCapacity(gigabit, 8)
	}
	for _, n := range s.Members[hubs:] {
		n.DialOnly = true
	}
	return star{s, s.Members[:hubs], s.Members[hubs:]}
}

func (n *testNode) setCapacity(bytesPerSec int64, cores int) {
	n.cfg.UplinkBytesPerSec, n.cfg.Cores = bytesPerSec, cores
	n.Path.UplinkBytesPerSec, n.Path.DownlinkBytesPerSec = bytesPerSec, bytesPerSec
}

// loads is how many dial-only depots each hub has.
func (s star) loads() (loads []int) {
	for _, hub := range s.hubs {
		loads = append(loads, linksInto([]*testNode{hub}, s.depots))
	}
	return loads
}

func calm(n *testNode) bool { return len(n.mesh.Alarms()) == 0 }

func TestOneReachableNodeIsEnough(t *testing.T) {
	atScale(t, func(t *testing.T, size int) {
		s := newStar(t, 1, size, 1, simnet.LEO)
		s.hubs[0].setCapacity(100e6/8, 1)
		s.start()
		took := s.Await("linked, and in a majority", 5*time.Second, s.Members, inMajority)
		s.Run(2 * time.Minute)
		_, dials, _ := totals(s.depots)
		s.Hold("in a majority", time.Minute, s.Members, func(n *testNode) bool { return inMajority(n) && n.mesh.Reachable() != n.DialOnly })
		_, later, _ := totals(s.depots)
		t.Logf("all were in a majority in %v; %d dials in a minute at rest", took, later-dials)
		if later > dials {
			t.Error("depots go on dialling nodes that cannot be dialled")
		}
	})
}

// Every node has been dialled, and so takes itself for a hub, before the network changes.
func TestASwarmThatBecomesAStarStrandsNobody(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 60, simnet.LEO)
	spokes := s.Members[1:]
	s.Partition(func() (sides [][]*simnet.Node) {
		for pair := range slices.Chunk(spokes, 2) { // each pair shares a network of its own
			sides = append(sides, simnet.Machines(pair...))
		}
		return sides
	}()...)
	s.Run(15 * time.Second)
	s.Await("in a majority", 45*time.Second, s.Members, inMajority)
	s.Hold("in a majority", 10*time.Minute, s.Members, inMajority)
	_, dials, _ := totals(spokes)
	s.Run(time.Minute)
	_, later, _ := totals(spokes)
	rate := float64(later-dials) / 60 / float64(len(spokes))
	t.Logf("each spoke still dials %.1f times a second", rate)
	if rate > 1 {
		t.Error("that is too often")
	}
}

func TestLoadFollowsCapacityAndSurvivesAHubsDeath(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]simnet.Path{"leo": simnet.LEO, "geo": simnet.GEO} {
		t.Run(name, func(t *testing.T) {
			atScale(t, func(t *testing.T, size int) {
				size = max(size, 120)
				s := newStar(t, 2, size, size/20, path)
				seed, thin := s.hubs[0], s.hubs[1]
				thin.setCapacity(15e6/8, 1)
				s.start()
				linked := s.Await("linked to three hubs", time.Minute, s.depots, degreeAtLeast(hubsPerDepot))
				s.Run(time.Minute)
				ups, _, bytes := totals(s.depots)
				s.Hold("in touch", time.Minute, s.Members, func(n *testNode) bool { return inMajority(n) && len(n.told) >= hubsPerDepot })
				upsAfter, _, bytesAfter := totals(s.depots)
				loads := s.loads()
				missing := 0
				for _, p := range s.depots[0].mesh.Presence() {
					if !p.InTouch {
						missing++
					}
				}
				links, strongHubs := hubsPerDepot*len(s.depots), len(s.hubs)-1
				fair := links / strongHubs
				t.Logf("linked in %v; loads %v for a fair share of %d; at rest %d new links, %d B/s from a depot, %d seem missing",
					linked, loads, fair, upsAfter-ups, (bytesAfter-bytes)/60/int64(len(s.depots)), missing)
				if slices.Max(loads) > 5*links/(4*strongHubs)+minShare || loads[1] > fair/10+minShare || upsAfter > ups || missing > 0 {
					t.Error("the load is uneven, or the swarm is restless")
				}

				seed.Crash()
				died := s.Elapsed()
				rest := s.Members[1:]
				s.Hold("in a majority", 5*time.Second, rest, inMajority)
				s.Await("linked to three live hubs", 30*time.Second, s.depots, func(n *testNode) bool {
					return inMajority(n) && linksInto([]*testNode{n}, s.hubs[1:]) >= hubsPerDepot
				})
				t.Logf("%v after the seed died, every depot had three other hubs: loads %v", s.Elapsed()-died, s.loads()[1:])
				s.Hold("calm", time.Minute, rest, func(n *testNode) bool { return inMajority(n) && calm(n) })
			})
		})
	}
}

func TestDialOnlyDepotsReturnTogether(t *testing.T) {
	atScale(t, func(t *testing.T, size int) {
		size = max(size, 120)
		s := newStar(t, 3, size, size/20, simnet.LEO)
		s.start()
		s.Run(time.Minute)
		away := s.depots[:size/3]
		s.CutOff(away...)
		s.Run(3 * time.Minute)
		for _, n := range slices.Concat(s.hubs, s.depots[size/3:]) {
			n.adopt(4, s.voters)
		}
		s.Run(2 * time.Second)
		s.Heal()
		took := s.Await("linked to three hubs on the newest epoch", 4*time.Second, away, func(n *testNode) bool {
			return n.mesh.Newest() == epochID(4) && n.mesh.onNewest() >= hubsPerDepot
		})
		t.Logf("in %v; loads %v", took, s.loads())
	})
}

func TestTheAlarmSaysHowManyHubsAreLacking(t *testing.T) {
	t.Parallel()
	s := newStar(t, 1, 44, 4, simnet.LAN)
	for _, hub := range s.hubs {
		hub.setCapacity(30e6/8, 2) // of which 24 Mbit/s is usable
	}
	hub := s.hubs[0]
	for _, n := range slices.Concat(s.hubs[:1], s.depots) {
		n.start()
	}
	s.Hold("calm while nobody writes", 2*time.Minute, s.hubs[:1], calm)

	var receive func()
	receive = func() {
		hub.self.LiveBytes += 2e6 / 8 // 40 depots need 80 Mbit/s
		hub.mesh.SetSelf(hub.self)
		s.After(time.Second, receive)
	}
	receive()
	s.Await("alarmed", 2*time.Minute, s.hubs[:1], alarmed("too few hubs"))
	s.Run(5 * time.Minute)
	s.Await("told how many", 0, s.hubs[:1], alarmed("Add 3 more"))
	s.Await("nobody is turned away", 0, s.depots, inMajority)

	s.hubs[1].start()
	s.hubs[2].start()
	s.Await("told how many", 10*time.Second, s.hubs[:1], alarmed("Add 1 more"))
	s.hubs[3].start()
	s.Await("calm", 10*time.Second, s.hubs, calm)
	s.Run(time.Minute)
	if loads := s.loads(); slices.Min(loads) == 0 {
		t.Errorf("a new hub was given no load: %v", loads)
	}
}

func TestAFourthHubTakesSomeOfTheLoad(t *testing.T) {
	t.Parallel()
	s := newStar(t, 1, 44, 4, simnet.LAN)
	for _, n := range slices.Concat(s.hubs[:3], s.depots) {
		n.start()
	}
	s.Run(time.Minute)
	s.hubs[3].start()
	s.Run(time.Minute)
	if loads := s.loads(); loads[3] < 10 {
		t.Errorf("the loads are %v", loads)
	}
}

func TestADepotThatBecomesReachableBecomesAHub(t *testing.T) {
	t.Parallel()
	s := newStar(t, 1, 6, 1, simnet.LEO)
	s.start()
	s.Run(time.Hour)
	s.depots[0].DialOnly = false
	s.Await("linked to both hubs", maxDialBackPause+10*time.Second, s.Members, degreeAtLeast(2))
}

func TestAJoiningHubPassesOnWordButIsNotCounted(t *testing.T) {
	t.Parallel()
	s := newStar(t, 1, 5, 1, simnet.LEO)
	hub := s.hubs[0]
	hub.self.Joining = true
	for _, n := range s.Members[:3] {
		n.start()
	}
	s.Hold("two of five are no majority", time.Minute, s.Members[:3], cutOff)
	s.Members[3].start()
	s.Await("three of five are", 3*time.Second, s.Members[:4], inMajority)
}

func TestWordOfAMajorityIsNeverDatedTooLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		for _, path := range []simnet.Path{simnet.LAN, simnet.GEO} {
			s := newStar(t, seed, 7, 1, path)
			s.start()
			s.Run(30*time.Second + time.Duration(seed)*170*time.Millisecond)
			heardSince := func(moment time.Time) func(*testNode) bool {
				return func(n *testNode) bool {
					return slices.ContainsFunc(n.mesh.Neighbours(), func(nb Neighbour) bool { return nb.HeardMajority.After(moment) })
				}
			}
			s.Await("heard from a majority", 20*time.Second, s.Members, heardSince(s.Now()))
			for _, n := range s.Members[3:] {
				n.Crash()
			}
			heard := heardSince(s.Now())
			s.Hold("no word from after the crash", time.Minute, s.Members[:3], func(n *testNode) bool { return !heard(n) })
		}
	}
}

func TestNeighboursCompareClocks(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 2, simnet.GEO)
	skew := time.Duration(0)
	s.Members[1].cfg.Wall = func() time.Time { return s.Now().Add(skew) }
	s.start()
	s.Run(10 * time.Second)
	skew = -time.Hour
	s.Run(10 * time.Second)
	if got := s.Members[0].mesh.Neighbours()[0].ClockOffset; (got - skew).Abs() > time.Second {
		t.Errorf("the offset is %v, want %v", got, skew)
	}
}

func TestARestartedDepotFindsAHubThoughItsSeedIsDead(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		s := newStar(t, seed, 600, 2, simnet.LEO)
		s.members[0].Hub = true
		s.members[1].Hub = true
		s.hubs[1].start()
		s.depots[0].start()
		s.Await("linked", 2*time.Second, s.depots[:1], degreeAtLeast(1))
	}
}
