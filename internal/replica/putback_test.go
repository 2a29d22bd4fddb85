package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// The founder is put back on an image from before anybody joined, while the others are out of reach.
func TestASoleVoterThatIsPutBackMakesNoSecondSuccessor(t *testing.T) {
	for _, kind := range []string{"with no peer", "meeting only an empty disk"} {
		t.Run(kind, func(t *testing.T) {
			s := newlyFounded(t, "a", "b", "c")
			founder, wiped, other := s[0], s[1], s[2]
			old := founder.disk.Clone()
			for _, d := range s {
				d.start()
			}
			awaitCurrent(s...)
			founder.increment("first")
			founder.compactNow()
			awaitCurrent(s...)

			founder.node.Crash()
			wiped.node.Crash()
			founder.world.Run(time.Minute)
			split(other)
			if kind == "meeting only an empty disk" {
				founder.seed = wiped
				wiped.restartOn(memfs.New(2))
			}
			founder.rebootOn(old)
			founder.world.Run(time.Minute)
			if founder.tryToCompact() == nil {
				t.Errorf("epoch 1 has two successors: %s and %s", other.epoch, founder.epoch)
			}
		})
	}
}

// Of three voters, one misses an epoch. Another is then put back on an image of its disk, and meets only that one.
func TestADepotThatIsPutBackAndALaggardAreNoMajority(t *testing.T) {
	s := newSwarm(t, "a", "b", "c")
	laggard, owner := s[1], s[2]
	owner.world.Run(time.Minute)
	old := owner.disk.Clone()
	split(laggard)
	owner.increment("last")
	owner.compactNow()
	owner.node.Crash()
	owner.world.Run(time.Minute)
	split(laggard, owner)
	owner.rebootOn(old)
	owner.world.Run(time.Minute)
	for _, d := range []*depot{laggard, owner} {
		if _, denied, view := d.readLast(); denied && !view.Stale {
			t.Errorf("%s denies a final write, and says that it is fresh", d.node.Name)
		}
	}
}

// rebootOn starts the depot with no witness, as after a power cut, or on an image of its disk.
func (d *depot) rebootOn(disk *memfs.FS) {
	d.folder = catchup.Unwitnessed
	d.restartOn(disk)
}

func TestALoneDepotIsToldAtOnceWhatEndsItsWaitAfterAReboot(t *testing.T) {
	t.Parallel()
	d := newSwarm(t, "a")[0]
	d.rebootOn(d.disk)
	for range 2 { // a restart proves nothing
		if d.world.Run(time.Second); !d.hasAlarm("members vouch a") || !d.hasAlarm("--never-put-back") {
			t.Fatalf("the alarms are %q", d.Status(false).Alarms)
		}
		d.increment("last")
		if d.world.Run(time.Minute); !d.Status(false).Stale || d.tryToCompact() == nil {
			t.Fatalf("it has not waited: %+v", d.Status(false))
		}
		d.restartOn(d.disk)
	}
	must(t, d.Front().Vouch(t.Context(), "a"))
	for range 2 {
		awaitCurrent(d)
		d.compactNow()
		d.world.Run(time.Second)
		d.restartOn(d.disk)
	}
}

func TestASoleVoterThatIsPutBackMakesNoLaggardFresh(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c")
	voter, laggard := s[0], s[1]
	for _, d := range s {
		d.noVote = d != voter
		d.start()
	}
	awaitCurrent(s...)
	voter.world.Run(time.Minute)
	old := voter.disk.Clone()
	split(laggard)
	voter.increment("last")
	voter.compactNow()
	voter.world.Run(time.Minute)
	voter.node.Crash()
	split(laggard, voter)
	voter.rebootOn(old)
	if voter.world.Run(time.Minute); !voter.Status(false).Stale || !laggard.Status(false).Stale {
		t.Fatalf("the voter is %s, and the laggard %s", voter.state, laggard.state)
	}
	voter.world.Heal()
	voter.world.Run(time.Minute)
	if voter.epoch != s[2].epoch {
		t.Fatalf("the voter has stayed on %s", voter.epoch)
	}
	must(t, voter.Front().Vouch(t.Context(), "a"))
	awaitCurrent(s...)
}

func TestAfterAGeneralPowerCutEveryVoterEndsTheWait(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	s[2].node.Crash()
	for _, d := range s[:2] {
		d.rebootOn(d.disk)
	}
	if s[0].world.Run(time.Minute); !s[0].Status(false).Stale || !s[0].hasAlarm("members vouch a") {
		t.Fatalf("two of three have %+v", s[0].Status(false))
	}
	s[2].rebootOn(s[2].disk)
	awaitCurrent(s...)
	s[0].compactNow()
}
