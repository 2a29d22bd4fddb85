package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// One depot whose link is thin, or whose disk is full or hung, holds up only itself.

// newSwarmWithAThinUplink also returns the depot that has it, and has been told so.
func newSwarmWithAThinUplink(t *testing.T, size int, bytesPerSec int64) (swarm []*depot, thin *depot) {
	swarm = newSwarmOf(t, size)
	thin = swarm[size-1]
	thin.uplink, thin.node.Path.UplinkBytesPerSec = bytesPerSec, bytesPerSec
	thin.node.Kill()
	thin.start()
	thin.world.Run(30 * time.Second)
	return swarm, thin
}

func TestABacklogOnAThinUplinkHoldsUpNobodysEpoch(t *testing.T) {
	t.Parallel()
	swarm, thin := newSwarmWithAThinUplink(t, 5, 256_000/8)
	thin.putPhotos(16, 500_000)
	var answered bool
	thin.Compact(func(epoch.ID, error) { answered = true })
	thin.world.Run(5 * time.Second)
	swarm[0].compactNow()
	thin.world.AwaitThat("its own request is answered", 2*time.Minute, func() bool { return answered })
}

func TestABacklogThatFollowsABallotOnAThinUplinkHoldsUpNobodysEpoch(t *testing.T) {
	t.Parallel()
	for _, earlierPhotos := range []int{0, 1} {
		swarm, thin := newSwarmWithAThinUplink(t, 3, 256_000/8)
		thin.putPhotos(earlierPhotos, 70_000)
		thin.Compact(func(epoch.ID, error) {})
		thin.world.Run(host.TickEvery)
		thin.putPhotos(16, 500_000)
		thin.world.Run(15 * time.Second)
		swarm[0].compactNow()
	}
}

// keepsItsDraftBack has a depot ask for an epoch with a backlog that takes so long to leave, and returns that backlog's clock.
func (d *depot) keepsItsDraftBack(wait time.Duration) (backlog clock.Vector, answered *bool) {
	d.putPhotos(1, int(float64(d.uplink)*wait.Seconds()))
	answered = new(bool)
	d.Compact(func(_ epoch.ID, err error) { *answered = err == nil })
	return d.store.Clock(), answered
}

func TestAnOwnerCanFoldTheDraftThatItHasKeptBack(t *testing.T) {
	t.Parallel()
	swarm, thin := newSwarmWithAThinUplink(t, 3, 256_000/8)
	for _, d := range swarm {
		d.overlay.MemtableChanges = 4
		d.restartOn(d.disk)
		awaitCurrent(swarm...)
	}
	thin.world.Run(30 * time.Second)
	backlog, answered := thin.keepsItsDraftBack(4 * time.Second)
	for i := 0; !*answered && i < 300; i++ {
		swarm[0].increment("n")
		thin.world.Run(50 * time.Millisecond)
	}
	if lead := thin.manifest.Cut[swarm[0].store.Writer()] - backlog[swarm[0].store.Writer()]; !*answered || lead > 20 {
		t.Errorf("answered: %t, by a cut with %d later changes, which cannot be its first draft's", *answered, lead)
	}
}

func TestABacklogThatTwoDepotsShareOnThinUplinksHoldsUpNobodysEpoch(t *testing.T) {
	t.Parallel()
	const uplink = 128_000 / 8
	for proposer := range 2 {
		swarm := newSwarmOf(t, 5)
		site, world := swarm[3:], swarm[0].world
		world.Split(site, swarm[:3])
		site[0].putPhotos(16, 500_000)
		site[1].await("it has the photos", func() bool { return site[1].store.Clock().Includes(site[0].store.Clock()) })
		for _, d := range site {
			d.node.Path.UplinkBytesPerSec = uplink
		}
		world.Heal()
		world.Run(20 * time.Second)
		site[proposer].Compact(func(epoch.ID, error) {})
		world.Run(15 * time.Second)
		swarm[0].compactNow()
	}
}

func TestABacklogHasNotLeftASiteThoughMostNeighboursHaveIt(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 7)
	hub, site, world := swarm[0], swarm[4:], swarm[0].world
	world.Split(site, swarm[1:4])
	world.Run(time.Minute)
	hub.node.Path.DownlinkBytesPerSec = 1_000_000 / 8
	site[0].putPhotos(40, 500_000)
	backlog := site[0].store.Clock()
	site[0].await("its mates have the photos", func() bool {
		holders, _ := site[0].relay.Holders(backlog, func(string) bool { return true })
		return holders == 2
	})
	if (candidates{site[0].Replica, site[0].members}).HasLeft(backlog) {
		t.Error("it would draft an epoch for which every other voter must wait")
	}
}

func TestTwoSlowHubsOfThreeKeepNoDepotFromAnEpoch(t *testing.T) {
	t.Parallel()
	swarm := newlyFounded(t, "a", "b", "c", "d", "e", "f", "g")
	for i, d := range swarm {
		d.node.DialOnly = i >= 3
		d.start()
	}
	awaitCurrent(swarm...)
	swarm[0].compactNow()
	asked := swarm[6]
	asked.await("it has dialled every hub", func() bool { return asked.relay.Stats().Neighbours == 3 })
	for _, hub := range swarm[1:3] {
		hub.node.Path.DownlinkBytesPerSec = 256_000 / 8
	}
	asked.putPhotos(400, 20_000)
	swarm[3].await("it has the photos", func() bool { return swarm[3].store.Clock().Includes(asked.store.Clock()) })
	asked.compactNow()
}

func TestAnotherDepotsBacklogKeepsNoNewDiskShut(t *testing.T) {
	t.Parallel()
	for _, areNeighbours := range []bool{true, false} {
		swarm, thin := newSwarmWithAThinUplink(t, 5, 256_000/8)
		replaced := swarm[3]
		thin.world.Isolate(thin.node)
		thin.node.Kill()
		thin.start()
		thin.putPhotos(16, 500_000)
		thin.world.Run(10 * time.Second)
		if thin.world.Heal(); !areNeighbours {
			thin.world.Split([]*depot{thin}, []*depot{replaced})
		}
		thin.world.Run(10 * time.Second)
		replaced.node.Kill()
		replaced.disk = memfs.New(2)
		replaced.start()
		thin.world.AwaitThat("the new disk serves", 20*time.Second, func() bool { return !replaced.catchup.TurnsClientsAway() })
	}
}

func TestAFullDiskHoldsUpNoEpochInWhichValuesLapse(t *testing.T) {
	t.Parallel()
	for proposer := range 2 {
		swarm := newSwarmOf(t, 3)
		full := swarm[2]
		for i := range 500 {
			must(t, swarm[0].putFor(fmt.Sprint("hold/", i), fmt.Sprintf(`{"seal":"%x"}`, full.world.Rand().Uint64()), "5s", false))
		}
		full.world.Run(10 * time.Second)
		full.disk.SetCapacity(full.disk.Used())
		swarm[proposer].compactNow()
	}
}

// The others fold a second time in its place, by when the writes have pushed the cut out of their memtables.
func TestACustodianThatCannotFoldHoldsUpNoBusySwarm(t *testing.T) {
	t.Parallel()
	var refolds uint64
	for slow := range 3 {
		swarm := newlyFounded(t, "a", "b", "c")
		for _, d := range swarm {
			d.custodians, d.overlay.MemtableChanges = 1, 16
			d.start()
		}
		awaitCurrent(swarm...)
		swarm[0].compactNow()
		for _, d := range swarm {
			must(t, d.putFor("hold/"+d.node.Name, `{"seal":1}`, "5s", false))
		}
		proposer, world := swarm[(slow+1)%3], swarm[0].world
		world.Run(10 * time.Second)
		swarm[slow].foldTakes = time.Hour
		var write func()
		write = func() {
			proposer.increment("gate")
			world.After(50*time.Millisecond, write)
		}
		write()
		proposer.compactNow()
		refolds += proposer.lapsed.Stats().Refolds
	}
	if refolds == 0 {
		t.Error("the slow depot was never the custodian")
	}
}

func TestARequestToCompactIsRefusedOnceTheDiskHasHung(t *testing.T) {
	t.Parallel()
	hung := newSwarmOf(t, 3)[2]
	hung.jobsHang = true
	var answer error
	hung.Compact(func(_ epoch.ID, err error) { answer = err })
	hang := func(string) {
		for range 15 {
			hung.world.Run(time.Second)
			hung.store.RefuseWaiting()
		}
	}
	_ = hung.store.Timed(hookedDisk{hung.disk, &hang}).Remove("anything")
	if !errors.Is(answer, store.ErrDisk) {
		t.Errorf("the answer is %v", answer)
	}
}

func TestAHomecomingGoesOnWithoutALeaderWhoseJobsHang(t *testing.T) {
	c := newComeback(t, 9, 3, nil).part(false)
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	hung := c.leader()
	hung.jobsHang = true
	c.converge(c.without(hung), len(c.all))
}

func TestQuestionsAboutCopiesLeaveRoomForTheWrites(t *testing.T) {
	t.Parallel()
	const uplink, seconds = 256_000 / 8, 30
	_, thin := newSwarmWithAThinUplink(t, 7, uplink)
	thin.putPhotos(4, 500_000) // so that no question can be answered yet
	for i := range 450 {
		thin.increment(fmt.Sprint("gate/", i))
		last := clock.Dot{Writer: thin.store.Writer(), Seq: thin.store.Seq(thin.store.Writer())}
		thin.AwaitCopies(copies.Needs{Changes: []clock.Dot{last}}, 2, time.Minute, func(int) {})
	}
	thin.world.Run(seconds * time.Second)
	if sent := thin.node.Sent[host.TopicCopies]; sent > uplink*seconds/5 {
		t.Errorf("its questions took %d bytes, of the %d that the uplink could carry", sent, uplink*seconds)
	}
}

func TestWritesThatWaitBesideANeighbourOnAnOldEpochRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 3)
	writer, other, slow := swarm[0], swarm[1], swarm[2]
	slow.world.Isolate(slow.node)
	writer.putPhotos(20, 500_000)
	awaitCurrent(writer, other)
	writer.compactNow()
	other.node.Crash()
	slow.node.Path.DownlinkBytesPerSec = 20_000
	slow.world.Heal()
	writer.increment("gate")
	writer.world.AwaitThat("the alarm", 150*time.Second, func() bool {
		return slices.Contains(writer.Status(false).AlarmCodes, api.AlarmWritesNotLeaving)
	})
}
