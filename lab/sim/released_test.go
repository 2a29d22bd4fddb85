package sim

import (
	"testing"
	"time"
)

// These are the usual faults, with regions that book keys while they are cut off together.
func TestHistoriesWithReleasedClaims(t *testing.T) {
	t.Parallel()
	playBookings(t, markReleased, func(s *swarm) {
		s.homecomings.LeastRows = 1
		s.found(5 + s.rng.IntN(3))
		s.workload.contestedKeys = pick(s, 3, 5, 12)
		s.startClients()
		if !s.oneIn(3) {
			s.startFaults()
		}
		s.returnTogether(pick(s, s.depots...))
		s.repeat(100*time.Millisecond, func() { pick(s, s.depots...).bookAndRelease() })
		s.world.Run(16 * time.Second)
	})
}
