package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/membership"
)

func (d *depot) remove(name string) error {
	d.t.Helper()
	return removeAtOnce([]*depot{d}, name)[0]
}

// removeAtOnce has each depot begin to remove one member at the same moment, and waits for the outcomes.
func removeAtOnce(at []*depot, names ...string) []error {
	at[0].t.Helper()
	outcomes, answered := make([]error, len(at)), 0
	for i, d := range at {
		d.RemoveMember(names[i], func(err error) { outcomes[i], answered = err, answered+1 })
	}
	at[0].await("the removals are answered", func() bool { return answered == len(at) })
	return outcomes
}

func TestADepotThatIsCutOffRemovesNoVoterUnlessForced(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	a, b := s[0], s[1]
	a.world.Isolate(b.node)
	outcomes := removeAtOnce([]*depot{a, b, b}, "c", "d", "e")
	if outcomes[0] != nil || api.CodeOf(outcomes[1]) != api.CodeConflict || api.CodeOf(outcomes[2]) != api.CodeConflict {
		t.Fatalf("the outcomes are %v", outcomes)
	}
	a.world.Heal()
	awaitCurrent(a, b, s[3], s[4])
	must(t, a.tryToCompact())
	must(t, a.remove("b")) // so the refused one has left no intent behind
}

func TestRemovalsAtOneMomentLeaveAMajority(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	removeAtOnce([]*depot{s[0], s[1], s[1]}, "c", "d", "e")
	s[0].world.Run(20 * time.Second)
	must(t, s[0].tryToCompact())
}

func TestRemovalsAtOneMomentStandIfTheyLeaveAMajority(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e")
	s[3].node.Crash()
	s[4].node.Crash()
	for _, err := range removeAtOnce(s[:2], "d", "e") {
		must(t, err)
	}
	awaitCurrent(s[:3]...)
	if s[0].compactNow(); len(s[0].manifest.Voters) != 3 {
		t.Errorf("the voters are %v", s[0].members.VoterNames())
	}
}

// The epoch that is being folded would have two voters, of which one could never vote.
func TestANewcomerIsNotRemovedFromUnderTheEpochThatSeatsIt(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b")
	a := s[0]
	for _, d := range s {
		d.foldTakes = 10 * time.Second
		d.start()
	}
	awaitCurrent(s...)
	a.Compact(func(epoch.ID, error) {})
	a.await("it folds", func() bool { return a.epochs.folding })
	if err := a.remove("b"); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("the removal gave %v", err)
	}
	a.world.Run(time.Minute)
	must(t, a.tryToCompact())
}

func TestAnEpochSeatsNoNewcomerWhoseRemovalHasBeenBegun(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b")
	a := s[0]
	for _, d := range s {
		d.start()
	}
	awaitCurrent(s...)
	_, err := a.Front().BeginRemoval(t.Context(), "b")
	must(t, err)
	a.compactNow()
	must(t, a.remove("b"))
	must(t, a.tryToCompact())
}

// The two that are left are a majority of this epoch's voters and of the next one's, though not of all four.
func TestARemovedVoterAndALostNewcomerLeaveAMajority(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c", "d")
	for _, d := range s[:3] {
		d.start()
	}
	awaitCurrent(s[:3]...)
	s[0].compactNow()
	s[3].start()
	awaitCurrent(s...)
	s[2].node.Crash()
	must(t, s[0].remove("c"))
	s[3].node.Crash()
	s[0].world.Run(time.Minute)
	awaitCurrent(s[:2]...)
}

func TestARemovalThatARestartCutShortIsTakenBack(t *testing.T) {
	t.Parallel()
	s := newlyFounded(t, "a", "b", "c")
	a := s[0]
	for _, d := range s {
		d.start()
	}
	awaitCurrent(s...)
	_, err := a.Front().BeginRemoval(t.Context(), "b")
	must(t, err)
	a.world.Run(5 * time.Second)
	a.restartOn(a.disk)
	awaitCurrent(s...)
	a.world.Run(5 * time.Second)
	if a.compactNow(); len(a.members.VoterNames()) != len(s) {
		t.Errorf("the voters are %v", a.members.VoterNames())
	}
}

// A voter and three newcomers, which make half of the depots, are removed, with no force. A depot that has yet to get those changes is then asked to compact.
func TestALaggingProposerSeatsNoRemovedNewcomer(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 5, "a", "b", "c", "d", "e", "f", "g", "h")
	a, laggard := s[0], s[1]
	split(laggard)
	a.writeNoise(5000)
	for _, name := range []string{"f", "g", "h", "c"} {
		must(t, a.remove(name))
	}
	a.world.Run(5 * time.Second)
	laggard.node.Path.DownlinkBytesPerSec = 200_000
	a.world.Heal()
	_ = laggard.tryToCompact() // it may refuse, so long as the swarm can go on
	a.world.Run(time.Minute)
	if err := a.tryToCompact(); err != nil || len(a.members.VoterNames()) != 4 {
		t.Errorf("the voters are %v, and compaction gives %v", a.members.VoterNames(), err)
	}
}

func TestARemovalWhoseDepotNeverReturnsIsAnAlarmUntilThatIsRemoved(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d")
	a, remover := s[0], s[2]
	_, err := remover.Front().BeginRemoval(t.Context(), "d")
	must(t, err)
	a.world.Run(5 * time.Second)
	remover.node.Crash()
	a.world.Run(membership.UnfinishedAfter)
	a.compactNow()
	if alarms := a.Status(false).Alarms; len(alarms) != 1 || !strings.HasPrefix(alarms[0], "c began to remove d") {
		t.Errorf("the voters are %v, and the alarms %q", a.members.VoterNames(), alarms)
	}
	must(t, a.remove("c"))
	a.world.Run(5 * time.Second)
	a.compactNow()
	if status := a.Status(false); !slices.Equal(status.Voters, []string{"a", "b", "d"}) || len(status.Alarms) > 0 {
		t.Errorf("the voters are %v, and the alarms %q", status.Voters, status.Alarms)
	}
}

func TestARemovalThatIsCutShortUnseatsNoVoter(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a", "b", "c"}, {"a", "b", "c", "d"}} {
		s := votersAndNewcomers(t, 3, names...)
		a, remover := s[0], s[2]
		_, err := remover.Front().BeginRemoval(t.Context(), "b")
		must(t, err)
		a.world.Run(5 * time.Second)
		remover.node.Crash()
		a.world.Run(time.Minute)
		folds := a.Stats().Folds
		must(t, a.tryToCompact())
		a.world.Run(time.Minute)
		if voters := a.members.VoterNames(); !slices.Equal(voters, names[:3]) || a.Stats().Folds != folds+1 {
			t.Fatalf("after %d folds the voters are %v", a.Stats().Folds-folds, voters)
		}
		must(t, a.tryToCompact())
	}
}

func TestARemovalBringsTheNextEpochForward(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b := s[0], s[1]
	for _, d := range s {
		d.compactEvery = time.Hour
		d.restartOn(d.disk)
		awaitCurrent(s...)
	}
	before := a.epoch.Number
	must(t, a.remove("c"))
	if a.world.Run(5 * time.Minute); a.epoch.Number != before+1 {
		t.Errorf("%d epochs followed", a.epoch.Number-before)
	}
	b.restartOn(b.disk)
	awaitCurrent(a, b)
	must(t, a.tryToCompact())
}

func TestTheVotersThatARemovalLeavesMayAllRestartBeforeTheNextEpoch(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b := s[0], s[1]
	must(t, a.remove("c"))
	a.restartOn(a.disk)
	b.restartOn(b.disk)
	awaitCurrent(a, b)
	must(t, a.tryToCompact())
}

// There was no quorum even before the removal, so none can vacate the seat.
func TestTheAlarmAfterARemovalAndARestartAsksOnlyForAVouch(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b := s[0], s[1]
	s[2].node.Crash()
	b.restartOn(b.disk)
	awaitCurrent(a, b)
	must(t, a.remove("c"))
	a.world.Run(time.Minute)
	_ = a.tryToCompact() // whatever it answers, the alarm must be true
	if a.world.Run(time.Minute); a.hasAlarm("Bring back") || !a.hasAlarm("members vouch") {
		t.Errorf("the alarms are %q", a.Status(false).Alarms)
	}
}

func TestADepotThatKnowsOfARemovalStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, b := s[0], s[1]
	a.increment("k")
	must(t, a.remove("c"))
	awaitCurrent(a, b)
	b.world.Run(5 * time.Second)
	b.node.Crash()
	b.disk.SetCapacity(1)
	b.start()
	b.world.Run(5 * time.Second)
	if doc, _ := b.get("k"); doc != `{"n":1}` || !b.members.List().Find("c").Removed {
		t.Errorf("it reads %s, and has the roster %v", doc, b.members.List())
	}
	if b.makeSureOfDisk() == nil {
		t.Error("it would count as a copy")
	}
}
