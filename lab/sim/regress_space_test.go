package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// The disk is not marked as troubled, so the usual checks fail at any refused write.
func TestARejoinThatDoesNotFitWaitsAndLeavesRoomForClients(t *testing.T) {
	script(t, func(s *swarm) {
		const docs, docBytes = 200, 10 << 10
		a, _, c := s.three()
		a.writeNoise(docBytes, docs)
		s.mustCompact(a)
		s.await("the swarm did not converge", s.converged)
		s.world.Run(time.Minute) // for the old history to be deleted
		mend := s.partitionFor(forGood, c)
		a.writeNoise(docBytes, docs)
		s.mustCompact(a)
		c.disk.SetCapacity(c.disk.Used() + docs*docBytes/2)
		left, before := c.disk.epoch, c.Received[host.TopicRejoin]
		mend()
		for i := range 80 {
			c.mustSend(increment(fmt.Sprint(i)))
			s.world.Run(time.Second / 2)
		}
		if status := c.replica.Status(false); c.disk.epoch != left || len(status.Alarms) == 0 {
			s.failf("the rejoin should wait with an alarm: %+v", status)
		}
		c.disk.SetCapacity(0)
		s.await("c stayed behind", func() bool { return c.disk.epoch > left })
		// The noise is written in hexadecimal, which compresses at worst not at all.
		if got := c.Received[host.TopicRejoin] - before; got > 2*docs*docBytes {
			s.failf("c fetched %d bytes, for a change of %d", got, docs*docBytes)
		}
	})
}
