package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
)

const shipBytesPerSec = 256_000 / 8

// shipBehind returns a swarm whose last depot is cut off, on a link of 256 kbit/s, and lacks an epoch that takes it so long to fetch.
func shipBehind(t *testing.T, fetchTakes time.Duration) (swarm []*depot, ship *depot) {
	swarm = newSwarmOf(t, 4)
	ship = swarm[3]
	ship.world.CutOff(ship)
	ship.world.Run(10 * time.Second)
	ship.node.Path.UplinkBytesPerSec, ship.node.Path.DownlinkBytesPerSec = shipBytesPerSec, shipBytesPerSec
	swarm[0].putPhotos(int(fetchTakes.Seconds())*shipBytesPerSec/30_000, 40_000)
	swarm[0].spread(swarm[:3], time.Minute)
	swarm[0].compactNow()
	return swarm, ship
}

// handsIn fails unless another depot has all of this one's changes in time, while this one is still behind.
func (d *depot) handsIn(swarm []*depot, limit time.Duration) {
	d.t.Helper()
	has := func(o *depot) bool { return o != d && o.store.Clock().Includes(d.store.Clock()) }
	if !d.world.RunUntil(func() bool { return slices.ContainsFunc(swarm, has) }, limit) {
		d.t.Fatalf("no other depot has its changes after %v", limit)
	}
	if d.epoch == swarm[0].epoch {
		d.t.Fatal("it has swapped already")
	}
}

func TestSmallWritesLeaveADepotThatIsFetching(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, 2*time.Minute)
	ship.increment("before a restart")
	ship.restartOn(ship.disk)
	ship.increment("k")
	held := ship.store.Clock()
	ship.world.Heal()
	ship.handsIn(swarm, 5*time.Second)
	for range 10 {
		ship.world.Run(1700 * time.Millisecond)
		ship.increment("k")
		ship.handsIn(swarm, time.Second)
	}
	ship.spread(swarm, 5*time.Second)
	if got := ship.store.Clock(); got[swarm[0].store.Writer()] != held[swarm[0].store.Writer()] {
		t.Error("it took changes in return")
	}

	own, count := clock.Dot{Writer: ship.store.Writer(), Seq: ship.store.Seq(ship.store.Writer())}, 0
	ship.AwaitCopies(copies.Needs{Epoch: ship.epoch.Number, Changes: []clock.Dot{own}}, 3, 20*time.Second, func(n int) { count = n })
	ship.await("the copies are counted", func() bool { return count > 0 })
	ship.world.RunUntil(func() bool { return ship.Unshared().Changes == 0 }, 5*time.Second) // that word comes by another frame
	if u := ship.Unshared(); count < 3 || u.Changes != 0 || ship.epoch == swarm[0].epoch {
		t.Errorf("on epoch %s it counts %d copies, and %+v", ship.epoch, count, u)
	}
	ship.world.RunUntil(func() bool { return ship.epoch == swarm[0].epoch }, 3*time.Minute)
	awaitCurrent(swarm...)
	if doc, _ := swarm[1].get("k"); doc != `{"n":11}` {
		t.Errorf("the counter is %s", doc)
	}
}

func TestAHandInOutlivesItsTaker(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, 2*time.Minute)
	ship.world.Heal()
	ship.await("its opening is over", ship.rejoin.HasNeighbours)
	ship.world.Run(host.TickEvery)
	ship.increment("k")
	ship.handsIn(swarm, 5*time.Second)
	i := slices.IndexFunc(swarm, func(d *depot) bool { return d.taker.Parcels() > 0 })
	swarm[i].node.Crash()
	ship.increment("k")
	ship.handsIn(slices.Delete(swarm, i, i+1), 30*time.Second)
}

func TestALightBacklogSpreadsDuringTheFetchWithNoScanAndIsNotPackedAgain(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, 30*time.Second)
	ship.writeBacklogAlone()
	scans := func(depots ...*depot) (n uint64) {
		for _, d := range depots {
			n += d.relay.Stats().Scans
		}
		return n
	}
	stayersBefore, shipBefore := scans(swarm[:3]...), scans(ship)
	ship.world.Heal()
	ship.handsIn(swarm, 8*time.Second)
	ship.spread(swarm[:3], 2*time.Second)
	if n := scans(swarm[:3]...) - stayersBefore; n > 0 {
		t.Errorf("those that stayed made %d scans", n)
	}
	awaitCurrent(swarm...)
	if n := scans(ship) - shipBefore; n > 0 {
		t.Errorf("after its swap it made %d scans", n)
	}
}

func TestALightBacklogOutlivesATakerThatDiesWithIt(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, 30*time.Second)
	ship.writeBacklogAlone()
	ship.world.Heal()
	hasTaken := func(d *depot) bool { return d.taker.Parcels() > 0 }
	for steps := 0; steps < 10_000 && !slices.ContainsFunc(swarm, hasTaken); steps++ {
		ship.world.Run(time.Millisecond)
	}
	i := slices.IndexFunc(swarm, hasTaken)
	swarm[i].node.Crash()
	swarm = slices.Delete(swarm, i, i+1)
	ship.handsIn(swarm, 20*time.Second)
	awaitCurrent(swarm...)
	if doc, _ := swarm[0].get("k9999"); doc != `{"n":1}` {
		t.Errorf("the counter is %s", doc)
	}
}

func TestAHeavyBacklogGoesEarlyOnlyIfTheFetchIsLong(t *testing.T) {
	t.Parallel()
	for fetchTakes, early := range map[time.Duration]bool{time.Minute: false, 4 * time.Minute: true} {
		t.Run(fmt.Sprint(fetchTakes), func(t *testing.T) {
			swarm, ship := shipBehind(t, fetchTakes)
			ship.uplink = shipBytesPerSec
			ship.restartOn(ship.disk)
			ship.writeBacklogAlone()
			ship.putPhotos(3, 40_004)
			ship.world.Heal()
			if early {
				ship.handsIn(swarm, 40*time.Second)
				return
			}
			ship.world.RunUntil(func() bool { return ship.epoch == swarm[0].epoch }, 2*fetchTakes)
			if sent := ship.node.Sent[host.TopicRelay]; slices.ContainsFunc(swarm, func(d *depot) bool { return d.taker.Parcels() > 0 }) {
				t.Errorf("it handed in %d bytes", sent)
			}
			awaitCurrent(swarm...)
		})
	}
}

// A sift would withdraw the value before its list had been copied.
func TestAValueThatWasHandedInIsNotSifted(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, time.Minute)
	put := func(d *depot, value string) {
		_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Patch, Key: "crane", Doc: fmt.Appendf(nil, `{"by":"%0500s"}`, value)}}, "")
		must(t, err)
	}
	put(ship, "ship")
	ship.world.Run(time.Second)
	put(swarm[0], "quay")
	swarm[0].compactNow()
	ship.world.Heal()
	ship.handsIn(swarm, 5*time.Second)
	ship.world.RunUntil(func() bool { return ship.epoch == swarm[0].epoch }, 2*time.Minute)
	must(t, ship.store.Sift(t.Context(), 0))
	if len(ship.superseded) > 0 {
		t.Errorf("a sift took %.80v", ship.superseded)
	}
}

func TestNothingIsHandedInToAFork(t *testing.T) {
	t.Parallel()
	forked := newSwarm(t, "a", "b", "c")
	forkFounder(forked)
	forked[1].increment("k")
	if forked[0].world.Run(time.Minute); forked[0].taker.Parcels() > 0 {
		t.Error("the fork took it")
	}
}

// All that there is takes 190 s to fetch, and is rewritten for each epoch, every 30 s.
func TestAFetchThatNewerEpochsKeepOvertakingEnds(t *testing.T) {
	t.Parallel()
	for name, outages := range map[string]bool{"a steady link": false, "an outage each minute": true} {
		t.Run(name, func(t *testing.T) {
			swarm, ship := shipBehind(t, 190*time.Second)
			was, world := ship.epoch, ship.world
			world.Heal()
			for round := 0; ship.epoch == was; round++ {
				if round == 16 {
					t.Fatalf("it has not swapped after %d epochs", round)
				}
				swarm[0].putPhotos(200, 40_004+4*round)
				if world.Run(15 * time.Second); outages && round%2 == 1 {
					world.CutOff(ship)
				}
				swarm[0].Compact(func(epoch.ID, error) {})
				world.Run(10 * time.Second)
				world.Heal()
				world.Run(5 * time.Second)
			}
		})
	}
}

func TestTheTimeLeftIsRightOnAThinLink(t *testing.T) {
	t.Parallel()
	swarm, ship := shipBehind(t, time.Minute)
	ship.world.Heal()
	ship.world.Run(15 * time.Second)
	said, at := ship.Status(false).Rejoin.SecondsLeft, ship.node.Now()
	ship.world.RunUntil(func() bool { return ship.epoch == swarm[0].epoch }, 2*time.Minute)
	if took := ship.node.Now().Sub(at).Seconds(); said < took*0.7 || said > took*1.3 {
		t.Errorf("it said %.0f s, and took %.0f", said, took)
	}
}

// The depot that is left running is the control.
func TestADepotThatKeepsRestartingHandsInItsBacklog(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		swarm, ship := shipBehind(t, 5*time.Minute)
		ship.putPhotos(10, 40_000)
		backlog := ship.store.Clock()
		ship.world.Heal()
		for range 15 {
			if ship.world.Run(8 * time.Second); restarts {
				ship.node.Kill()
				ship.start()
			}
		}
		if !swarm[0].store.Clock().Includes(backlog) {
			t.Fatalf("after two minutes its backlog has not left (restarts: %v)", restarts)
		}
	}
}
