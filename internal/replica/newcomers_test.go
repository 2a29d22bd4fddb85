package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// votersAndNewcomers makes a swarm in which only the first few depots have seats.
func votersAndNewcomers(t *testing.T, voters int, names ...string) []*depot {
	s := newlyFounded(t, names...)
	for _, d := range s[:voters] {
		d.start()
	}
	awaitCurrent(s[:voters]...)
	s[0].compactNow()
	for _, d := range s[voters:] {
		d.start()
	}
	awaitCurrent(s...)
	s[0].world.Run(10 * time.Second)
	return s
}

func TestAMajorityOfTheVotersGoesOnWithoutLostNewcomers(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d")
	a := s[0]
	split(s[2:]...)
	a.world.Run(2 * time.Minute)
	for i, d := range s {
		if (d.state == api.StateCurrent) != (i < 2) {
			t.Errorf("%s is %s", d.node.Name, d.state)
		}
	}
	must(t, a.tryToCompact())
	must(t, a.tryToCompact()) // so the first seated no depot that is away

	a.world.Heal()
	awaitCurrent(s...)
	a.world.Run(10 * time.Second)
	if a.compactNow(); len(a.members.VoterNames()) != len(s) {
		t.Errorf("the voters are %v", a.members.VoterNames())
	}
}

// The one voter that links the two sides has forgotten the epoch that seated the newcomers.
func TestVotersThatMayHaveMissedAnEpochGoOnCountingNewcomers(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d", "e", "f", "g")
	a, b, c := s[0], s[1], s[2]
	old := a.disk.Clone()
	split(b)
	c.compactNow()
	a.node.Crash()
	a.world.Heal()
	split(a, b)
	a.restartOn(old)
	a.world.Run(3 * time.Minute)
	for _, d := range s[:2] {
		if newcomers, _ := d.members.Newcomers(); d.state == api.StateCurrent || epoch.Seat(newcomers, "d") < 0 {
			t.Errorf("%s is %s, and its newcomers are %v", d.node.Name, d.state, newcomers)
		}
	}
}

// From inside, this is the case above.
func TestARestartedVoterAndMoreLostNewcomersNeedAVouch(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d", "e")
	a, b := s[0], s[1]
	split(s[2:]...)
	b.restartOn(b.disk)
	if a.world.Run(2 * time.Minute); a.state != api.StateOffline || !a.hasAlarm("members vouch") {
		t.Fatalf("it is %s, with the alarms %q", a.state, a.Status(false).Alarms)
	}
	must(t, b.Front().Vouch(t.Context(), "b"))
	awaitCurrent(a, b)
}

// The two that are lost could be no majority of any epoch.
func TestARestartedVoterGoesOnWithoutOneLostNewcomer(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d")
	a, b := s[0], s[1]
	split(s[2:]...)
	b.restartOn(b.disk)
	a.world.Run(10 * time.Second)
	if awaitCurrent(a, b); s[2].state != api.StateOffline || s[3].state != api.StateOffline {
		t.Errorf("the other two are %s and %s", s[2].state, s[3].state)
	}
}

func TestARestartedVoterGoesOnWithoutTwoLostNewcomersOnceTheLostVoterIsRemoved(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d", "e")
	a, b := s[0], s[1]
	split(s[2:]...)
	b.restartOn(b.disk)
	a.world.Run(2 * time.Minute)
	must(t, a.Front().RemoveMember(t.Context(), "c", true))
	awaitCurrent(a, b)
}

func TestANewcomerGetsNoSeatThatWouldOnlyRaiseTheQuorum(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d")
	a, away, newcomer := s[0], s[2], s[3]
	away.node.Crash()
	a.foldTakes = time.Second
	before := a.epoch
	a.Compact(func(epoch.ID, error) {})
	a.await("it folds", func() bool { return a.epochs.folding })
	newcomer.node.Crash()
	a.await("the epoch is made", func() bool { return a.epoch != before })
	must(t, a.tryToCompact())

	away.restartOn(away.disk)
	newcomer.restartOn(newcomer.disk)
	awaitCurrent(s...)
	a.world.Run(10 * time.Second)
	if a.compactNow(); len(a.members.VoterNames()) != len(s) {
		t.Errorf("with all in touch, the voters are %v", a.members.VoterNames())
	}
}

func TestAFounderThatIsCutOffFromItsNewcomersStaysStale(t *testing.T) {
	t.Parallel()
	s := votersAndNewcomers(t, 1, "a", "b", "c", "d", "e")
	split(s[:2]...)
	if s[0].world.Run(3 * time.Minute); s[0].state != api.StateOffline {
		t.Errorf("it is %s", s[0].state)
	}
}

// A newcomer is destroyed well before the ballot opens. One voter of three is lost afterwards.
func TestANewcomerThatHasBeenSilentGetsNoSeat(t *testing.T) {
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d")
	a, lost, newcomer := s[0], s[2], s[3]
	newcomer.node.Crash()
	a.world.Run(40 * time.Second)
	must(t, a.tryToCompact())
	lost.node.Crash()
	a.world.Run(5 * time.Minute)
	if err := a.tryToCompact(); err != nil {
		t.Errorf("the voters are %v, and two of the three that could ever vote cannot compact: %v", a.members.VoterNames(), err)
	}
}

func TestAProposerThatHasRestartedSeatsNoSilentNewcomerEither(t *testing.T) {
	for _, wait := range []time.Duration{0, 40 * time.Second} {
		t.Run(wait.String(), func(t *testing.T) { compactAfterAPowerCut(t, wait) })
	}
}

func compactAfterAPowerCut(t *testing.T, wait time.Duration) {
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d")
	a, voters, newcomer := s[0], s[:3], s[3]
	newcomer.node.Crash()
	for _, d := range voters {
		d.node.Kill()
	}
	for _, d := range voters {
		d.start()
	}
	awaitCurrent(voters...)
	a.world.Run(wait)
	must(t, a.tryToCompact())
	if len(a.manifest.Voters) != len(voters) {
		t.Errorf("the voters are %v", a.members.VoterNames())
	}
	newcomer.start()
	awaitCurrent(s...)
	must(t, a.tryToCompact())
	if len(a.manifest.Voters) != len(s) {
		t.Errorf("after its return, the voters are %v", a.members.VoterNames())
	}
}

func TestAProposerThatHasBeenAwaySeatsNoSilentNewcomerEither(t *testing.T) {
	s := newlyFounded(t, "a", "b", "c", "d")
	voters, away, newcomer := s[:3], s[2], s[3]
	for _, d := range voters {
		d.start()
	}
	awaitCurrent(voters...)
	away.compactNow()
	away.world.Run(10 * time.Second)
	away.world.Isolate(away.node)
	newcomer.start()
	awaitCurrent(s[0], s[1], newcomer)
	away.world.Run(10 * time.Second)
	newcomer.node.Crash()
	away.world.Run(30 * time.Second)
	for _, d := range s[:2] {
		d.node.Kill()
		d.start()
	}
	away.world.Heal()
	awaitCurrent(voters...)
	must(t, away.tryToCompact())
	if len(away.manifest.Voters) != len(voters) {
		t.Errorf("the voters are %v", away.members.VoterNames())
	}
}
