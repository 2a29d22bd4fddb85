package compact

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

const decade = 10 * 365 * 24 * time.Hour

// compactAt has one depot ask for an epoch, and returns how far that epoch's time is
// from the true time of the request.
func (s *swarm) compactAt(proposer *depot) time.Duration {
	s.t.Helper()
	asked := s.trueTime()
	a := proposer.request()
	s.awaitEpoch(proposer.epoch.Number+1, time.Minute)
	return time.UnixMilli(s.snapshots[a.id].Time).Sub(asked)
}

func TestOneWrongClockCannotMoveTheEpochsTime(t *testing.T) {
	for _, size := range []int{3, 4, 5, 30} {
		for _, skew := range []time.Duration{decade, -decade, 5 * time.Minute, -5 * time.Minute} {
			for seed := range uint64(6) {
				s := newSwarm(t, seed, size, simnet.LEO, 0)
				s.Members[seed%2].skew = skew // the proposer's, or another's
				if off := s.compactAt(s.Members[0]); off.Abs() > 2*time.Second {
					t.Errorf("%d depots, seed %d: a clock that is off by %v moved the epoch by %v", size, seed, skew, off)
				}
			}
		}
	}
}

// Two promises are a quorum of three voters, but two readings have no median.
func TestTheProposerWaitsForAThirdClockWhenTwoDisagree(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LAN, 0)
	s.Members[0].skew = -decade
	s.Members[2].powerOff()
	s.Members[0].After(300*time.Millisecond, s.Members[2].restart)
	if off := s.compactAt(s.Members[0]); off.Abs() > 2*time.Second {
		t.Errorf("the epoch's time is off by %v", off)
	}
}

func TestOfTwoClocksTheEarlierWinsButTimeDoesNotGoBack(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LAN, 0)
	s.Members[0].skew = decade
	if off := s.compactAt(s.Members[0]); off.Abs() > 2*time.Second {
		t.Errorf("a fast clock moved the epoch by %v", off)
	}
	s.Members[0].skew = -decade
	s.compactAt(s.Members[0])
	if before, after := s.snapshots[s.chain[1]].Time, s.snapshots[s.chain[2]].Time; after != before {
		t.Errorf("a slow clock moved the time from %d to %d", before, after)
	}
}

func TestTimeComesBackOnceMostClocksAreMended(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LAN, 0)
	for _, d := range s.Members {
		d.skew = decade
	}
	s.compactAt(s.Members[0])
	s.Members[1].skew = 0
	s.Members[2].skew = 0
	if off := s.compactAt(s.Members[0]); off.Abs() > 2*time.Second {
		t.Errorf("the epoch's time is still off by %v", off)
	}
}

func TestAnEpochSaysHowMuchLaterItMayBe(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LAN, 0)
	for _, skew := range []time.Duration{0, -decade} {
		s.Run(time.Hour)
		s.Members[1].skew = skew
		off := s.compactAt(s.Members[0])
		doubt := time.Duration(s.snapshots[s.chain[len(s.chain)-1]].Doubt) * time.Millisecond
		if (off+doubt).Abs() > 2*time.Second || skew == 0 && doubt != 0 {
			t.Errorf("with one of two clocks off by %v, the epoch's time is off by %v, and its doubt is %v", skew, off, doubt)
		}
	}
}

func TestNoClockByItselfTakesAnEpochPastTheTimeThatWasCounted(t *testing.T) {
	for name, skews := range map[string][]time.Duration{
		"alone":                  {decade},
		"two that are both fast": {decade, 2 * decade},
		"two of three are fast":  {decade, 2 * decade, 0},
	} {
		for _, restarts := range []bool{false, true} {
			s := newSwarm(t, 1, len(skews), simnet.LAN, 0)
			proposer := s.Members[0]
			s.compactAt(proposer)
			for i, skew := range skews {
				s.Members[i].skew = skew
			}
			if restarts {
				proposer.powerOff()
				proposer.restart()
			}
			for range 3 { // nor may it creep there
				s.Run(10 * time.Minute)
				off := s.compactAt(proposer)
				doubt := time.Duration(s.snapshots[s.chain[len(s.chain)-1]].Doubt) * time.Millisecond
				if off > 2*time.Second || off < -time.Minute || off+doubt < decade-time.Minute {
					t.Errorf("%s, restarts %v: the epoch's time is off by %v, and its doubt is %v", name, restarts, off, doubt)
				}
			}
		}
	}
}

func TestTwoClocksThatAgreeMakeUpForTheTimeThatNobodyCounted(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LAN, 0)
	s.compactAt(s.Members[0])
	for _, d := range s.Members {
		d.powerOff()
	}
	s.Run(time.Hour)
	for _, d := range s.Members {
		d.restart()
	}
	s.Run(10 * time.Second)
	if off := s.compactAt(s.Members[0]); off.Abs() > 2*time.Second {
		t.Errorf("the epoch's time is off by %v", off)
	}
}

// lastDoubt is that of the newest epoch.
func (s *swarm) lastDoubt() time.Duration {
	return time.Duration(s.snapshots[s.chain[len(s.chain)-1]].Doubt) * time.Millisecond
}

func TestFastClocksThatAreNotMostOfTheVotersCannotMoveTheEpochsTime(t *testing.T) {
	for _, c := range []struct{ size, fast, away int }{{5, 2, 2}, {5, 2, 1}, {5, 2, 0}, {7, 3, 3}, {9, 4, 4}} {
		for _, restarts := range []bool{false, true} {
			for _, proposes := range []int{0, c.fast} { // a fast depot, or a right one
				s := newSwarm(t, 1, c.size, simnet.LEO, 0)
				proposer := s.Members[proposes]
				s.compactAt(proposer)
				for _, d := range s.Members[:c.fast] {
					d.skew = time.Hour
				}
				for _, d := range s.Members[c.size-c.away:] {
					d.powerOff()
				}
				if restarts { // so that its count falls short
					proposer.powerOff()
					s.Run(20 * time.Minute)
					proposer.boot() // as the same writer, or its vote would not count
				}
				for range 3 { // nor may it creep there
					s.Run(10 * time.Minute)
					if off := s.compactAt(proposer); off.Abs() > 30*time.Second {
						t.Errorf("%+v, restarts %v, proposer %d: the epoch's time is off by %v", c, restarts, proposes, off)
					}
				}
			}
		}
	}
}

// After a power cut, right clocks are as far past the count as fast ones would be.
func TestOneSlowClockHoldsAnEpochBackOnlyByItsErrorAndWhileVotersAreAway(t *testing.T) {
	for _, c := range []struct {
		size, away int
		slow, lag  time.Duration
	}{{5, 0, time.Hour, 0}, {15, 0, time.Hour, 0}, {5, 1, time.Hour, 0}, {5, 2, time.Hour, time.Hour}, {5, 2, decade, 0}} {
		for seed := range uint64(4) {
			s := newSwarm(t, seed, c.size, simnet.LEO, 0)
			s.compactAt(s.Members[0])
			for _, d := range s.Members {
				d.powerOff()
			}
			s.Run(2 * time.Hour)
			s.Members[seed%2].skew = -c.slow
			for _, d := range s.Members[:c.size-c.away] {
				d.boot()
			}
			for range 3 {
				s.Run(10 * time.Minute)
				off := s.compactAt(s.Members[0])
				if (off+c.lag).Abs() > 30*time.Second || (off+s.lastDoubt()).Abs() > 30*time.Second {
					t.Errorf("%+v, seed %d: the epoch's time is off by %v, and its doubt is %v", c, seed, off, s.lastDoubt())
				}
			}
		}
	}
}

func TestAFastMinorityThatIsMostOfTheSampleCannotMoveTheEpochsTime(t *testing.T) {
	for _, c := range []struct{ size, fast int }{{11, 5}, {15, 5}, {15, 7}} {
		s := newSwarm(t, 1, c.size, simnet.LEO, 0)
		s.compactAt(s.Members[0])
		sampledFirst := slices.SortedFunc(slices.Values(s.Members), func(a, b *depot) int { return cmp.Compare(a.writer, b.writer) })
		for _, d := range sampledFirst[:c.fast] {
			d.skew = time.Hour
		}
		for range 3 {
			s.Run(10 * time.Minute)
			if off := s.compactAt(s.Members[0]); off.Abs() > 30*time.Second {
				t.Errorf("%+v: the epoch's time is off by %v", c, off)
			}
		}
	}
}
