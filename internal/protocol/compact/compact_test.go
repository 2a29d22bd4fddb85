package compact

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// All times in these tests are simulated.

func TestRequestCommitsAndFallsSilent(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5, 20} {
		s := newSwarm(t, 1, size, simnet.LAN, 0)
		first, second := s.Members[0].request(), s.Members[0].request()
		s.awaitEpoch(2, 700*time.Millisecond)
		if first.id != s.chain[1] || *second != *first {
			t.Errorf("%d depots: answers %+v and %+v, want %s", size, first, second, s.chain[1])
		}
		s.Run(time.Second)
		before := s.sum(bytesSent)
		s.Members[0].compact.Hurry()
		s.Run(time.Minute)
		if s.sum(bytesSent) != before || s.sum(pins) != 0 || s.sum(folds) != size || s.sum(fetches) != 0 {
			t.Errorf("%d depots: %d bytes while idle, %d pins, %d folds, %d fetches",
				size, s.sum(bytesSent)-before, s.sum(pins), s.sum(folds), s.sum(fetches))
		}
	}
}

func TestRivalRequestsAreAllServed(t *testing.T) {
	for seed := range uint64(20) {
		s := newSwarm(t, seed, 5, simnet.LEO, 0)
		var answers []*answer
		for _, d := range s.Members {
			d.write()
			answers = append(answers, d.request())
			s.Run(time.Duration(s.Rand().IntN(100)) * time.Millisecond)
		}
		s.sync()
		for _, a := range answers {
			if s.AwaitThat("an answer", 5*time.Second, a.given); a.err != nil {
				t.Fatalf("seed %d: %v", seed, a.err)
			}
		}
		if len(s.chain) > 3 {
			t.Errorf("seed %d: five requests took %d epochs", seed, len(s.chain)-1)
		}
	}
}

func TestOthersFinishForADeadProposer(t *testing.T) {
	for _, phase := range []Phase{Building, Accepting} {
		s := newSwarm(t, 2, 5, simnet.LAN, 0)
		s.slowFolds(3*time.Second, 4*time.Second)
		proposer := s.Members[0]
		proposer.request()
		s.AwaitThat(string(phase), 5*time.Second, func() bool { return s.Members[1].compact.Status().Phase == phase })
		proposer.powerOff()
		s.awaitEpoch(2, 8*time.Second)
		if n := s.sum(folds); n != 5 {
			t.Errorf("died %s: %d folds, want one each", phase, n)
		}
	}
}

func TestCutThatDiedWithItsProposerIsReplaced(t *testing.T) {
	s := newSwarm(t, 3, 3, simnet.LAN, 0)
	proposer := s.Members[0]
	proposer.write()
	proposer.request()
	s.AwaitThat("a proposal", 5*time.Second, func() bool { return s.Members[1].compact.Status().Phase == Accepting })
	proposer.powerOff()
	s.awaitEpoch(2, 8*time.Second)
}

func TestSlowFoldsAreNotPreempted(t *testing.T) {
	s := newSwarm(t, 4, 20, simnet.GEO, 0)
	s.slowFolds(40*time.Second, time.Minute)
	a := s.Members[0].request()
	s.Run(20 * time.Second)
	ballot := s.Members[0].compact.Status().Ballot
	b := s.Members[1].request()
	s.AwaitThat("a decision", time.Minute, func() bool { return s.Members[0].compact.Status().Phase == Decided })
	if got := s.Members[0].compact.Status().Ballot; got != ballot {
		t.Errorf("ballot %s was displaced by %s", ballot, got)
	}
	s.awaitEpoch(2, 20*time.Second)
	if a.err != nil || *a != *b || s.sum(folds) != 20 {
		t.Errorf("answers %+v and %+v after %d folds", a, b, s.sum(folds))
	}
}

func TestCommitWaitsForStragglersButNotForEver(t *testing.T) {
	s := newSwarm(t, 5, 5, simnet.LAN, 0)
	s.slowFolds(10*time.Second, 10*time.Second)
	s.Members[4].foldTime = 13 * time.Second
	s.Members[0].request()
	s.awaitEpoch(2, 14*time.Second)
	if apart := (s.Members[4].adoptedAt - s.Members[0].adoptedAt).Abs(); apart > 100*time.Millisecond {
		t.Errorf("the swaps were %v apart", apart)
	}
	s.Members[4].foldTime = time.Hour
	s.AwaitThat("the commit", 16*time.Second, s.Members[0].request().given)
}

func TestCommitWaitsWhileStragglersKeepComing(t *testing.T) {
	s := newSwarm(t, 5, 7, simnet.LAN, 0)
	s.slowFolds(10*time.Second, 10*time.Second)
	for i, d := range s.Members[4:] {
		d.foldTime = time.Duration(14+4*i) * time.Second
	}
	s.Members[0].request()
	s.awaitEpoch(2, 23*time.Second)
	if apart := (s.Members[6].adoptedAt - s.Members[0].adoptedAt).Abs(); apart > 100*time.Millisecond {
		t.Errorf("the swaps were %v apart", apart)
	}
}

func TestARequestForLostChangesMakesOneEpoch(t *testing.T) {
	s := newSwarm(t, 5, 3, simnet.LAN, 0)
	d := s.Members[0]
	const lost = 999
	d.clock[lost] = 1
	a := d.request()
	delete(d.clock, lost)
	if s.AwaitThat("an answer", time.Minute, a.given); !errors.Is(a.err, ErrBusy) || d.epoch.Number != 2 {
		t.Errorf("got %+v on epoch %s", a, d.epoch)
	}
}

func TestMinorityGivesUpWithoutFolding(t *testing.T) {
	s := newSwarm(t, 6, 5, simnet.LAN, 0)
	s.Split(s.Members[:2], s.Members[2:])
	a := s.Members[0].request()
	if s.AwaitThat("a refusal", 6*time.Second, a.given); !errors.Is(a.err, ErrNoQuorum) {
		t.Fatalf("got %+v", a)
	}
	if got := s.Members[0].compact.Status(); got.Promised != 2 || got.Needed != 3 {
		t.Errorf("status %+v", got)
	}
	s.Heal()
	s.Run(time.Minute)
	if s.sum(folds) != 0 || s.sum(pins) != 0 {
		t.Errorf("%d folds and %d pins after the request had failed", s.sum(folds), s.sum(pins))
	}
	s.Members[0].request()
	s.awaitEpoch(2, time.Second)
}

func TestSwarmGivesUpWhenNobodyCanBuild(t *testing.T) {
	s := newSwarm(t, 7, 5, simnet.LAN, 0)
	for _, d := range s.Members {
		d.inexact = true
	}
	a := s.Members[0].request()
	if s.AwaitThat("a refusal", 2*time.Minute, a.given); !errors.Is(a.err, errUnbuilt) {
		t.Fatalf("got %+v", a)
	}
	before := s.sum(bytesSent)
	if s.Run(5 * time.Minute); s.sum(bytesSent) != before || s.sum(pins) != 0 {
		t.Error("the swarm is still trying")
	}
	s.Members[3].inexact = false
	s.Members[0].request()
	s.awaitEpoch(2, 3*time.Second)
}

func TestFaultyProposerIsOutvotedAndAlarmed(t *testing.T) {
	s := newSwarm(t, 8, 3, simnet.LAN, 0)
	s.slowFolds(5*time.Second, 5*time.Second)
	faulty := s.Members[0]
	faulty.faulty, faulty.foldTime = true, 10*time.Millisecond
	faulty.request()
	s.awaitEpoch(2, 6*time.Second)
	for _, d := range s.Members {
		if alarms := d.compact.Status().Alarms; (len(alarms) > 0) != d.faulty || (d.fetches > 0) != d.faulty {
			t.Errorf("%s: %d fetches, alarms %q", d.Name, d.fetches, alarms)
		}
	}
}

func TestVotersWhoCannotFoldFetch(t *testing.T) {
	s := newSwarm(t, 9, 3, simnet.LAN, 0)
	s.Members[0].write() // which never reaches the others
	s.Members[0].request()
	s.awaitEpoch(2, 2*time.Second)
	if s.sum(folds) != 1 || s.sum(fetches) != 2 {
		t.Errorf("%d folds and %d fetches", s.sum(folds), s.sum(fetches))
	}
}

func TestVotersWhoAreCatchingUpWaitBeforeTheyFetch(t *testing.T) {
	s := newSwarm(t, 9, 3, simnet.LAN, 0)
	s.Members[1].catchingUp, s.Members[2].catchingUp = true, true
	s.Members[0].write() // which never reaches the others
	a := s.Members[0].request()
	if s.Run(backlogWait - time.Second); s.sum(fetches) != 0 {
		t.Error("they fetched the candidate beside the backlog")
	}
	if s.awaitEpoch(2, 3*time.Second); a.err != nil {
		t.Error(a.err)
	}
}

func TestARequestWaitsSomeRoundTripsForANeighbourThatIsBehind(t *testing.T) {
	s := newSwarm(t, 10, 3, simnet.GEO, 0)
	first := s.Members[0]
	s.Members[2].foldTime = time.Hour
	first.request()
	s.AwaitThat("an epoch", 3*time.Minute, func() bool { return first.epoch.Number == 2 })
	a := first.request()
	if s.Run(15 * time.Second); len(s.chain) != 2 {
		t.Error("the next epoch did not wait")
	}
	if s.Run(20 * time.Second); len(s.chain) != 3 || a.err != nil {
		t.Errorf("there are %d epochs, and the answer is %v", len(s.chain), a.err)
	}
}

func TestLateNeighbourCompletesTheQuorum(t *testing.T) {
	s := newSwarm(t, 10, 2, simnet.LAN, 0)
	s.Members[1].powerOff()
	a := s.Members[0].request()
	s.Run(3 * time.Second)
	s.Members[1].restart()
	if s.awaitEpoch(2, time.Second); a.err != nil {
		t.Error(a.err)
	}
}

func TestTimerGoesByTurns(t *testing.T) {
	const epochs = 10
	s := newSwarm(t, 11, 30, simnet.LEO, 20*time.Second)
	for i := 0; i < 30; i += 3 {
		s.Members[i].powerOff()
	}
	rivalries := 0
	for n := uint64(2); n < 2+epochs; n++ {
		if s.Run(18 * time.Second); len(s.chain) >= int(n) {
			t.Fatalf("epoch %d came early", n)
		}
		owners := map[*depot]bool{}
		s.AwaitThat("the timer", 20*time.Second, func() bool {
			for _, d := range s.Members {
				if d.Running() && d.compact.leading && d.epoch.Number < n {
					owners[d] = true
				}
			}
			return len(s.chain) == int(n)
		})
		s.awaitEpoch(n, time.Second)
		rivalries += len(owners) - 1
	}
	if rivalries != 0 {
		t.Errorf("%d rival proposers in %d epochs", rivalries, epochs)
	}
}

func TestHurryWaitsUntilReady(t *testing.T) {
	s := newSwarm(t, 12, 3, simnet.LAN, time.Hour)
	d := s.Members[1]
	d.compact.SetReady(false)
	d.compact.Hurry()
	if s.Run(time.Minute); len(s.chain) != 1 {
		t.Fatal("proposed while not ready")
	}
	d.compact.SetReady(true)
	s.awaitEpoch(2, 6*time.Second)
	if s.Run(time.Minute); len(s.chain) != 2 {
		t.Error("the hurry outlasted its epoch")
	}
}

// TestChaos leans on the swarm's own checks, and then requires recovery.
func TestChaos(t *testing.T) {
	epochs, seeds := 0, scale(60, 5000)
	for seed := range uint64(seeds) {
		s := newSwarm(t, seed, 3+int(seed%3), simnet.LEO, 3*time.Second)
		s.slowFolds(0, time.Second)
		for range 60 {
			d := s.Members[s.Rand().IntN(len(s.Members))]
			switch fault := s.Rand().IntN(10); {
			case !d.Running() || fault == 0:
				d.restart()
			case fault == 1:
				d.powerOff()
			case fault == 2:
				s.Cut(simnet.Machines(d), s.Nodes())
			case fault == 3:
				d.fs.FailAt(1 + s.Rand().IntN(6))
			case fault == 4:
				d.faulty, d.inexact = s.Rand().IntN(3) == 0, s.Rand().IntN(3) == 0
			case fault < 8:
				s.Heal()
				s.sync()
			default:
				d.write()
				d.request()
			}
			s.Run(time.Duration(s.Rand().IntN(1500)) * time.Millisecond)
		}
		epochs += len(s.chain) - 1
		s.Heal()
		s.sync()
		for _, d := range s.Members {
			if d.faulty, d.inexact = false, false; !d.Running() {
				d.restart()
			}
		}
		s.awaitEpoch(uint64(len(s.chain)+2), 90*time.Second)
		s.AwaitThat("every request answered", time.Minute, func() bool {
			return !slices.ContainsFunc(s.Members, func(d *depot) bool { return len(d.compact.requests) > 0 })
		})
	}
	if epochs < 2*seeds {
		t.Errorf("only %d epochs were committed under faults", epochs)
	}
}

// The folds take as long as those of 400 busy depots did.
func TestSlowFoldsAreOvertakenByFetches(t *testing.T) {
	s := newSwarm(t, 5, 40, simnet.LAN, 0)
	for i, d := range s.Members {
		d.foldTime, d.fetchTime = time.Duration(40+7*i)*time.Second, 25*time.Second
	}
	s.Members[0].request()
	s.awaitEpoch(2, 80*time.Second)
	for i, d := range s.Members {
		if isQuick := d.foldTime-s.Members[1].foldTime <= foldPatience; isQuick != (d.fetches == 0) {
			t.Errorf("depot %d folds in %v, and began %d fetches", i, d.foldTime, d.fetches)
		}
	}
}

func TestCommitDoesNotWaitMinutesForATrickleOfStragglers(t *testing.T) {
	s := newSwarm(t, 5, 21, simnet.LAN, 0)
	s.slowFolds(20*time.Second, 20*time.Second)
	for i, d := range s.Members[11:] {
		d.foldTime = time.Duration(29+9*i) * time.Second
	}
	s.AwaitThat("the commit", 22*time.Second+foldPatience, s.Members[0].request().given)
}

func TestTheLastTenthFetchAndAreNotWaitedFor(t *testing.T) {
	s := newSwarm(t, 5, 40, simnet.LAN, 0)
	for i, d := range s.Members {
		if d.foldTime, d.fetchTime = time.Duration(4+i/6)*time.Second, 3*time.Second; i >= 36 {
			d.foldTime = time.Duration(7*i-238) * time.Second // 14 s to 35
		}
	}
	s.Members[0].request()
	s.awaitEpoch(2, 20*time.Second)
	for i, d := range s.Members {
		if isLast := i > 36; isLast != (d.fetches > 0) {
			t.Errorf("depot %d folds in %v, and began %d fetches", i, d.foldTime, d.fetches)
		}
	}
}
