package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// TestThreeEpochsWithFlappingLinks heals a swarm whose parts are on three epochs,
// and does it badly: for a minute links come and go, while compactions go on.
func TestThreeEpochsWithFlappingLinks(t *testing.T) {
	const flapFor, compactEvery = time.Minute, 15 * time.Second
	s := newSwarm(t, readOptions(t))
	s.join()
	for hour, part := range [][]*depot{s.away[:len(s.away)/2], s.away[len(s.away)/2:]} {
		connected := slices.Concat(s.stayers, s.away[(hour+1)*len(s.away)/2:])
		s.world.Split(part, connected)
		s.world.Run(settleFor)
		s.playUntil(float64(hour + 1))
		s.awaitInStep("the hour's writes to spread", connected)
		s.compact(connected)
	}
	s.shapeAndLoad()

	// A tenth of those who stayed flap too, so their lag does not count.
	flapping := slices.Concat(s.away, s.stayers[len(s.stayers)*9/10:])
	s.stayers, s.probes = s.stayers[:len(s.stayers)*9/10], nil
	rng, end, compactions := s.world.Rand(), s.world.Elapsed()+flapFor, 0
	s.every(compactEvery, func() {
		if s.world.Elapsed() < end {
			s.stayers[rng.IntN(len(s.stayers))].replica.Compact(func(_ epoch.ID, err error) {
				if err == nil {
					compactions++
				}
			})
		}
	})
	for s.world.Elapsed() < end {
		s.world.Heal()
		rng.Shuffle(len(flapping), func(i, j int) { flapping[i], flapping[j] = flapping[j], flapping[i] })
		s.world.CutOff(flapping[:len(flapping)/3]...)
		s.world.Run(time.Second + time.Duration(rng.Int64N(int64(7*time.Second))))
	}
	epochs := map[uint64]int{}
	for _, d := range s.depots {
		epochs[d.epoch()]++
	}
	s.logf("%d compactions came through; depots on each epoch: %v", compactions, epochs)
	s.reportLag("while links flapped")

	s.world.Heal()
	owed := heldBy(s.depots)
	s.await("all to have every write, and the newest epoch", s.depots, func(d *depot) bool {
		return d.epoch() >= s.stayers[0].epoch() && d.holds(owed)
	})
	s.finish()
}

// TestARolloutAndThenATenthIsLost measures two things that a swarm should hardly notice.
func TestARolloutAndThenATenthIsLost(t *testing.T) {
	const watchFor = 20 * time.Second
	s := newSwarm(t, readOptions(t))
	s.join()
	s.playUntil(1)
	s.awaitInStep("the hour's writes to spread", s.depots)
	lost := s.depots[len(s.depots)*9/10:]
	s.stayers = s.depots[:len(s.depots)*9/10]
	s.shapeAndLoad()

	report := s.meter("through a rollout, a depot", s.depots)
	s.compact(s.depots)
	s.world.Run(warmUp / 2)
	report()
	s.reportLag("through a rollout")

	s.world.CutOff(lost...)
	s.world.Run(watchFor)
	s.reportLag("as a tenth go silent")
	s.world.Heal()
	s.finish()
}
