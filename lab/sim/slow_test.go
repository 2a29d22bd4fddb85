package sim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

const logSlowFold = "the fold is slow; fetching the rest of its epoch too"

// slowDown leaves a depot three fifths of its time, and has its folds take minutes.
func (s *swarm) slowDown(d *depot) {
	d.foldTakes = s.between(time.Minute, 4*time.Minute)
	s.repeat(500*time.Millisecond, func() {
		d.Pause()
		s.world.After(s.between(0, 400*time.Millisecond), d.resume)
	})
}

// Most voters are slow. An epoch needs their votes, and may not wait for their folds.
func TestHistoriesWithSlowDepots(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		overtaken := 0
		r := play(4*seed+1, nil, func(s *swarm) {
			s.compactEvery = 0
			s.found(7)
			s.form()
			s.await("the swarm did not form", s.converged)
			s.mustCompact(s.depots[0]) // which seats the voters
			_, manifest := s.depots[0].replica.Store().Epoch()
			for _, d := range s.depots {
				if seat := epoch.Seat(manifest.Voters, d.Name); seat >= len(manifest.Voters)/2 {
					s.slowDown(d)
				}
			}
			s.startClients()
			s.faults.ambushes = map[string]func(*depot){logSlowFold: func(*depot) { overtaken++ }}
			s.world.Run(5 * time.Second)
			began := s.now()
			if s.mustCompact(s.depots[0]); s.now()-began >= time.Minute {
				s.failf("the compaction took %v", s.now()-began)
			}
			s.world.Run(5 * time.Second)
			s.settle()
		})
		if r.Err != nil || overtaken == 0 {
			t.Errorf("seed %d: %d folds were overtaken: %v", seed, overtaken, r.Err)
		}
	}
}

// These are the usual faults, in swarms whose folds all take so long that they are shared out.
func TestHistoriesWithSlowFolds(t *testing.T) {
	playBookings(t, markSharedOut, func(s *swarm) {
		s.found(3 + s.rng.IntN(5))
		s.form()
		for _, d := range s.depots {
			d.foldTakes = s.between(8*time.Second, time.Minute)
		}
		s.startClients()
		s.startFaults()
		s.repeat(10*time.Second, func() { s.compact(pick(s, s.depots...)) })
		s.world.Run(30 * time.Second)
	})
}
