package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const laggingNodes, laggingRate = 12, 20

// newBusySwarm returns one under load. Its tails, and a long gap, last as long as at the target's rate.
func newBusySwarm(t *testing.T) *swarm {
	t.Helper()
	s := newSwarm(t, 1, laggingNodes, simnet.Path{Delay: 45 * time.Millisecond}, sizes{
		TailBytes: defaultTailBytes * laggingNodes * laggingRate / 30_000, SmallGap: defaultSmallGap * laggingRate / 50,
	})
	s.rings(2, s.nodes)
	s.load(s.nodes, laggingRate)
	s.Run(5 * time.Second)
	return s
}

// lagEverywhere returns one in which no node has taken a change for some time. Its jobs are as slow as they were among 600 nodes whose cores were full.
func lagEverywhere(t *testing.T, held time.Duration) *swarm {
	t.Helper()
	s := newBusySwarm(t)
	for _, n := range s.nodes {
		n.refuse, n.scanTime, n.jobTime, n.busy = errors.New("it has no time"), 15*time.Second, 20*time.Second, true
	}
	s.Run(held)
	for _, n := range s.nodes {
		n.refuse, n.busy = nil, false
	}
	return s
}

func runsInOf(s Stats) uint64 { return s.RunsIn }

func TestASwarmThatLagsByAMinuteCatchesUpWithNoScan(t *testing.T) {
	t.Parallel()
	s := lagEverywhere(t, time.Minute)
	s.Run(30 * time.Second)
	s.await(s.nodes, 2*time.Second)
	if scans, runs := s.sum(scans), s.sum(runsInOf); scans > 0 || runs > 0 {
		t.Errorf("it took %d scans and %d runs", scans, runs)
	}
}

// Each run leaves a gap as long as it took to make and take in. If that needs a run too, there is no end to them.
func TestASwarmThatLagsBeyondItsTailsNeedsAboutOneRunForEachGap(t *testing.T) {
	t.Parallel()
	const gaps = laggingNodes * (laggingNodes - 1)
	s := lagEverywhere(t, 2*time.Minute)
	s.Run(90 * time.Second)
	s.await(s.nodes, 2*time.Second)
	if runs := s.sum(runsInOf); runs > gaps*9/8 {
		t.Errorf("it took %d runs and %d scans for %d gaps", runs, s.sum(scans), gaps)
	}
}

func TestANodeThatHasFetchedTheEpochGetsRunsThoughTheTailsHaveItsGaps(t *testing.T) {
	t.Parallel()
	s := newBusySwarm(t)
	back, stayed := s.nodes[0], s.nodes[1:]
	back.refuse = errors.New("it is away")
	s.Run(5 * time.Second)
	cut := stayed[0].clock.Clone()
	s.Run(5 * time.Second)
	for _, n := range stayed {
		n.swap(2, cut)
	}
	s.Run(45 * time.Second)
	back.refuse = nil
	back.swap(2, cut)
	s.await(s.nodes, 20*time.Second)
	if runs := back.Stats().RunsIn; runs != uint64(len(stayed)) {
		t.Errorf("it took %d runs for %d gaps", runs, len(stayed))
	}
}

// A simulated node takes as long over a large batch as over a small one. So the first keeps up once its gaps have come in large ones.
func TestANodeThatCannotKeepUpLeavesItsLagInItsNeighboursTails(t *testing.T) {
	t.Parallel()
	const seconds, longGapSeconds = 180, longGap * defaultSmallGap / 50
	for batchTakes, mostRuns := range map[time.Duration]uint64{100 * time.Millisecond: 0, time.Second: (laggingNodes - 1) * seconds / longGapSeconds} {
		s := newBusySwarm(t)
		slow := s.nodes[0]
		slow.cfg.BatchTakes = batchTakes
		mostBytes, mostLag := 0, clock.Seq(0)
		for range seconds {
			s.Run(time.Second)
			for w, last := range s.all() {
				mostLag = max(mostLag, last-slow.clock[w])
			}
			mostBytes = max(mostBytes, slow.in.inbox.bytes)
		}
		if stats := slow.Stats(); stats.Drains == 0 || mostBytes > 2*slow.cfg.TailBytes/inboxesPerTail || mostLag/laggingRate > longGapSeconds+clock.Seq(askEvery/time.Second)+5 {
			t.Errorf("at %v a batch, it drained its inbox %d times, had %d bytes in it, and lagged by %d s", batchTakes, stats.Drains, mostBytes, mostLag/laggingRate)
		}
		if runs := s.sum(runsInOf); runs > mostRuns {
			t.Errorf("at %v a batch, the swarm took %d runs", batchTakes, runs)
		}
	}
}
