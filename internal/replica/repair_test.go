package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestAnEmptyDiskWaitsToBeLevelWithANeighbourButNotForEveryBacklog(t *testing.T) {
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
	empty.await("it serves", func() bool { return !empty.joining() })
	if waited := a.world.Now().Sub(empty.chores.levelAt); waited < maxLevelWait || waited > maxLevelWait+time.Second {
		t.Errorf("it gave the backlog %v", waited)
	}
	a.world.Run(time.Second)
	if doc, view := empty.get("j9999"); doc != `{"n":1}` || !view.Stale || !empty.relay.Offered(returner.sync.self) {
		t.Errorf("it shows %s in %+v", doc, view)
	}
}

// Each is level with the other at once, and that says nothing of what they lack.
func TestEmptyDisksDoNotServeForBeingLevelWithEachOther(t *testing.T) {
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
	const held = 4 * maxLevelWait
	for _, d := range full {
		d.busyFor = held // so their runs come late
	}
	serving := func() bool { return !empty[0].joining() || !empty[1].joining() }
	if a.world.RunUntil(serving, held-time.Second) {
		t.Fatalf("one serves, and they have %d and %d changes", empty[0].store.Seq(a.sync.self), empty[1].store.Seq(a.sync.self))
	}
	for _, d := range empty {
		level := slices.ContainsFunc(d.mesh.Neighbours(), func(n mesh.Neighbour) bool { return d.relay.LevelWith(n.Link) })
		if !level || !d.announced() || !d.knowsAVoter() {
			t.Fatalf("%s was kept waiting by something else: level %v, announced %v", d.node.Name, level, d.announced())
		}
	}
	for _, d := range full {
		d.busyFor = 0
	}
	for _, d := range empty {
		d.await("it serves", func() bool { return !d.joining() })
		if doc, _ := d.get("j9999"); doc != `{"n":1}` {
			t.Errorf("%s shows %s", d.node.Name, doc)
		}
	}
}

func TestAnEmptyDiskThatAnEpochOvertakesServesStaleAndKeepsItsWrites(t *testing.T) {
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
	empty.await("it is level, and known", func() bool { return !empty.chores.levelAt.IsZero() && empty.announced() })
	empty.busyFor = late // so it neither folds nor builds
	old := empty.epoch
	a.compactNow()
	if !empty.joining() {
		t.Fatal("it served before the epoch came")
	}
	empty.await("it serves", func() bool { return !empty.joining() })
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
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, laggard, empty := s[0], s[3], s[4]
	empty.node.Crash()
	empty.disk = memfs.New(2)
	empty.start()
	empty.await("it has an epoch", func() bool { return empty.manifest != nil })
	a.world.Isolate(empty.node)
	laggard.busyFor = time.Hour // so it stays on that epoch
	a.compactNow()
	a.world.Run(time.Minute)
	empty.busyFor = time.Hour
	a.world.Heal()
	empty.await("it is level with the laggard, and known", func() bool {
		return empty.announced() && empty.serves("d") && slices.ContainsFunc(empty.mesh.Neighbours(), func(n mesh.Neighbour) bool {
			return n.Name == "d" && empty.relay.LevelWith(n.Link)
		})
	})
	if a.world.Run(2 * maxLevelWait); !empty.joining() {
		t.Errorf("it serves %v, and the swarm is on %v", empty.epoch, a.epoch)
	}
}
