package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAnEmptyDiskWaitsToBeLevelWithANeighbourButNotForEveryBacklog(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, returner, empty := s[0], s[3], s[4]
	a.world.Isolate(returner.node, empty.node)
	a.world.Run(time.Minute) // so that the links close
	for i := range 10_000 {
		returner.increment(fmt.Sprint("k", i))
		a.increment(fmt.Sprint("j", i))
	}
	awaitCurrent(s[:3]...)
	empty.node.Crash()
	empty.disk = memfs.New(2)
	returner.busyFor = time.Hour // so its run never comes
	a.world.Heal()
	empty.start()
	empty.await("it has an epoch", func() bool { return empty.manifest != nil })
	for _, d := range s[:3] {
		d.busyFor = 20 * time.Second
	}
	empty.busyFor = 3 * time.Second // so that word of the backlog comes first, even if a packet is lost
	empty.await("it serves", func() bool { return !empty.catchup.TurnsClientsAway() })
	if doc, view := empty.get("j9999"); doc != `{"n":1}` || !view.Stale || !empty.relay.Offered(returner.sync.self) {
		t.Errorf("it shows %s in %+v", doc, view)
	}
}

// Each is level with the other at once, and that says nothing of what they lack.
func TestEmptyDisksDoNotServeForBeingLevelWithEachOther(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, full, empty := s[0], s[:3], s[3:]
	for _, d := range empty {
		d.node.Crash()
	}
	for i := range 10_000 {
		a.increment(fmt.Sprint("j", i))
	}
	a.world.Run(time.Minute)
	for _, d := range empty {
		d.disk = memfs.New(2)
		d.start()
	}
	a.await("one has an epoch", func() bool { return empty[0].manifest != nil || empty[1].manifest != nil })
	const held = 40 * time.Second
	for _, d := range full {
		d.busyFor = held // so their runs come late
	}
	serving := func() bool { return !empty[0].catchup.TurnsClientsAway() || !empty[1].catchup.TurnsClientsAway() }
	if a.world.RunUntil(serving, held-time.Second) {
		t.Fatalf("one serves, and they have %d and %d changes", empty[0].store.Seq(a.sync.self), empty[1].store.Seq(a.sync.self))
	}
	for _, d := range empty {
		level := d.levelWith(empty[0]) && d.levelWith(empty[1])
		if !level || !d.members.Announced() || !d.knowsAVoter() {
			t.Fatalf("%s was kept waiting by something else: level %v, announced %v", d.node.Name, level, d.members.Announced())
		}
	}
	for _, d := range full {
		d.busyFor = 0
	}
	for _, d := range empty {
		d.await("it serves", func() bool { return !d.catchup.TurnsClientsAway() })
		if doc, _ := d.get("j9999"); doc != `{"n":1}` {
			t.Errorf("%s shows %s", d.node.Name, doc)
		}
	}
}

func TestAnEmptyDiskThatAnEpochOvertakesServesStaleAndKeepsItsWrites(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, returner, empty := s[0], s[3], s[4]
	a.world.Isolate(returner.node, empty.node)
	a.world.Run(time.Minute)
	for i := range 10_000 {
		returner.increment(fmt.Sprint("k", i))
	}
	a.increment("before")
	empty.node.Crash()
	empty.disk = memfs.New(2)
	const late = 30 * time.Second
	returner.busyFor = late
	a.world.Heal()
	empty.start()
	empty.await("it serves", func() bool { return !empty.catchup.TurnsClientsAway() })
	empty.busyFor = late + 15*time.Second // so it neither folds nor builds, until a majority has the backlog
	old := empty.epoch
	a.compactNow()
	for _, d := range []*depot{returner, empty} { // only a job that has been started is held up
		d.await("it starts to build", func() bool { return d.rejoin.Progress().Phase == rejoin.Preparing })
	}
	empty.increment("own")
	for _, key := range []string{"before", "own"} {
		if doc, view := empty.get(key); doc != `{"n":1}` || !view.Stale || view.Epoch.Number != old.Number {
			t.Errorf("%s is %s in %+v", key, doc, view)
		}
	}
	returner.busyFor, empty.busyFor = 0, 0
	empty.await("it is current", func() bool {
		own, view := empty.get("own")
		if own != `{"n":1}` {
			t.Fatalf("its own write is %s in %+v", own, view)
		}
		return !view.Stale
	})
	if doc, view := empty.get("k9999"); doc != `{"n":1}` || view.Epoch.Number == old.Number {
		t.Errorf("it ceased to be stale with %s in %+v", doc, view)
	}
	awaitCurrent(s...)
	if doc, _ := a.get("own"); doc != `{"n":1}` {
		t.Errorf("its write came to %s", doc)
	}
}

func TestAnEmptyDiskDoesNotServeForBeingLevelOnAnEpochThatHasPassed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, laggard, empty := s[0], s[3], s[4]
	wipeBeside([]*depot{laggard}, empty)
	empty.await("it has an epoch", func() bool { return empty.manifest != nil && empty.levelWith(laggard) })
	laggard.busyFor = time.Hour // so it stays on that epoch
	a.compactNow()
	a.world.Run(time.Minute)
	empty.busyFor = time.Hour
	a.world.Heal()
	empty.await("it is level with the laggard, and known", func() bool {
		return empty.members.Announced() && empty.levelWith(laggard) && slices.ContainsFunc(empty.mesh.Neighbours(), func(n mesh.Neighbour) bool {
			return n.Name == "d" && n.HeardMajority.After(empty.startedAt)
		})
	})
	if a.world.Run(20 * time.Second); !empty.catchup.TurnsClientsAway() {
		t.Errorf("it serves %v, and the swarm is on %v", empty.epoch, a.epoch)
	}
}

// wipeBeside gives depots empty disks, and cuts them off together with the laggards.
func wipeBeside(laggards []*depot, empty ...*depot) {
	world := laggards[0].world
	var island, rest []*simnet.Node
	for _, d := range slices.Concat(laggards, empty) {
		island = append(island, d.node)
	}
	for _, n := range world.Nodes() {
		if !slices.Contains(island, n) {
			rest = append(rest, n)
		}
	}
	for _, d := range empty {
		d.node.Crash()
		d.disk = memfs.New(2)
		d.seed = laggards[0]
	}
	world.Heal()
	world.Partition(island, rest)
	for _, d := range empty {
		d.start()
	}
}

// commitWithout has the last depot write "mine", and an epoch hold it, while the laggards are cut off.
func commitWithout(s []*depot, laggards ...*depot) {
	var cut, rest []*simnet.Node
	var inTouch []*depot
	for _, d := range s {
		if slices.Contains(laggards, d) {
			cut = append(cut, d.node)
		} else {
			rest = append(rest, d.node)
			inTouch = append(inTouch, d)
		}
	}
	s[0].world.Partition(cut, rest)
	s[len(s)-1].increment("mine")
	awaitCurrent(inTouch...)
	s[0].compactNow()
}

func TestAnEmptyDiskAmongLaggardsNeverDeniesItsDepotsWrite(t *testing.T) {
	t.Parallel()
	// With two laggards, the empty disk would be the third of five voters.
	for _, count := range []int{1, 2} {
		s := newSwarm(t, "a", "b", "c", "d", "e")
		laggards, empty := s[4-count:4], s[4]
		commitWithout(s, laggards...)
		wipeBeside(laggards, empty)
		if laggards[0].state != api.StateCurrent {
			t.Fatal("the laggard has already noticed the cut")
		}
		if empty.world.RunUntil(func() bool { return !empty.catchup.TurnsClientsAway() }, 2*time.Minute) {
			t.Fatalf("beside %d laggards it serves epoch %s", count, empty.epoch)
		}
		if !empty.levelWith(laggards[0]) || !empty.hasAlarm("--join-without-majority") || laggards[0].state != api.StateOffline {
			t.Errorf("the laggard is %s, and the empty disk has %+v", laggards[0].state, empty.Status(false))
		}
		empty.world.Heal()
		empty.await("it serves", func() bool { return !empty.catchup.TurnsClientsAway() })
		if doc, _ := empty.get("mine"); doc != `{"n":1}` {
			t.Errorf("it shows %s", doc)
		}
		awaitCurrent(s...)
	}
}

func TestAWaivedEmptyDiskIsStaleAndUncountedEvenAfterARestart(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	laggards, empty := s[2:4], s[4]
	commitWithout(s, laggards...)
	empty.withoutMajority = true
	wipeBeside(laggards, empty)
	empty.await("it serves", func() bool { return !empty.catchup.TurnsClientsAway() })
	empty.increment("meanwhile")
	empty.world.Run(10 * time.Second) // for the laggards to notice the cut
	for range 2 {
		anyCurrent := func() bool {
			return slices.ContainsFunc(s[2:], func(d *depot) bool { return d.state == api.StateCurrent })
		}
		if empty.world.RunUntil(anyCurrent, time.Minute) || !empty.hasAlarm("without hearing from a majority") {
			t.Fatalf("the island takes itself for a majority: %+v", empty.Status(false))
		}
		empty.node.Crash()
		empty.withoutMajority = false
		empty.start()
	}
	empty.world.Heal()
	awaitCurrent(s...)
	if doc, _ := s[0].get("meanwhile"); doc != `{"n":1}` || len(empty.Status(false).Alarms) > 0 {
		t.Errorf("its write came to %s, and it has %+v", doc, empty.Status(false))
	}
}

// Its listing still says that it is joining, just as a waived node's does.
func TestANodeThatStopsJustAfterCatchingUpIsNotTakenForWaived(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	empty := s[2]
	wipeBeside(s[:2], empty)
	empty.await("it is listed as joining", func() bool { return empty.members.Listing().Joining })
	empty.busyFor = time.Hour // so that the crash comes first
	empty.await("it serves", func() bool { return !empty.catchup.TurnsClientsAway() })
	if !empty.members.Listing().Joining {
		t.Fatal("it has corrected its listing already")
	}
	empty.node.Crash()
	empty.busyFor = 0
	if empty.start(); !empty.catchup.Stage().CaughtUp() {
		t.Errorf("it has %+v", empty.Status(false))
	}
	awaitCurrent(s...)
}

// One voter of two is no majority, so here the operator must step in twice.
func TestOneOfTwoDepotsLosesItsDisk(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b")
	a, b := s[0], s[1]
	b.increment("mine")
	awaitCurrent(s...)
	b.withoutMajority = true
	wipeBeside(s[:1], b)
	b.await("it serves", func() bool { return !b.catchup.TurnsClientsAway() })
	must(t, b.Front().Vouch(t.Context(), "b"))
	awaitCurrent(s...)
	a.compactNow()
	if doc, _ := b.get("mine"); doc != `{"n":1}` {
		t.Errorf("it shows %s", doc)
	}
}

// A depot that restarts alone does not list its new writer, so the roster still names the last one.
func TestVouchingCountsThoughTheRosterHasNotHeardOfTheRestart(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b := s[0], s[1]
	for _, d := range s {
		d.node.Crash()
	}
	for _, d := range s[:2] {
		d.start()
		must(t, d.Front().Vouch(t.Context(), d.node.Name))
	}
	awaitCurrent(a, b)
	a.compactNow()
}

// Were they made voters while they joined, the founder would be a minority for good.
func TestEpochsDoNotMakeVotersOfThoseStillJoining(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	for _, name := range []string{"b", "c"} {
		_, err := a.store.WriteSystem(roster.Member{Name: name, Writer: 7, Votes: true, Joining: true}.Introduction())
		must(t, err)
	}
	a.world.Run(time.Minute)
	a.compactNow()
	if s := a.Status(false); len(s.Voters) != 1 || s.State != api.StateCurrent {
		t.Errorf("the founder has %+v", s)
	}
}

func (d *depot) levelWith(o *depot) bool { return d.store.Clock().Includes(o.store.Clock()) }

// Each fetch takes longer than an epoch lasts, so it is never on the newest.
func TestAnEmptyDiskServesThoughEpochsKeepOvertakingIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, empty := s[0], s[2]
	empty.increment("mine")
	awaitCurrent(s...)
	empty.node.Crash()
	empty.disk = memfs.New(2)
	empty.busyFor = 3 * time.Second
	empty.start()
	for range 60 {
		a.increment("k")
		a.compactNow()
		if !empty.catchup.TurnsClientsAway() {
			if doc, view := empty.get("mine"); doc != `{"n":1}` || !view.Stale {
				t.Errorf("it shows %s in %+v", doc, view)
			}
			return
		}
	}
	t.Errorf("it is still joining, on epoch %s of %s", empty.epoch, a.epoch)
}

// The returner has the newest epoch and hears a majority, but has yet to get what came after that epoch.
func TestAnEmptyDiskThatIsLevelWithAReturnerStillWaitsForItsDepotsWrites(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, returner, empty := s[0], s[3], s[4]
	a.world.Isolate(returner.node)
	a.world.Run(time.Minute)
	for i := range 10_000 {
		empty.increment(fmt.Sprint("k", i))
	}
	awaitCurrent(s[0], s[1], s[2], empty)
	empty.node.Crash()
	empty.disk = memfs.New(2)
	for _, d := range s[:3] {
		d.busyFor = 20 * time.Second // so their runs come late
	}
	a.world.Heal()
	empty.start()
	empty.await("it serves", func() bool { return !empty.catchup.TurnsClientsAway() })
	if doc, _, err := empty.Front().Get(t.Context(), "k9999"); err != nil {
		t.Errorf("it shows %s: %v", doc.Doc, err)
	}
}

func TestAnEmptyDiskRaisesNoAlarmWhileItsFetchGoesWell(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 4)
	ship := swarm[3]
	ship.increment("its own")
	swarm[0].putPhotos(int(3*catchup.AlarmAfter.Seconds())*shipBytesPerSec/30_000, 40_000)
	awaitCurrent(swarm...)
	swarm[0].compactNow()
	awaitCurrent(swarm...)
	ship.increment("its own, beyond the cut")
	awaitCurrent(swarm...)

	ship.node.Path.DownlinkBytesPerSec = shipBytesPerSec
	ship.restartOn(memfs.New(1))
	began := ship.node.Now()
	joined := ship.world.RunUntil(func() bool {
		s := ship.Status(false)
		if slices.Contains(s.AlarmCodes, api.AlarmJoinBlocked) {
			t.Fatalf("after %v it says %q", ship.node.Now().Sub(began), s.Alarms)
		}
		return s.State == api.StateCurrent
	}, 5*time.Minute)
	if took := ship.node.Now().Sub(began); !joined || took < 2*catchup.AlarmAfter {
		t.Errorf("after %v it is %s, which shows nothing", took, ship.state)
	}
}
