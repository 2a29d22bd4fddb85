package mesh

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// atScale runs a test on 24 nodes, and with TIDELINE_LONG set on up to 1,000.
// All times are simulated. Use -v to see the figures.
func atScale(t *testing.T, test func(t *testing.T, size int)) {
	sizes := []int{24}
	if os.Getenv("TIDELINE_LONG") != "" {
		sizes = append(sizes, 60, 200, 600, 1000)
	}
	t.Parallel()
	for _, size := range sizes {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			test(t, size)
		})
	}
}

func TestOneSeedIsEnough(t *testing.T) {
	atScale(t, func(t *testing.T, size int) {
		s := newSwarm(t, 1, size, simnet.LEO)
		s.members, s.voters = s.members[:1], s.voters[:1]
		for _, n := range s.Members {
			n.self = Self{State: "joining"}
		}
		s.Members[0].adopt(1, s.voters)
		s.start()
		took := s.Await("linked, and know the holder", 5*time.Second, s.Members[1:], func(n *testNode) bool {
			return len(n.told) >= wantDegree && n.mesh.Newest() == epochID(1) &&
				slices.Equal(n.sources(epochID(1)), []string{s.Members[0].Addr})
		})
		hops := diameter(s.Members)
		_, dials, _ := totals(s.Members)
		s.Run(30 * time.Second)
		ups, later, _ := totals(s.Members)
		s.Run(30 * time.Second)
		upsAfter, laterAfter, _ := totals(s.Members)
		t.Logf("settled in %v with %d dials a node, diameter %d; in the second half minute, %d dials and %d new links",
			took, dials/size, hops, laterAfter-later, (upsAfter-ups)/2)
		s.Hold("within bounds", 0, s.Members[1:], func(n *testNode) bool { return len(n.told) <= maxDegree })
		s.Hold("within bounds", 0, s.Members[:1], func(n *testNode) bool { return len(n.told) <= maxDegree+roomForReturns })
		if hops > 6 || upsAfter-ups > size/5 {
			t.Error("the graph is too wide, or restless")
		}
	})
}

func TestHealthySwarmIsStillAndCheap(t *testing.T) {
	t.Parallel()
	for name, path := range map[string]simnet.Path{"leo": simnet.LEO, "geo": simnet.GEO} {
		t.Run(name, func(t *testing.T) {
			atScale(t, func(t *testing.T, size int) {
				const seconds = 60
				s := settledSwarm(t, 2, size, path)
				ups, dials, bytes := totals(s.Members)
				s.Hold("in a majority", seconds*time.Second, s.Members, inMajority)
				upsAfter, dialsAfter, bytesAfter := totals(s.Members)
				rate := (bytesAfter - bytes) / seconds / int64(size)

				var degrees []int
				for _, n := range s.Members {
					degrees = append(degrees, len(n.told))
				}
				var ages []time.Duration
				for _, p := range s.Members[size/2].mesh.Presence() {
					ages = append(ages, s.Now().Sub(p.LastHeard).Round(100*time.Millisecond))
				}
				slices.Sort(ages)
				slices.Sort(degrees)
				hops := diameter(s.Members)
				t.Logf("%d B/s a node; degree %d/%d/%d; diameter %d; presence median %v, oldest %v; %d dials, %d new links",
					rate, degrees[0], degrees[size/2], degrees[size-1], hops, ages[size/2], ages[size-1], dialsAfter-dials, (upsAfter-ups)/2)
				if rate > 4000 || degrees[0] < wantDegree || degrees[size-1] > maxDegree || hops > 5 || ages[size-1] > 90*time.Second {
					t.Error("a figure is out of bounds")
				}
				if dialsAfter-dials > size/20 {
					t.Error("nodes dial though all is well")
				}
			})
		})
	}
}

func TestHalvesMergeWithManyLinks(t *testing.T) {
	t.Parallel()
	// The short cut ends before gossip can tell who is missing; the long one after.
	for _, cut := range []time.Duration{20 * time.Second, 2 * time.Minute} {
		t.Run(cut.String(), func(t *testing.T) {
			atScale(t, func(t *testing.T, size int) {
				s := settledSwarm(t, 3, size, simnet.LEO)
				small, large := s.Members[:size/2-1], s.Members[size/2-1:]
				s.Split(small, large)
				noticed := s.Await("cut off", 15*time.Second, small, cutOff)
				s.Hold("cut off", cut-noticed, small, cutOff)
				if n := count(large, inMajority); n < len(large) || linksInto(large, small) > 0 || diameter(small) > 6 {
					t.Fatalf("the halves are not self-sufficient: %d of %d in a majority", n, len(large))
				}
				s.Heal()
				took := s.Await("in a majority", 2*time.Second, s.Members, inMajority)
				s.Run(3*time.Second - took)
				early := linksInto(small, large)
				s.Hold("in a majority", 40*time.Second, s.Members, inMajority)
				late := linksInto(small, large)
				t.Logf("cut noticed in %v, heal in %v; %d links across after 3 s and %d after 43 s; diameter %d",
					noticed, took, early, late, diameter(s.Members))
				if min(early, late) < size/2 {
					t.Error("too few links join the halves")
				}
			})
		})
	}
}

func TestAThirdReturnsAtOnce(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"alone", "together"} {
		t.Run(how, func(t *testing.T) {
			atScale(t, func(t *testing.T, size int) {
				s := settledSwarm(t, 4, size, simnet.LEO)
				away, stayed := s.Members[:size/3], s.Members[size/3:]
				if how == "alone" {
					s.CutOff(away...)
				} else {
					s.Split(away, stayed)
				}
				s.Hold("in a majority", 100*time.Second, stayed, inMajority)
				for _, n := range stayed {
					n.adopt(4, s.voters)
				}
				s.Run(2 * time.Second) // too soon for gossip to have spread it
				among := linksInto(stayed, stayed)

				s.Heal()
				first := s.Await("know the newest", 2*time.Second, away, func(n *testNode) bool { return n.mesh.Newest() == epochID(4) })
				took := first + s.Await("well linked", 3*time.Second-first, away, func(n *testNode) bool {
					return len(n.told) >= wantDegree && n.mesh.onNewest() >= wantNewest &&
						len(n.mesh.holders(4, s.Now())) >= min(30, len(stayed))
				})
				s.Hold("in a majority", 20*time.Second, s.Members, inMajority)
				t.Logf("all knew of the epoch in %v, and had good neighbours and 30 holders in %v; %d links each to those who stayed",
					first, took, linksInto(away, stayed)/len(away))
				if now := linksInto(stayed, stayed); now < among {
					t.Errorf("those who stayed gave up links for laggards: %d of %d are left", now, among)
				}
			})
		})
	}
}

func TestFiveHoldersAreFoundAndFindEachOther(t *testing.T) {
	atScale(t, func(t *testing.T, size int) {
		s := settledSwarm(t, 5, size, simnet.LEO)
		holders, rest := s.Members[:5], s.Members[5:]
		for _, n := range holders {
			n.adopt(2, s.voters)
		}
		knows := func(want int) func(*testNode) bool {
			return func(n *testNode) bool {
				list := n.sources(epochID(2))
				return n.mesh.Newest() == epochID(2) && len(n.told) >= wantDegree &&
					count(holders, func(h *testNode) bool { return slices.Contains(list, h.Addr) }) >= want
			}
		}
		one := s.Await("know a holder", 2*time.Second, rest, knows(1))
		all := one + s.Await("know all holders", time.Minute, rest, knows(5))
		s.Await("linked to the other holders", 20*time.Second, holders, func(n *testNode) bool { return n.mesh.onNewest() == 4 })
		t.Logf("everyone knew of one holder in %v, and of all five in %v", one, all)
	})
}

func TestLosingATenthCostsLittle(t *testing.T) {
	atScale(t, func(t *testing.T, size int) {
		s := settledSwarm(t, 6, size, simnet.LEO)
		dead, rest := s.Members[:size/10], s.Members[size/10:]
		for _, n := range dead {
			n.Crash()
		}
		s.Hold("in a majority", 8*time.Second, rest, inMajority)
		if linksInto(rest, dead) > 0 || count(rest, degreeAtLeast(wantDegree)) < len(rest) {
			t.Fatal("the dead have not been replaced")
		}
		s.Run(2 * time.Minute)
		_, dials, _ := totals(rest)
		s.Run(10 * time.Second)
		_, after, _ := totals(rest)
		rate := float64(after-dials) / 10 / float64(len(dead))
		t.Logf("each dead node is dialled %.1f times a second", rate)
		if rate < 0.3 || rate > 3 {
			t.Error("the dead are forgotten, or stampeded")
		}
	})
}
