package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// loaded returns a swarm in which the node that relays most spends that share of its one core on live changes.
func loaded(t *testing.T, share float64) (s *swarm, slow *node) {
	t.Helper()
	s = newSwarm(t, 1, 12, simnet.Path{Delay: 45 * time.Millisecond, UplinkBytesPerSec: 2 << 20}, sizes{})
	s.rings(3, s.nodes)
	s.load(s.nodes[:11], 20)
	s.Run(5 * time.Second)
	slow = slices.MaxFunc(s.nodes[:11], func(a, b *node) int { return a.relayed() - b.relayed() })
	before := slow.in.batches
	s.Run(5 * time.Second)
	slow.cfg.HeedsStrain = true
	slow.cfg.OneCore, slow.cfg.BatchTakes = true, time.Duration(share*float64(5*time.Second)/float64(slow.in.batches-before))
	s.Run(15 * time.Second)
	return s, slow
}

// relayed counts the subscriptions that a node serves with other writers' changes.
func (n *node) relayed() (count int) {
	for _, w := range n.writers {
		for _, s := range w.subscriptions {
			if !w.isOwn && s.state == sending {
				count++
			}
		}
	}
	return count
}

func TestOnlyAStrainedNodeWithOneCorePutsOffLiveChangesForItsRuns(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		share                   float64
		heeds, oneCore, putsOff bool
	}{{0.9, true, true, true}, {0.55, true, true, true}, {0.3, true, true, false}, {0.9, true, false, false}, {0.9, false, true, false}} {
		s, slow := loaded(t, c.share)
		slow.cfg.HeedsStrain, slow.cfg.OneCore, slow.jobTime = c.heeds, c.oneCore, 7*time.Second
		returned := s.nodes[11]
		s.seed([]*node{returned}, 200_000, false)
		s.AwaitThat("the run has come", 5*time.Second, func() bool { return slow.in.unpacker.running })
		s.Run(runsStarveAfter + time.Second)
		before := slow.Stats()
		s.Run(3 * time.Second)
		if took := slow.Stats().SpansIn - before.SpansIn; (took == 0) != c.putsOff {
			t.Errorf("%+v: it took %d live changes meanwhile", c, took)
		}
		s.AwaitThat("the run is applied", 2*time.Second, func() bool { return slow.clock[returned.writer] > 0 })
		slow.cfg.BatchTakes = 0
		if s.await(s.nodes, 2*time.Second); c.putsOff && slow.Stats().Stalls > before.Stalls {
			t.Errorf("%+v: it left %d sources", c, slow.Stats().Stalls-before.Stalls)
		}
	}
}

func TestNobodyWaitsForANodeThatPutsOffLiveChanges(t *testing.T) {
	t.Parallel()
	s, slow := loaded(t, 0.1)
	if slow.relayed() == 0 {
		t.Fatal("it passes nothing on")
	}
	slow.cfg.PutsOffEagerly, slow.cfg.AwaitsProcessor = true, func() bool { return true }
	s.Run(500 * time.Millisecond)
	if relayed := slow.relayed(); relayed > 0 {
		t.Errorf("%d subscriptions still wait for it", relayed)
	}
	s.watchLag(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == slow }))
	s.Run(longestPutOff + 10*time.Second)
	if lag := s.lag(1); lag > 3*time.Second {
		t.Errorf("the others lagged by %v", lag)
	}
	if age := slow.inboxAge(); age < longestPutOff-time.Second || age > longestPutOff+time.Second {
		t.Errorf("its oldest batch has waited for %v", age)
	}
	if slices.ContainsFunc(s.nodes, func(n *node) bool { return n.Stats().Scans > 0 }) {
		t.Error("some node has had to scan")
	}
}

func TestAStrainedNodeIsLeftToPassOnOnlyItsOwnChanges(t *testing.T) {
	t.Parallel()
	_, ordinary := loaded(t, 0.4)
	s, strained := loaded(t, 0.4)
	for range 30 * time.Second / (20 * time.Millisecond) { // it keeps up, so nobody leaves it for being late
		strained.strain.load = fullLoad
		s.Run(20 * time.Millisecond)
	}
	if strained.relayed() > 0 || ordinary.relayed() == 0 {
		t.Errorf("it serves %d subscriptions, and would otherwise serve %d", strained.relayed(), ordinary.relayed())
	}
}
