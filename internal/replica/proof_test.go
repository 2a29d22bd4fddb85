package replica

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// writeBulk makes too few changes to count as a large gap, but takes a thin link some seconds. The last key is "last".
func (d *depot) writeBulk() {
	d.t.Helper()
	noise := make([]byte, 5000)
	source := rand.NewChaCha8([32]byte{})
	for i := range 100 {
		_, _ = source.Read(noise) // it never fails
		_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Put, Key: fmt.Sprint("bulk/", i), Doc: fmt.Appendf(nil, `{"text":"%x"}`, noise)}}, "")
		must(d.t, err)
	}
	d.increment("last")
}

func (d *depot) thinLink() { d.node.Path.DownlinkBytesPerSec = 100_000 }

// readLast says whether the depot shows the key "last", or else says that there is none.
func (d *depot) readLast() (shown, denied bool, view api.View) {
	_, view, err := d.Front().Get(d.t.Context(), "last")
	return err == nil, api.CodeOf(err) == api.CodeNotFound, view
}

// neverFreshWithoutLast waits until the depots all show that key.
func neverFreshWithoutLast(depots ...*depot) {
	depots[0].t.Helper()
	depots[0].await("they have caught up", func() bool {
		all := true
		for _, d := range depots {
			shown, denied, view := d.readLast()
			if all = all && shown; denied && !view.Stale {
				d.t.Fatalf("%s says that it is fresh, and lacks a write from before its return", d.node.Name)
			}
		}
		return all
	})
}

// neverDeniesLast waits until the depot shows that key, which is its own.
func (d *depot) neverDeniesLast() {
	d.t.Helper()
	d.await("it has caught up", func() bool {
		shown, denied, _ := d.readLast()
		if denied {
			d.t.Fatalf("it denies its depot's own write: %+v", d.Status(false))
		}
		return shown
	})
}

// cutFrom keeps the depot from reaching the others directly.
func (d *depot) cutFrom(others ...*depot) {
	for _, o := range others {
		d.world.Cut([]*simnet.Node{d.node}, []*simnet.Node{o.node})
		d.world.Cut([]*simnet.Node{o.node}, []*simnet.Node{d.node})
	}
}

func TestARegionThatReturnsIsStaleUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, missesAnEpoch := range []bool{false, true} {
		s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
		a, region := s[0], s[4:]
		split(region...)
		a.world.Run(time.Minute)
		if missesAnEpoch {
			a.compactNow()
		}
		a.writeBulk()
		awaitCurrent(s[:4]...)
		a.world.Heal()
		// The region is a chain, so its far end has no neighbour that knows of the gap at first.
		region[0].thinLink()
		region[1].cutFrom(s[:4]...)
		region[2].cutFrom(s[:5]...)
		neverFreshWithoutLast(region...)
		awaitCurrent(s...)
	}
}

// cutOffUntilOneNotices returns a swarm of seven, of which the last three have been cut off for so long that just one knows it.
// Whether two notice in one tick depends on the moment of the cut, so it tries each part of a round of the lease.
func cutOffUntilOneNotices(t *testing.T) (s []*depot, noticed *depot, others []*depot) {
	offline := func(d *depot) bool { return d.state == api.StateOffline }
	for late := time.Duration(0); late < 2*time.Second; late += 100 * time.Millisecond {
		s = newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
		a, region := s[0], s[4:]
		a.world.Run(time.Minute + late)
		split(region...)
		a.writeBulk()
		a.await("one of them notices", func() bool { return slices.ContainsFunc(region, offline) })
		if others = slices.DeleteFunc(slices.Clone(region), offline); len(others) == 2 {
			return s, region[slices.IndexFunc(region, offline)], others
		}
	}
	t.Fatal("more than one has noticed")
	return nil, nil, nil
}

func TestADepotThatNoticedAShortOutageTakesNoProofFromOneThatDidNot(t *testing.T) {
	t.Parallel()
	for chained := range 2 {
		s, noticed, others := cutOffUntilOneNotices(t)
		a, region := s[0], s[4:]
		if others[0].state != api.StateCurrent || others[0].catchup.HandsOnProof() {
			t.Errorf("one that has yet to notice is %s, and would hand on a proof: %t", others[0].state, others[0].catchup.HandsOnProof())
		}
		a.world.Heal()
		if chained == 1 { // so its only neighbour hears of the majority before it knows of any gap
			others[1].cutFrom(s[:4]...)
			noticed.cutFrom(append(others[:1:1], s[:4]...)...)
		}
		for _, d := range region {
			d.thinLink()
		}
		neverFreshWithoutLast(noticed)
		awaitCurrent(s...)
	}
}

func TestADepotThatStartsJustAfterACutTakesNoProofFromOneThatHasYetToNoticeIt(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, d, e := s[0], s[3], s[4]
	a.world.Run(time.Minute)
	split(d, e)
	a.increment("last")
	d.seed = e
	d.restartOn(d.disk)
	d.await("its neighbour notices", func() bool {
		if _, denied, view := d.readLast(); denied && !view.Stale {
			t.Fatal("it says that it is fresh, and has heard no majority since its start")
		}
		return e.state == api.StateOffline
	})
	a.world.Heal()
	neverFreshWithoutLast(d, e)
	awaitCurrent(s...)
}

func TestASwarmInWhichNobodyIsFreshBecomesSoOverManyHops(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
	for _, d := range s {
		d.node.Crash()
	}
	for i, d := range s {
		d.cutFrom(s[min(i+2, len(s)):]...)
		d.start()
	}
	awaitCurrent(s...)
}

func TestANewDiskDoesNotJoinThroughALaggard(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	laggard, owner := s[3], s[4]
	laggard.node.Crash()
	owner.writeBulk()
	awaitCurrent(s[0], s[1], s[2], owner)
	owner.cutFrom(s[:3]...)
	owner.seed = laggard
	owner.restartOn(memfs.New(2))
	laggard.thinLink()
	laggard.start()
	owner.neverDeniesLast()
}

// Neither its neighbour nor that one's knows of the depot's writes, so only the want of a proof keeps it out.
func TestANewDiskDoesNotJoinThroughAChainOfLaggards(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g", "h", "i")
	chain, owner := s[5:8], s[8]
	split(chain...)
	owner.writeBulk()
	awaitCurrent(s[0], owner)
	owner.node.Crash()
	owner.world.Run(time.Minute)
	owner.world.Heal()
	for i, d := range s[6:] {
		d.cutFrom(s[:5+i]...)
	}
	chain[0].thinLink()
	owner.seed = chain[2]
	owner.restartOn(memfs.New(2))
	owner.neverDeniesLast()
}

// restored is a disk with a backup of the depot as it is now.
func (d *depot) restored() *memfs.FS {
	d.t.Helper()
	var saved bytes.Buffer
	must(d.t, d.Front().Backup(d.t.Context(), &saved))
	cfg, disk := d.storeConfig(), memfs.New(2)
	cfg.FS = disk
	_, err := backup.Restore(d.t.Context(), cfg, &saved)
	must(d.t, err)
	return disk
}

func TestAnOldDiskAnswersNothingOnceItCanKnow(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"restored", "copied", "copied, and an epoch behind"} {
		t.Run(kind, func(t *testing.T) {
			s := newSwarm(t, "a", "b", "c")
			owner := s[2]
			old := owner.disk.Clone()
			if kind == "restored" {
				old = owner.restored()
			}
			owner.restartOn(owner.disk) // so the old disk has never heard of the writer
			owner.writeBulk()
			if awaitCurrent(s...); kind == "copied, and an epoch behind" {
				owner.compactNow()
			}
			owner.thinLink()
			owner.restartOn(old)
			if kind != "restored" {
				owner.await("it has a neighbour", func() bool { return len(owner.mesh.Neighbours()) > 0 })
				owner.world.Run(2 * owner.node.Path.Delay * 4)
			}
			owner.neverDeniesLast()
			awaitCurrent(s...)
		})
	}
}

func TestADiskThatHasProvedOldStaysShutThroughARestart(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	owner := s[2]
	old := owner.disk.Clone()
	owner.writeBulk()
	awaitCurrent(s...)
	owner.thinLink()
	owner.restartOn(old)
	owner.await("it knows", owner.catchup.TurnsClientsAway)
	split(owner)
	owner.world.Run(time.Second)
	owner.restartOn(owner.disk)
	owner.world.Heal()
	owner.neverDeniesLast()
}

func TestARestoredDiskAndALaggardAreNoMajority(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	laggard, owner := s[1], s[2]
	old := owner.restored()
	commitWithout(s, laggard)
	owner.node.Crash()
	owner.world.Run(time.Minute)
	split(laggard, owner)
	owner.restartOn(old)
	if owner.world.RunUntil(func() bool { return !owner.catchup.TurnsClientsAway() || laggard.state == api.StateCurrent }, time.Minute) {
		t.Errorf("the laggard is %s, and the restored disk is %s", laggard.state, owner.state)
	}
	owner.world.Heal()
	awaitCurrent(s...)
}

func TestARestoredDiskServesAloneIfItsSwarmHasNoOtherOrAnOperatorSaysSo(t *testing.T) {
	t.Parallel()
	alone := newSwarm(t, "a")[0]
	alone.increment("last")
	alone.restartOn(alone.restored())
	awaitCurrent(alone)
	must(t, alone.tryToCompact())

	d := newSwarm(t, "a", "b", "c")[2]
	d.increment("last")
	split(d)
	d.withoutMajority = true
	d.restartOn(d.restored())
	d.neverDeniesLast()
	if _, _, view := d.readLast(); !view.Stale {
		t.Error("it is not stale")
	}
}

func TestRevokingAnUnusedCredentialLeavesALoneDepotAlone(t *testing.T) {
	t.Parallel()
	d := newSwarm(t, "a")[0]
	must(t, d.Front().Revoke(t.Context(), "never-started", "1f"))
	d.increment("last")
	d.world.Run(5 * time.Second)
	if !d.Unshared().Alone {
		t.Error("it waits for another depot to take its writes")
	}
	d.restartOn(d.restored())
	awaitCurrent(d)
	must(t, d.tryToCompact())
}

func TestNewcomersAreNoMajorityWithoutTheVoters(t *testing.T) {
	t.Parallel()
	voters := newSwarm(t, "a", "b", "c")
	world := voters[0].world
	var newcomers []*depot
	for _, name := range []string{"d", "e", "f", "g"} {
		d := &depot{t: t, world: world, node: world.AddNode(name, name+":7300"), disk: memfs.New(1)}
		newcomers = append(newcomers, d)
		d.start()
	}
	awaitCurrent(append(newcomers, voters...)...)
	world.Run(5 * time.Second)
	split(newcomers...)
	world.Run(30 * time.Second)
	for _, d := range newcomers {
		if d.state != api.StateOffline {
			t.Errorf("%s is %s", d.node.Name, d.state)
		}
	}
}

func TestDepotsBehindAHubThatCannotStoreAreStale(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"hub", "a", "b"}, {"hub", "a", "b", "c", "d"}} {
		s := newSwarm(t, names...)
		hub, writer, reader := s[0], s[1], s[2]
		for i, d := range s[1:] {
			d.cutFrom(s[i+2:]...)
		}
		hub.world.Run(30 * time.Second)
		awaitCurrent(s...)
		hub.disk.Replace("ballast", make([]byte, 16<<20))
		hub.disk.SetCapacity(hub.disk.Used() + 256<<10) // less than it keeps for its own clients
		writer.increment("last")
		hub.world.Run(30 * time.Second)
		if _, denied, view := reader.readLast(); !denied || !view.Stale {
			t.Errorf("of %d, the reader has %+v", len(s), reader.Status(false))
		}
		hub.disk.SetCapacity(0)
		awaitCurrent(s...)
	}
}

func TestADepotWhoseNeighboursStayOnAnOlderEpochBecomesStale(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	hub, leaf := s[3], s[4]
	hub.busyFor = time.Hour // so it neither folds nor builds
	s[0].compactNow()
	awaitCurrent(s[0], leaf)
	leaf.cutFrom(s[:3]...)
	leaf.world.Run(time.Minute)
	if leaf.state == api.StateCurrent || hub.epoch == leaf.epoch {
		t.Errorf("the leaf is %s on %s, and its one neighbour is on %s", leaf.state, leaf.epoch, hub.epoch)
	}
}

func TestANewDiskThatMeetsItsDepotsLastWritesLateNeedsNoMajorityToServeAgain(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	heir, owner := s[3], s[4]
	split(heir, owner)
	owner.writeBulk()
	heir.await("it has them", func() bool { return heir.levelWith(owner) })
	owner.node.Crash()
	split(heir)
	owner.restartOn(memfs.New(2))
	awaitCurrent(s[0], owner)
	owner.world.Isolate(owner.node)
	owner.world.Run(time.Minute)
	owner.thinLink()
	split(heir, owner)
	owner.await("it knows", owner.catchup.TurnsClientsAway)
	owner.neverDeniesLast()
}

func TestADiskThatWaitsForWritesAtAStuckDepotSaysSoAndCanBeLetIn(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	heir, owner := s[3], s[4]
	split(heir, owner)
	owner.increment("last")
	heir.await("it has it", func() bool { return heir.levelWith(owner) })
	owner.node.Crash()
	owner.world.Run(time.Minute)
	s[0].compactNow()
	heir.busyFor = time.Hour // so it stays on its epoch
	owner.world.Heal()
	owner.seed = heir
	owner.restartOn(memfs.New(2))
	if owner.world.Run(time.Minute); !owner.catchup.TurnsClientsAway() || !owner.hasAlarm("that d knows of") {
		t.Fatalf("it has %+v", owner.Status(false))
	}
	owner.withoutMajority = true
	owner.restartOn(owner.disk)
	owner.await("it serves", func() bool { return !owner.catchup.TurnsClientsAway() })
}

// It held all of the cut, but was sent nothing meanwhile. On a full uplink its neighbours are slow even to hear of its swap.
func TestADepotThatSwapsLateNeedsANewProofThoughItHeldTheCut(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	a.increment("in the cut")
	awaitCurrent(s...)
	c.busyFor = 20 * time.Second
	a.compactNow()
	a.increment("beyond the cut")
	began := a.node.Now()
	for steps := 0; c.epoch != a.epoch && steps < 60_000; steps++ {
		a.world.Run(time.Millisecond)
	}
	if took := a.node.Now().Sub(began); c.epoch != a.epoch || took < 15*time.Second || c.catchup.Proved() {
		t.Errorf("after %v it is on epoch %s, and has a proof: %t", took, c.epoch, c.catchup.Proved())
	}
	c.busyFor = 0
	awaitCurrent(s...)
}
