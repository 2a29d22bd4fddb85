package sim

import (
	"testing"
	"time"

	"tideline/internal/gate"
)

func TestALoneDepotDoesNotTireOfWaitingForABirth(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(5)
		s.form()
		s.await("the swarm did not converge", s.converged)
		a, b, c, d := s.depots[0], s.depots[1], s.depots[2], s.depots[3]
		s.partitionFor(forGood, a)
		s.partitionFor(forGood, b)
		s.partitionFor(forGood, c, d)
		a.mustSend(increment("n"))
		b.feedFrom(a)
		b.mustSend(increment("n"))
		c.feedFrom(b)
		s.world.Run(2 * time.Second)
		s.partitionFor(forGood, d)
		s.world.Run(3*gate.Patience + time.Second)
		if d.replica.Stats().Relay.SpansIn == 0 || d.replica.Store().Clock().Includes(c.replica.Store().Clock()) {
			s.failf("the edit shows without its document's birth")
		}
	})
}

func TestTheWaitForALostChangeLeavesTimeForASlowRejoin(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.three()
		s.world.Run(time.Second)
		s.partitionFor(forGood, a)
		a.mustSend(increment("n"))
		a.restart(false)
		a.mustSend(increment("n"))
		// A rejoin may take this long before it brings what its neighbours must wait on.
		const rejoin = 35 * time.Second
		b.feedFrom(a)
		s.destroy(a)
		s.awaitFor(settleWithin-rejoin, "promise 5: the swarm did not converge", s.converged)
	})
}
