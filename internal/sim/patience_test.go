package sim

import (
	"fmt"
	"testing"
	"time"

	"tideline/api"
	"tideline/internal/clock"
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

func TestADepotDoesNotTireOfWaitingForABirthThatIsOnItsWay(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(4)
		s.form()
		s.await("the swarm did not converge", s.converged)
		a, b, c, d := s.depots[0], s.depots[1], s.depots[2], s.depots[3]
		s.world.Run(time.Second)
		s.partitionFor(forGood, b)
		// The birth is behind a backlog that takes a's uplink twice the gate's patience.
		const bytesPerSec = 20 << 10
		a.Path.UplinkBytesPerSec = bytesPerSec
		for range 2 * gate.Patience / time.Second {
			noise := make([]byte, bytesPerSec)
			for i := range noise {
				noise[i] = byte(s.rng.Uint32())
			}
			a.mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: fmt.Sprintf("%sbulk/%x", plain, noise[:4]), Doc: fmt.Appendf(nil, `{"n":"%x"}`, noise)}}})
		}
		a.mustSend(increment("n"))
		birth := clock.Dot{Writer: a.writer, Seq: a.replica.Store().Clock()[a.writer]}
		b.feedFrom(a)
		b.mustSend(increment("n"))
		c.feedFrom(b)
		began := s.now()
		s.awaitFor(10*gate.Patience, "the birth never came", func() bool {
			held := d.replica.Store().Clock()
			if !held.Covers(birth) && held[b.writer] == b.replica.Store().Clock()[b.writer] {
				s.failf("the edit shows without its document's birth")
			}
			return held.Covers(birth)
		})
		if s.now()-began < gate.Patience {
			s.failf("the birth was not slow")
		}
	})
}
