package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// restartOnCopy is for a copy that the file system shows to be one.
func (d *depot) restartOnCopy(disk *memfs.FS) {
	d.folder = catchup.Copied
	d.restartOn(disk)
}

func TestAFounderOnACopyThatKnowsNobodyMakesNoEpoch(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"with no peer", "meeting only an empty disk"} {
		t.Run(kind, func(t *testing.T) {
			s := newlyFounded(t, "a", "b", "c")
			founder, wiped, other := s[0], s[1], s[2]
			old := founder.disk.Clone()
			for _, d := range s {
				d.start()
			}
			awaitCurrent(s...)
			founder.compactNow()
			awaitCurrent(s...)

			founder.node.Crash()
			wiped.node.Crash()
			split(other)
			if kind == "meeting only an empty disk" {
				founder.seed = wiped
				wiped.restartOn(memfs.New(2))
			}
			founder.restartOnCopy(old)
			founder.increment("mine")
			founder.neverCompacts(30 * time.Second)
			founder.restartOn(founder.disk) // by now it may know of the empty disk, which tells it nothing
			if founder.neverCompacts(30 * time.Second); !founder.hasAlarm("members vouch a") {
				t.Errorf("it has %+v", founder.Status(false))
			}

			founder.world.Heal()
			wiped.restartOn(wiped.disk)
			awaitCurrent(s...)
			must(t, founder.tryToCompact())
			if doc, _ := other.get("mine"); doc != `{"n":1}` || founder.folder != catchup.Original {
				t.Errorf("the swarm shows %s, and the folder's origin is %d", doc, founder.folder)
			}
		})
	}
}

// The copy's roll is answered in full by a laggard, which has not heard of the depot that has the forgotten epoch.
func TestACopyOfASoleVoterMakesNoEpochThoughAllThatItKnowsHaveAnswered(t *testing.T) {
	t.Parallel()
	for _, copied := range []string{"before anybody joined", "once the laggard had", "never: the disk is empty"} {
		t.Run(copied, func(t *testing.T) {
			s := newlyFounded(t, "a", "b", "c")
			founder, laggard, later := s[0], s[1], s[2]
			old := founder.disk.Clone()
			founder.start()
			laggard.start()
			awaitCurrent(founder, laggard)
			if founder.world.Run(15 * time.Second); copied == "once the laggard had" {
				old = founder.disk.Clone()
			}
			laggard.node.Crash()
			later.start()
			awaitCurrent(founder, later)
			founder.compactNow()
			awaitCurrent(founder, later)

			split(later)
			if copied == "never: the disk is empty" {
				founder.seed, old = laggard, memfs.New(2)
			}
			founder.restartOnCopy(old)
			laggard.restartOn(laggard.disk)
			founder.await("it has the laggard's epoch", func() bool { return founder.epoch == laggard.epoch })
			if founder.neverCompacts(time.Minute); !founder.hasAlarm("copied or restored") {
				t.Errorf("it has %+v", founder.Status(false))
			}
			founder.world.Heal()
			awaitCurrent(s...)
			must(t, founder.tryToCompact())
		})
	}
}

func TestACopyOfAFounderThatHasMissedNoEpochIsVouchedFor(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c")
	old := s[0].disk.Clone()
	for _, d := range s {
		d.start()
	}
	awaitCurrent(s...)
	s[0].restartOnCopy(old)
	awaitCurrent(s...)
	must(t, s[0].Front().Vouch(t.Context(), "a"))
	must(t, s[0].tryToCompact())
}

// A backup of a running node would otherwise hold the very mark that the folder has, and pass when written over it.
func TestTheFolderIsMarkedAnewAsItChanges(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	marks := 0
	a.cfg.SaveOrigin = func(catchup.Origin) error { marks++; return nil }
	for what, change := range []func(){func() { a.increment("k") }, a.compactNow} {
		a.world.Run(time.Minute)
		before := marks
		if a.world.Run(time.Minute); marks != before {
			t.Fatal("an idle folder was marked again")
		}
		change()
		if a.world.Run(time.Second); marks == before {
			t.Errorf("change %d has left the mark as it was", what)
		}
	}
}

func TestALoneDepotThatWasMovedIsVouchedForOnce(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	a.restartOnCopy(a.disk.Clone())
	a.neverCompacts(time.Second)
	must(t, a.Front().Vouch(t.Context(), "a"))
	a.await("the folder is marked", func() bool { return a.folder == catchup.Original })
	a.restartOn(a.disk)
	must(t, a.tryToCompact())
}

func TestACopyAndALaggardAreStale(t *testing.T) {
	t.Parallel()
	for _, wayOut := range []string{"the third returns", "a vouch"} {
		s := newSwarm(t, "a", "b", "c")
		laggard, owner := s[1], s[2]
		owner.world.Run(time.Minute)
		old := owner.disk.Clone()
		split(laggard)
		owner.increment("last")
		owner.compactNow()
		owner.node.Crash()
		split(laggard, owner)
		owner.world.Run(time.Minute)
		owner.restartOnCopy(old)
		for range 2 { // a restart does not make it an original
			owner.world.Run(time.Minute)
			if laggard.state == api.StateCurrent || owner.state == api.StateCurrent || !owner.hasAlarm("folder is a copy") {
				t.Fatalf("the laggard is %s, and the copy has %+v", laggard.state, owner.Status(false))
			}
			owner.restartOn(owner.disk)
		}
		if wayOut == "a vouch" {
			must(t, owner.Front().Vouch(t.Context(), "c"))
			awaitCurrent(laggard, owner)
		} else {
			owner.world.Heal()
			awaitCurrent(s...)
		}
		owner.await("the folder is marked", func() bool { return owner.folder == catchup.Original })
	}
}

func TestBothSidesOfAForkRaiseAnAlarm(t *testing.T) {
	t.Parallel()
	for _, epochs := range []int{1, 2, 3} { // behind the others, level with them, and ahead
		s := newlyFounded(t, "a", "b", "c")
		founder := s[0]
		old := founder.disk.Clone()
		for _, d := range s {
			d.start()
		}
		for range 2 {
			awaitCurrent(s...)
			founder.compactNow()
		}
		awaitCurrent(s...)
		split(founder)
		founder.restartOn(old)
		for range epochs {
			founder.compactNow()
		}
		founder.world.Heal()
		for _, d := range s {
			d.await("it has the alarm", func() bool { return d.hasAlarm("fork") })
		}
	}
}
