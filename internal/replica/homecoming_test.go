package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const sharedCounters = 1500

// comeback is a swarm of which some depots have been away. Every depot has added one to each of the same counters.
type comeback struct {
	t                       *testing.T
	world                   *simnet.Swarm[*depot]
	all, stayers, returners []*depot
	idle                    []*depot // write nothing
}

func newComeback(t *testing.T, stayers, returners int, prepare func(i int, d *depot)) *comeback {
	t.Parallel()
	return anotherComeback(t, stayers, returners, prepare)
}

// anotherComeback is for a test that is parallel already.
func anotherComeback(t *testing.T, stayers, returners int, prepare func(i int, d *depot)) *comeback {
	var names []string
	for i := range stayers + returners {
		names = append(names, fmt.Sprint("d", i))
	}
	all := newlyFounded(t, names...)
	for i, d := range all {
		d.tailBytes = 4096 // so that backlogs this short go as runs
		if d.homecomings = (homecoming.Options{LeastRows: 3 * sharedCounters, ShardRows: sharedCounters}); prepare != nil {
			prepare(i, d)
		}
		d.start()
	}
	awaitCurrent(all...)
	all[0].compactNow()
	awaitCurrent(all...)
	all[0].world.Run(time.Minute) // until then a tail may be kept whole, for the sake of a run that founding needed
	return &comeback{t, all[0].world, all, all[:stayers], all[stayers:], nil}
}

// part takes the returners away, each alone or all together. The stayers compact if they can.
func (c *comeback) part(together bool) *comeback {
	c.world.Split(c.stayers, c.returners)
	for _, d := range c.returners {
		if !together {
			c.world.Isolate(d.node)
		}
	}
	c.world.Run(15 * time.Second)
	if len(c.stayers) > len(c.returners) {
		c.stayers[0].increment("before the parent")
		c.stayers[0].compactNow()
	}
	for i := range sharedCounters {
		for _, d := range c.without(c.idle...) {
			d.increment(fmt.Sprint("k", i))
		}
		c.world.Run(5 * time.Millisecond)
	}
	c.world.Run(10 * time.Second)
	return c
}

func (c *comeback) total() (sum homecoming.Stats) {
	for _, d := range c.all {
		s := d.homecoming.Stats()
		sum.Calls, sum.Bundles, sum.Shards, sum.FellBack = sum.Calls+s.Calls, sum.Bundles+s.Bundles, sum.Shards+s.Shards, sum.FellBack+s.FellBack
	}
	return sum
}

// healUntil stops at a step of the homecoming.
func (c *comeback) healUntil(reached func(homecoming.Stats) bool) {
	c.t.Helper()
	c.world.Heal()
	c.all[0].await("the homecoming gets so far", func() bool { return reached(c.total()) })
}

func (c *comeback) leader() *depot {
	return c.all[slices.IndexFunc(c.all, func(d *depot) bool { return d.homecoming.Stats().Calls > 0 })]
}

func (c *comeback) without(not ...*depot) []*depot {
	return slices.DeleteFunc(slices.Clone(c.all), func(d *depot) bool { return slices.Contains(not, d) })
}

// converge fails unless some depots agree within a minute, and show so many increments of every counter.
func (c *comeback) converge(among []*depot, increments int) {
	c.t.Helper()
	awaitCurrent(among...)
	for _, d := range among {
		for i := range sharedCounters {
			if doc, _ := d.get(fmt.Sprint("k", i)); doc != fmt.Sprintf(`{"n":%d}`, increments) {
				c.t.Fatalf("%s shows k%d as %s, and not as %d", d.node.Name, i, doc, increments)
			}
		}
	}
}

// wantBundled fails unless the returners' changes are all in an epoch, and none of them had to send runs.
func (c *comeback) wantBundled() {
	c.t.Helper()
	for _, d := range c.returners {
		if s := d.homecoming.Stats(); d.manifest.Cut[d.store.Writer()] < sharedCounters || s.Bundles == 0 || s.FellBack > 0 {
			c.t.Errorf("the epoch has %d changes of %s, which counts %+v", d.manifest.Cut[d.store.Writer()], d.node.Name, s)
		}
	}
}

func TestAHomecomingSparesEveryDepotTheBacklogs(t *testing.T) {
	behindNAT := func(i int, d *depot) { d.node.DialOnly = i >= 3 }
	for name, build := range map[string]func(*testing.T) *comeback{
		"each alone":    func(t *testing.T) *comeback { return newComeback(t, 7, 3, nil).part(false) },
		"a region":      func(t *testing.T) *comeback { return newComeback(t, 7, 3, nil).part(true) },
		"an even split": func(t *testing.T) *comeback { return newComeback(t, 4, 4, nil).part(true) },
		"nobody stayed": func(t *testing.T) *comeback { return newComeback(t, 1, 7, nil).part(false) },
		"a split behind NAT": func(t *testing.T) *comeback {
			return newComeback(t, 4, 4, func(i int, d *depot) { d.node.DialOnly = i%4 > 0 }).part(true)
		},
		"behind NAT": func(t *testing.T) *comeback { return newComeback(t, 7, 3, behindNAT).part(false) },
	} {
		t.Run(name, func(t *testing.T) {
			c := build(t)
			before := c.stayers[0].Stats()
			c.world.Heal()
			c.converge(c.all, len(c.all))
			c.wantBundled()
			if after := c.stayers[0].Stats(); after.Applied-before.Applied >= sharedCounters || after.Folds > before.Folds || c.total().Calls != 1 {
				t.Errorf("a stayer took in %d changes and folded %d times, after %+v", after.Applied-before.Applied, after.Folds-before.Folds, c.total())
			}
		})
	}
}

func TestASmallReturnCallsNoHomecoming(t *testing.T) {
	c := newComeback(t, 7, 1, nil).part(false)
	parent := c.stayers[0].epoch
	c.world.Heal()
	c.converge(c.all, len(c.all))
	if c.total() != (homecoming.Stats{}) || c.stayers[0].epoch != parent {
		t.Errorf("the swarm is on epoch %s, after %+v", c.stayers[0].epoch, c.total())
	}
}

func TestAReturnerNeverNeedsTheParent(t *testing.T) {
	c := newComeback(t, 7, 3, nil).part(false)
	slow := c.returners[0]
	slow.busyFor = 5 * time.Second
	away, swaps := slow.epoch, slow.Stats().Swaps
	c.healUntil(func(s homecoming.Stats) bool { return s.Bundles == 3 })
	if slow.epoch != away {
		t.Error("it has swapped already")
	}
	slow.await("it turns to the candidate", func() bool { return slow.absence.pursued.Number > 0 })
	slow.busyFor = 0
	c.converge(c.all, len(c.all))
	if c.wantBundled(); slow.Stats().Swaps != swaps+1 || slow.epoch.Number != away.Number+2 {
		t.Errorf("it went from %s to %s in %d swaps", away, slow.epoch, slow.Stats().Swaps-swaps)
	}
}

var homecomingSteps = map[string]func(homecoming.Stats) bool{
	"called":    func(s homecoming.Stats) bool { return s.Calls > 0 },
	"handed in": func(s homecoming.Stats) bool { return s.Bundles == 3 },
	"folding":   func(s homecoming.Stats) bool { return s.Shards > 0 },
}

func TestAHomecomingOutlivesItsLeaderOrAFolder(t *testing.T) {
	for step, reached := range homecomingSteps {
		for _, who := range []string{"leader", "folder"} {
			t.Run(step+"/"+who, func(t *testing.T) {
				c := newComeback(t, 9, 3, nil).part(false)
				c.healUntil(reached)
				victim := c.leader()
				if who == "folder" {
					victim = c.without(victim)[0]
				}
				victim.node.Crash()
				c.converge(c.without(victim), len(c.all))
				c.wantBundled()
			})
		}
	}
}

func TestAReturnerThatDiesInAHomecomingLosesNothing(t *testing.T) {
	for step, missing := range map[string]int{"called": 1, "folding": 0} {
		t.Run(step, func(t *testing.T) {
			c := newComeback(t, 7, 3, nil).part(false)
			c.healUntil(homecomingSteps[step])
			victim := c.returners[0]
			victim.node.Crash()
			c.converge(c.without(victim), len(c.all)-missing)
			victim.restartOn(victim.disk)
			c.converge(c.all, len(c.all))
		})
	}
}

func TestRunsFollowAHomecomingThatNobodyCanFold(t *testing.T) {
	for _, step := range []string{"called", "handed in"} {
		t.Run(step, func(t *testing.T) {
			c := newComeback(t, 7, 3, nil).part(false)
			c.healUntil(homecomingSteps[step])
			for _, d := range c.stayers {
				d.disk.SetCapacity(d.disk.Used())
			}
			c.healUntil(func(s homecoming.Stats) bool { return s.FellBack == 3 })
			for _, d := range c.stayers {
				d.disk.SetCapacity(0)
			}
			c.converge(c.all, len(c.all))
		})
	}
}

func TestASecondWaveHasAHomecomingOfItsOwn(t *testing.T) {
	c := newComeback(t, 8, 6, nil).part(false)
	c.world.Heal()
	for _, d := range c.returners[3:] {
		c.world.Isolate(d.node)
	}
	c.all[0].await("the first wave is being folded", func() bool { return c.total().Shards > 0 })
	c.world.Heal()
	c.converge(c.all, len(c.all))
	if c.wantBundled(); c.total().Calls != 2 {
		t.Errorf("%+v", c.total())
	}
}

func TestStatusTellsEachStepOfAHomecoming(t *testing.T) {
	c := newComeback(t, 7, 3, nil).part(false)
	c.world.Heal()
	var steps []string
	want := []string{"", api.HomecomingOffered, api.HomecomingHandingIn, api.HomecomingFolding, api.HomecomingFetching, ""}
	c.world.RunUntil(func() bool {
		steps = slices.Compact(append(steps, c.returners[0].Status(false).Homecoming))
		if stayer := c.stayers[0].Status(false); stayer.Homecoming != "" && stayer.Stale && c.stayers[0].newest() == c.stayers[0].epoch {
			t.Fatalf("a depot that stayed is stale while the homecoming is %s", stayer.Homecoming)
		}
		return len(steps) == len(want)
	}, time.Minute)
	if !slices.Equal(steps, want) {
		t.Errorf("the steps are %q", steps)
	}
}

func TestAFolderBorrowsTheSlicesThatItWasNotSent(t *testing.T) {
	c := newComeback(t, 5, 3, nil).part(false)
	c.healUntil(homecomingSteps["called"])
	full := c.without(c.leader())[0]
	full.disk.SetCapacity(full.disk.Used())
	c.healUntil(homecomingSteps["handed in"])
	full.disk.SetCapacity(0)
	c.converge(c.all, len(c.all))
	if c.wantBundled(); full.homecoming.Stats().Shards == 0 {
		t.Error("it folded no shard")
	}
}

func TestACandidateThatNobodyCanSupplyIsGivenUp(t *testing.T) {
	c := newComeback(t, 7, 3, nil).part(false)
	c.healUntil(homecomingSteps["called"])
	c.leader().await("its shards are joined", func() bool { return c.leader().homecoming.Step() == api.HomecomingFetching })
	for _, d := range c.stayers {
		d.restartOn(d.disk)
	}
	c.converge(c.all, len(c.all))
}

func TestWithNoQuorumReturnersSendRuns(t *testing.T) {
	c := newComeback(t, 7, 3, nil).part(false)
	for _, d := range c.stayers[2:] {
		d.node.Crash()
	}
	c.world.Heal()
	left := c.without(c.stayers[2:]...)
	c.world.Await("every backlog spreads", time.Minute, left, func(d *depot) bool {
		doc, _ := d.get(fmt.Sprint("k", sharedCounters-1))
		return doc == `{"n":10}`
	})
	if c.total().Calls > 0 {
		t.Errorf("%+v", c.total())
	}
}

func TestTheLeaderDoesNotWaitForAReturnersEarlierStart(t *testing.T) {
	c := newComeback(t, 7, 3, nil).part(false)
	c.healUntil(homecomingSteps["called"])
	for _, d := range c.returners {
		d.restartOn(d.disk)
	}
	c.healUntil(homecomingSteps["handed in"])
	if !c.world.RunUntil(func() bool { return c.total().Shards > 0 }, 3*time.Second) {
		t.Error("every depot has handed in, and nothing is folded")
	}
	c.converge(c.all, len(c.all))
}

func TestAReturnerDoesNotCutOutWhatTheOthersWrote(t *testing.T) {
	onlyOneStayerIsAHub := func(i int, d *depot) { d.node.DialOnly = 0 < i && i < 4 }
	c := newComeback(t, 4, 3, onlyOneStayerIsAHub).part(false)
	stayer := c.stayers[0]
	parent, shared := stayer.epoch, stayer.store.Clock()
	c.world.Heal()
	c.world.Hold("no epoch lacks what the stayers had shared", time.Minute, c.stayers, func(d *depot) bool {
		return d.epoch == parent || d.manifest.Cut.Includes(shared)
	})
	c.converge(c.all, len(c.all))
}

func TestAHomecomingHasTheChangesOfDepotsThatAreGone(t *testing.T) {
	for name, stayers := range map[string]int{"an even split": 5, "a region": 7} {
		t.Run(name, func(t *testing.T) {
			c := newComeback(t, stayers, 5, nil).part(true)
			gone := []*depot{c.stayers[3], c.returners[3], c.returners[4]}
			shared := c.stayers[0].store.Clock()
			shared.Merge(c.returners[0].store.Clock())
			for _, d := range gone {
				d.node.Crash()
			}
			c.world.Run(time.Minute)
			c.world.Heal()
			c.converge(c.without(gone...), len(c.all))
			if d, s := c.stayers[0], c.total(); !d.manifest.Cut.Includes(shared) || s.Calls != 1 || s.FellBack > 0 {
				t.Errorf("the epoch lacks %v, after %+v", shared.Beyond(d.manifest.Cut), s)
			}
		})
	}
}

func TestDepotsThatWroteNothingDoNotHoldUpAHomecoming(t *testing.T) {
	c := newComeback(t, 4, 4, nil)
	c.idle = slices.Concat(c.stayers[2:], c.returners[2:])
	c.part(true).world.Heal()
	c.converge(c.all, len(c.all)-len(c.idle))
	c.returners = c.without(c.idle...)
	c.wantBundled()
}

func TestNobodyWaitsForAHomecomingWhereOnlyOneDepotCouldFold(t *testing.T) {
	c := newComeback(t, 7, 3, func(i int, d *depot) { d.node.DialOnly = i > 0 }).part(false)
	c.world.Heal()
	c.world.Hold("no backlog is held back", 20*time.Second, c.returners, func(d *depot) bool { return !d.homecoming.Offering() })
	c.converge(c.all, len(c.all))
}

func TestAReturnerWaitsForACandidateThatIsSlowToSpread(t *testing.T) {
	c := newComeback(t, 7, 3, func(_ int, d *depot) { d.blockBytes = 256 }).part(false)
	c.healUntil(homecomingSteps["called"])
	c.leader().await("its shards are joined", func() bool { return c.leader().homecoming.Step() == api.HomecomingFetching })
	for _, d := range c.stayers {
		d.node.Path.DownlinkBytesPerSec = 3000
	}
	c.world.Run(22 * time.Second)
	if c.leader().homecoming.Step() != api.HomecomingFetching {
		t.Fatal("the candidate was not slow enough to show anything")
	}
	for _, d := range c.stayers {
		d.node.Path.DownlinkBytesPerSec = 0
	}
	c.converge(c.all, len(c.all))
	c.wantBundled()
}

func TestAHomecomingTakesInDepotsWhoseLinksFlap(t *testing.T) {
	c := newComeback(t, 9, 6, nil).part(false)
	c.world.Heal()
	for range 4 {
		c.world.Run(100 * time.Millisecond)
		c.world.CutOff(c.returners...)
		c.world.Run(3 * time.Second)
		c.world.Heal()
	}
	c.converge(c.all, len(c.all))
	c.wantBundled()
}

func TestAFolderWithAThinUplinkHoldsUpNoBundle(t *testing.T) {
	c := newComeback(t, 10, 6, nil).part(false)
	c.healUntil(homecomingSteps["called"])
	c.without(c.leader())[0].node.Path.UplinkBytesPerSec = 5000
	if !c.world.RunUntil(func() bool { return c.total().Bundles == len(c.returners) }, 4*time.Second) {
		t.Errorf("%+v", c.total())
	}
}

func TestOnALongPathAHomecomingIsCalledOnlyIfRunsWouldTakeLonger(t *testing.T) {
	c := newComeback(t, 7, 3, func(_ int, d *depot) { d.node.Path = simnet.GEO }).part(false)
	c.world.Heal()
	if c.converge(c.all, len(c.all)); c.total() != (homecoming.Stats{}) {
		t.Errorf("%+v", c.total())
	}
}

func TestAHomecomingOutlivesMostOfAShardsFolders(t *testing.T) {
	for step, reached := range homecomingSteps {
		t.Run(step, func(t *testing.T) {
			onlyFiveHubs := func(i int, d *depot) { d.node.DialOnly = i >= 5 }
			c := newComeback(t, 12, 3, onlyFiveHubs).part(false)
			c.healUntil(reached)
			victims := c.without(c.leader())[:3]
			for _, d := range victims {
				d.node.Crash()
			}
			c.converge(c.without(victims...), len(c.all))
			c.wantBundled()
		})
	}
}

func TestOfTwoLeadersTheHigherBallotMakesTheHomecoming(t *testing.T) {
	c := newComeback(t, 7, 3, nil).part(false)
	c.healUntil(homecomingSteps["handed in"])
	first := c.leader()
	first.node.Pause()
	c.all[0].await("another calls", func() bool { return c.total().Calls == 2 })
	first.node.Resume()
	c.converge(c.all, len(c.all))
	c.wantBundled()
}

func TestAStayerThatRestartsInAHomecomingIsNoProxyForTheOthers(t *testing.T) {
	c := newComeback(t, 7, 4, nil).part(false)
	c.healUntil(homecomingSteps["called"])
	slow, restarted := c.returners[0], c.without(c.leader())[0]
	slow.node.Path.UplinkBytesPerSec = 2000
	for _, d := range c.stayers {
		d.increment("after the call")
	}
	c.world.Run(1500 * time.Millisecond)
	restarted.restartOn(restarted.disk)
	restarted.increment("after the restart")
	restarted.await("it hands in its own changes", func() bool { return restarted.homecoming.Stats().Bundles > 0 })
	c.healUntil(homecomingSteps["folding"])
	if s := restarted.homecoming.Stats(); s.Bundles > 1 {
		t.Errorf("it counts %+v", s)
	}
}

func TestAHomecomingTakesThePlaceOfAnEpochThatNobodyHasFoldedYet(t *testing.T) {
	c := newComeback(t, 9, 3, nil).part(false)
	for _, d := range c.stayers {
		d.foldTakes = 40 * time.Second
	}
	parent, answer := c.stayers[0].epoch, epoch.ID{}
	c.stayers[0].Compact(func(id epoch.ID, _ error) { answer = id })
	c.world.Await("all are folding", 5*time.Second, c.stayers, func(d *depot) bool { return d.epochs.folding })
	stopped := map[*depot]bool{}
	for _, d := range c.stayers {
		stop := d.epochs.stopFold
		d.foldTakes, d.epochs.stopFold = 0, func() { stopped[d] = true; stop() }
	}
	if c.healUntil(homecomingSteps["handed in"]); len(stopped) < len(c.stayers) {
		t.Errorf("only %d folds were stopped", len(stopped))
	}
	c.converge(c.all, len(c.all))
	if c.wantBundled(); c.stayers[0].epoch != answer || answer.Number != parent.Number+1 {
		t.Errorf("the swarm went from epoch %s to %s, and the operator was told of %s", parent, c.stayers[0].epoch, answer)
	}
}

func TestAHomecomingFollowsAnEpochThatWasNamedBeforeTheReturn(t *testing.T) {
	c := newComeback(t, 9, 3, nil).part(false)
	for i, d := range c.stayers {
		if d.foldTakes = 17 * time.Second; i >= 7 {
			d.foldTakes, d.busyFor = time.Minute, time.Minute
		}
	}
	c.stayers[0].foldTakes, c.stayers[1].foldTakes = 0, 0
	parent := c.stayers[0].epoch
	c.stayers[0].Compact(func(epoch.ID, error) {})
	c.stayers[0].await("two folds agree", c.stayers[0].compact.Imminent)
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards+s.FellBack > 0 })
	for _, d := range c.stayers {
		d.foldTakes, d.busyFor = 0, 0
	}
	c.converge(c.without(c.stayers[7:]...), len(c.all))
	if c.wantBundled(); c.stayers[0].epoch.Number != parent.Number+2 {
		t.Errorf("the swarm went from epoch %s to %s", parent, c.stayers[0].epoch)
	}
}

func TestReturnersAcceptTheCandidateFromTheirOldEpoch(t *testing.T) {
	c := newComeback(t, 7, 5, nil).part(false)
	away, swaps := c.returners[0].epoch, c.returners[0].Stats().Swaps
	c.healUntil(func(s homecoming.Stats) bool { return s.Bundles == 5 })
	leader := c.leader()
	leader.await("the cut is reviewed", func() bool { return leader.homecoming.Step() == api.HomecomingFolding })
	slow := c.without(leader)[:2] // a quorum takes all seven, or else some returner
	for _, d := range slow {
		d.busyFor = time.Hour
	}
	c.world.Await("the others swap", 15*time.Second, c.without(slow...), func(d *depot) bool { return d.epoch.Number == away.Number+2 })
	if c.wantBundled(); c.returners[0].Stats().Swaps != swaps+1 {
		t.Error("a returner went by way of the parent")
	}
}

// endBusySpell leaves the fetches of a candidate held up, but not the jobs that will serve the returners.
func (c *comeback) endBusySpell() {
	c.world.Run(1500 * time.Millisecond)
	for _, d := range c.stayers {
		d.busyFor = 0
	}
}

func TestAHomecomingTakesThePlaceOfAnEpochThatTooFewHold(t *testing.T) {
	c := newComeback(t, 9, 3, nil).part(false)
	for i, d := range c.stayers {
		if d.foldTakes, d.busyFor = 25*time.Second, 6*time.Second; i < 2 {
			d.foldTakes, d.busyFor = 4*time.Second, 0
		}
	}
	parent := c.stayers[0].epoch
	c.stayers[0].Compact(func(epoch.ID, error) {})
	c.stayers[0].await("a slow depot fetches", func() bool { return c.stayers[2].rejoin.Target().Number > parent.Number })
	announced := c.stayers[2].rejoin.Target()
	c.endBusySpell()
	c.healUntil(func(s homecoming.Stats) bool { return s.Bundles > 0 })
	for _, d := range c.stayers {
		if d.rejoin.Target() == announced {
			t.Errorf("%s still fetches the epoch that was outbid", d.node.Name)
		}
	}
	c.world.Await("the homecoming is committed", 15*time.Second, c.returners, func(d *depot) bool { return d.epoch.Number > parent.Number })
	c.converge(c.all, len(c.all))
	if c.wantBundled(); c.stayers[0].epoch.Number != parent.Number+1 {
		t.Errorf("the swarm went from epoch %s to %s", parent, c.stayers[0].epoch)
	}
}

func TestAnAnnouncedEpochIsCommittedIfNobodyReturns(t *testing.T) {
	for _, ownerDies := range []bool{false, true} {
		t.Run(fmt.Sprint(ownerDies), func(t *testing.T) {
			c := newComeback(t, 9, 3, nil).part(false)
			for i, d := range c.stayers {
				if d.foldTakes = 2 * time.Minute; i < 2 {
					d.foldTakes = 4 * time.Second
				}
			}
			owner, parent := c.stayers[0], c.stayers[0].epoch
			owner.Compact(func(epoch.ID, error) {})
			owner.await("a slow depot fetches", func() bool { return c.stayers[2].rejoin.Target().Number > parent.Number })
			if phase := owner.compact.Status().Phase; phase != compact.Building {
				t.Errorf("the vote is %s", phase)
			}
			if ownerDies {
				owner.node.Crash()
			}
			c.world.Await("the epoch is committed", 25*time.Second, c.stayers[1:], func(d *depot) bool { return d.epoch.Number > parent.Number })
		})
	}
}

func TestADepotThatWasCutOffOffersWithoutReadingItsBacklog(t *testing.T) {
	c := newComeback(t, 7, 3, nil).part(false)
	d := c.returners[0]
	d.jobsHang = true
	c.world.Heal()
	c.world.Await("it offers", 3*time.Second, []*depot{d}, func(d *depot) bool { return d.homecoming.BacklogTakes() > 0 })
}

func TestTheCutHasABundleWhoseDepotLosesAllItsNeighbours(t *testing.T) {
	onlySevenHubs := func(i int, d *depot) { d.node.DialOnly = i >= 7 }
	c := newComeback(t, 12, 3, onlySevenHubs).part(false)
	lone := c.returners[0]
	c.world.Heal()
	lone.await("it has heard the call", func() bool { return lone.homecoming.Step() == api.HomecomingHandingIn })
	for _, n := range lone.mesh.Neighbours() {
		lone.silentLinks = append(lone.silentLinks, n.Link)
	}
	c.healUntil(homecomingSteps["folding"])
	lone.silentLinks = nil
	c.converge(c.all, len(c.all))
	c.wantBundled()
}
