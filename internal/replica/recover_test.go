package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// restartOn cuts the depot's power, and starts it on that disk.
func (d *depot) restartOn(disk *memfs.FS) {
	d.node.Crash()
	disk.Crash()
	d.disk = disk
	d.start()
}

// split cuts the depots off from all the others.
func split(island ...*depot) {
	world := island[0].world
	var nodes []*simnet.Node
	for _, d := range island {
		nodes = append(nodes, d.node)
	}
	world.Heal()
	world.Partition(nodes, slices.DeleteFunc(slices.Clone(world.Nodes()), func(n *simnet.Node) bool { return slices.Contains(nodes, n) }))
}

func (d *depot) tryToCompact() (outcome error) {
	d.t.Helper()
	answered := false
	d.Compact(func(_ epoch.ID, err error) { outcome, answered = err, true })
	d.await("the request is answered", func() bool { return answered })
	return outcome
}

func TestVotersOnOldDisksMakeNoSecondSuccessor(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, b, c, d, e := s[0], s[1], s[2], s[3], s[4]
	oldA, oldB := a.disk.Clone(), b.disk.Clone()
	split(d, e)
	c.increment("first")
	c.compactNow()
	split(c)
	a.restartOn(oldA)
	b.restartOn(oldB)
	d.increment("second")
	d.world.Run(30 * time.Second)
	if err := d.tryToCompact(); !errors.Is(err, compact.ErrNoQuorum) {
		t.Fatalf("the answer is %v. One side is on %s, and the other on %s", err, c.epoch, d.epoch)
	}
	d.world.Heal()
	awaitCurrent(s...)
}

func TestVotersThatRestartInTurnGoOnCompactingWithoutTheOnesAway(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	present := s[:4]
	s[4].node.Crash()
	for i, d := range slices.Concat(present, present) {
		disk := d.disk
		if i >= len(present) {
			disk, d.seed = memfs.New(2), present[(i+1)%len(present)]
		}
		d.restartOn(disk)
		d.await("it is current", func() bool { return d.state == api.StateCurrent })
	}
	must(t, s[0].tryToCompact())
}

func TestASwarmWithEveryVoterInTouchCompactsWhateverItsDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		voters []string
		story  func(s []*depot)
	}{
		"a new disk and a restart": {[]string{"a", "b", "c"}, func(s []*depot) {
			s[1].restartOn(memfs.New(2))
			awaitCurrent(s...)
			s[2].restartOn(s[2].disk)
		}},
		"two new disks in turn": {[]string{"a", "b", "c"}, func(s []*depot) {
			s[1].restartOn(memfs.New(2))
			awaitCurrent(s...)
			s[2].restartOn(memfs.New(3))
		}},
		"two new disks at once, and a restart": {[]string{"a", "b", "c"}, func(s []*depot) {
			s[0].restartOn(s[0].disk)
			s[1].restartOn(memfs.New(2))
			s[2].restartOn(memfs.New(3))
		}},
		"a new disk of two": {[]string{"a", "b"}, func(s []*depot) { s[1].restartOn(memfs.New(2)) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, c.voters...)
			s[1].increment("mine")
			awaitCurrent(s...)
			s[0].world.Run(2 * syncEvery) // so that it outlasts a power cut
			c.story(s)
			awaitCurrent(s...)
			must(t, s[0].tryToCompact())
			if doc, _ := s[1].get("mine"); doc != `{"n":1}` {
				t.Errorf("it shows %s", doc)
			}
		})
	}
}

func TestAFounderOnACopyFromTheFirstDayMakesNoEpochAlone(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	founder := s[0]
	founder.increment("before")
	founder.compactNow()
	awaitCurrent(s...)

	founder.node.Crash()
	founder.disk, founder.seed, founder.compactEvery = memfs.New(2), s[1], 5*time.Second
	_, err := Found(t.Context(), founder.storeConfig(), epoch.Hash{1}, func(func(importer.Document, error) bool) {})
	must(t, err)
	split(founder)
	founder.start()
	founder.increment("meanwhile")
	founder.world.Run(time.Minute)
	if _, view := founder.get("meanwhile"); !view.Stale || founder.epoch.Number != 1 || !founder.hasAlarm("members vouch a") {
		t.Fatalf("the founder has %+v", founder.Status(false))
	}
	if err := founder.tryToCompact(); !errors.Is(err, compact.ErrNoQuorum) {
		t.Errorf("asked to compact, it answers %v", err)
	}
}

func TestAFounderOnAnOldCopyMakesNoEpochWithThoseThatMissedItsLast(t *testing.T) {
	t.Parallel()
	for _, started := range []int{0, 2, 5} {
		t.Run(fmt.Sprint("copied when ", started, " had started"), func(t *testing.T) {
			s := newlyFounded(t, "a", "b", "c", "d", "e")
			founder, laggards, others := s[0], s[1:3], s[3:]
			old := founder.disk.Clone()
			for i, d := range s {
				d.start()
				if founder.world.Run(15 * time.Second); i+1 == started {
					old = founder.disk.Clone()
				}
			}
			awaitCurrent(s...)
			split(laggards...)
			founder.increment("first")
			founder.compactNow()
			awaitCurrent(founder, others[0], others[1])

			founder.node.Crash()
			founder.world.Run(30 * time.Second) // as a restore takes
			split(others...)
			laggards[0].writeBulk()
			founder.thinLink() // so it has met them long before it has their roster
			founder.seed = laggards[0]
			founder.restartOn(old)
			for i := 0; i < 90 && founder.epoch.Number == 1; i++ { // so that no moment is missed
				founder.Compact(func(epoch.ID, error) {})
				founder.world.Run(500 * time.Millisecond)
			}
			if founder.epoch.Number != 1 || !founder.hasAlarm(`["d" "e"]`) {
				t.Fatalf("the others are on %s, and the founder has %+v", others[0].epoch, founder.Status(false))
			}
			founder.world.Heal()
			awaitCurrent(s...)
			must(t, founder.tryToCompact())
		})
	}
}

func TestAFounderDoesNotAbstainForLaggingBehindItsMembers(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b")
	founder, busy := s[0], s[1]
	founder.start()
	busy.start()
	awaitCurrent(s...)
	founder.disk.SetCapacity(founder.disk.Used() + 1) // so that it stays behind
	busy.writeBulk()
	founder.await("it has fallen behind", func() bool { return !founder.caughtUp() })
	if founder.mayHaveASuccessor() {
		t.Error("it abstains, though it lacks only changes of a member that it has heard")
	}
}

func TestAFounderOnAnOverdueCopyGivesTheOthersTimeToDialIt(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c")
	founder := s[0]
	founder.compactEvery = time.Hour
	founder.start()
	founder.compactNow()
	old := founder.disk.Clone()
	s[1].start()
	s[2].start()
	awaitCurrent(s...)
	founder.compactNow()
	awaitCurrent(s...)

	split(founder)
	founder.skew = 48 * time.Hour
	founder.restartOn(old)
	if founder.world.Run(time.Minute); founder.epoch.Number != 2 {
		t.Fatalf("it is on %s, and the others on %s", founder.epoch, s[1].epoch)
	}
	founder.world.Heal()
	awaitCurrent(s...)
}

// A hub has no peer to dial, and its first-day copy knows of no member until it has fetched the newest epoch.
func TestAHubOnACopyFromTheFirstDayStaysShutOnceItHasBeenShownItsWrites(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "hub", "a", "b")
	hub := s[0]
	old := hub.disk.Clone()
	for _, d := range s {
		d.start()
	}
	awaitCurrent(s...)
	hub.writeBulk()
	hub.compactNow()
	awaitCurrent(s...)
	hub.thinLink()
	hub.restartOn(old)
	hub.await("it knows", hub.catchup.TurnsClientsAway)
	hub.neverDeniesLast()
	awaitCurrent(s...)
}

func TestASoleVoterWithNoPeersNeedsNobodyAfterARestart(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	a.restartOn(a.disk)
	if a.state != api.StateCurrent {
		t.Errorf("it has %+v", a.Status(false))
	}
	must(t, a.tryToCompact())
}
