package sim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"
)

func TestFleetHistories(t *testing.T) {
	t.Parallel()
	expected := expectedFailures(t, "fleet")
	for i := range max(*histories/50, 2) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			var trace io.Writer
			if *story {
				trace = os.Stdout
			}
			if err := expected[seed].judge(t, play(seed, trace, (*swarm).fleetHistory).Err); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// fleetHistory has nearly half of a large swarm away while the rest restart, as in an upgrade, and then
// has the usual faults strike while seats are suspended.
func (s *swarm) fleetHistory() {
	s.found(10 + s.rng.IntN(11))
	for _, d := range s.depots {
		if d.noVote {
			d.noVote = false
			d.restart(false)
		}
	}
	s.form()
	s.await("the swarm did not converge", s.converged)
	s.mustCompact(s.depots[0])
	s.await("the swarm did not converge", s.converged)
	s.startClients()

	size := len(s.depots)
	stay := size/2 + 1 + s.rng.IntN(size/6+1) // the hubs come first
	present, away := slices.Clone(s.depots[:stay]), slices.Clone(s.depots[stay:])
	back := s.partitionFor(forGood, away...)
	for _, d := range away {
		if s.oneIn(2) {
			d.stop(true, forGood)
		}
	}
	s.world.Run(settleWithin)
	s.restartInTurn(present, size/10)
	s.mustCompact(pick(s, present...))

	s.after(s.spell(), back)
	kinds := []func(*depot){s.isolate, s.split, s.split, s.cutOneWay, s.pause, s.crash, s.crashAll, s.rivalProposers, s.killProposer, s.hideCommit, s.wipe, s.restoreCopy, s.restoreCopy}
	s.harm.forgetting = true
	s.repeat(time.Second, func() { pick(s, kinds...)(pick(s, s.depots...)) })
	s.repeat(3*time.Second, func() { s.compact(pick(s, s.depots...)) })
	s.world.Run(s.between(10*time.Second, 30*time.Second))
	s.settle()
}

// restartInTurn waits for each batch as the runbook does, and must need no operator.
func (s *swarm) restartInTurn(depots []*depot, batchSize int) {
	for batch := range slices.Chunk(depots, batchSize) {
		for _, d := range batch {
			d.restart(s.oneIn(2))
		}
		s.await("voters that restarted in turn do not count again", func() bool {
			return !slices.ContainsFunc(batch, func(d *depot) bool {
				status := d.replica.Status(false)
				return status.Stale || status.Compaction.Uncounted
			})
		})
	}
}
