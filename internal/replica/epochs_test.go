package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// forkFounder has the founder, on a copy from the first day and told of no peer, outrun the swarm's epochs.
func forkFounder(s []*depot) {
	founder := s[0]
	founder.node.Crash()
	founder.disk = memfs.New(2)
	_, err := Found(founder.t.Context(), founder.storeConfig(), epoch.Hash{1}, func(func(importer.Document, error) bool) {})
	must(founder.t, err)
	split(founder)
	founder.start()
	for range 6 {
		founder.compactNow()
	}
	founder.world.Heal()
}

func TestWordOfAnEpochThatNobodyHoldsIsGivenUp(t *testing.T) {
	t.Parallel()
	for _, refused := range []bool{false, true} {
		s := newSwarm(t, "a", "b", "c", "d", "e")
		founder, b, laggard := s[0], s[1], s[4]
		forkFounder(s)
		b.await("it has word of the fork", func() bool { return b.mesh.Newest().Number > b.epoch.Number || len(b.epochs.rejected) > 0 })
		if refused {
			b.world.Run(10 * time.Second)
			split(laggard)
			b.compactNow()
			b.world.Heal()
		}
		founder.seed = b
		founder.restartOn(memfs.New(3))
		awaitCurrent(s...)
		must(t, b.tryToCompact())
		for _, d := range s[1:] {
			d.restartOn(d.disk)
			awaitCurrent(s...)
		}
	}
}

func TestRestartsDoNotWindTheTimerUpAgain(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	for _, d := range s {
		d.compactEvery = time.Minute
		d.restartOn(d.disk)
	}
	first := s[0].epoch.Number
	for i := range 20 {
		s[0].world.Run(18 * time.Second)
		s[i%3].restartOn(s[i%3].disk)
	}
	if awaitCurrent(s...); s[0].epoch.Number-first < 4 {
		t.Errorf("%d epochs in six times the interval", s[0].epoch.Number-first)
	}
}

func TestASwarmRefoundedOnADiskThatNeverCaughtUpIsCurrent(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	kept, renewed := s[0], s[1]
	for _, d := range s[2:] {
		d.node.Crash()
	}
	renewed.withoutMajority = true
	renewed.restartOn(memfs.New(2))
	renewed.await("it serves", func() bool { return !renewed.catchup.TurnsClientsAway() })
	renewed.node.Crash()
	ticket, err := Refound(t.Context(), renewed.storeConfig(), catchup.Original, 0)
	must(t, err)
	for _, d := range s[:2] {
		d.follow = ticket
		d.restartOn(d.disk)
	}
	if renewed.catchup.Stage() != catchup.Joined { // or it would wait for a follower, and there may be none
		t.Errorf("the founder has %+v", renewed.Status(false))
	}
	awaitCurrent(kept, renewed)
	must(t, kept.tryToCompact())
}

func TestTheAlarmAfterTooManyRemovalsDoesNotAskForTheRemoved(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d")
	a, b := s[0], s[1]
	must(t, a.Front().RemoveMember(t.Context(), "c", true))
	must(t, b.Front().RemoveMember(t.Context(), "d", true))
	a.world.Run(time.Minute)
	_ = a.tryToCompact() // whatever it answers, the alarm must be true
	if a.world.Run(time.Minute); a.hasAlarm("Bring back") || !a.hasAlarm("removals have left 2") {
		t.Errorf("the alarms are %q", a.Status(false).Alarms)
	}
}

func TestADepotThatHasForkedCanBeLetInToExportItsWrites(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	founder := s[0]
	forkFounder(s)
	founder.increment("mine")
	founder.await("it asks for the operator", func() bool { return founder.hasAlarm("--join-without-majority") })
	founder.withoutMajority, founder.seed = true, s[1]
	founder.restartOn(founder.disk)
	founder.await("it serves", func() bool { return !founder.catchup.TurnsClientsAway() })
	if doc, view := founder.get("mine"); doc != `{"n":1}` || !view.Stale {
		t.Errorf("it shows %s in %+v", doc, view)
	}
}
