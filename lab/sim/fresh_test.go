package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// seatAThird has two voters agree to seat a newcomer. Before any depot has adopted that epoch, the second voter
// takes a write, meets the others again, and stops. So they began to catch up while every majority had that write.
// An earlier write, also beyond the cut, is on both voters' disks.
func (s *swarm) seatAThird() (a, c *depot, onTwo, onOne clock.Dot) {
	s.found(2)
	s.form()
	s.await("the swarm did not converge", s.converged)
	a, b, c := s.depots[0], s.depots[1], s.addDepot(s.freshName(), s.newDisk())
	before := s.model.newest()
	c.start()
	s.await("the newcomer did not join", func() bool { return c.replica.Stats().Joined })
	s.world.Run(2 * time.Second) // for the roster to spread
	for _, d := range s.depots {
		d.disk.beginTrouble()
		d.disk.barred = "snapshots/adopted"
	}
	s.compact(b)
	s.await("no epoch is committed", func() bool { return s.decisions[before.Number+1].Number > 0 })
	s.world.Run(2 * time.Second) // for all to hear of it
	write := func() clock.Dot {
		b.mustSend(increment("n"))
		return clock.Dot{Writer: b.writer, Seq: b.disk.acked[b.writer]}
	}
	onTwo = write()
	a.feedFrom(b)
	a.mustSend(increment("n")) // which syncs its log
	a.disk.FailFrom(1)         // so that neither can store the next write
	c.disk.FailFrom(1)
	onOne = write()

	isOffline := func(d *depot) bool { return d.state == api.StateOffline }
	mend := s.partitionFor(forGood, b)
	s.await("one voter of two keeps a majority", func() bool { return isOffline(a) && isOffline(b) && isOffline(c) })
	mend()
	s.await("the depots do not meet again", func() bool { return !slices.ContainsFunc(s.depots, isOffline) })
	b.stop(false, forGood)
	for _, d := range s.depots {
		d.disk.endTrouble(s.now())
	}
	if s.model.newest() != before || len(before.Voters) != 2 || !a.owed.clock.Covers(onOne) {
		s.failf("the fault did not strike")
	}
	return a, c, onTwo, onOne
}

// The voter that stopped may be gone for good, and the other two are a majority now. So promise 5 wants them fresh.
func TestANewMajorityIsFreshWithoutWhatOnlyTheVoterThatItLacksHas(t *testing.T) {
	script(t, func(s *swarm) {
		a, c, _, write := s.seatAThird()
		s.await("a majority of the new voters stays stale", func() bool { return s.areLevel([]*depot{a, c}, s.model.newest().Number) })
		a.get()
		if len(s.model.newest().Voters) != 3 || a.clock.Covers(write) || !a.owed.clock.Covers(write) {
			s.failf("the fault did not strike")
		}
	})
}

func TestNewSeatsExcuseNothingOnTheOldEpochOrThatTheNewMajorityHolds(t *testing.T) {
	script(t, func(s *swarm) {
		_, c, onTwo, onOne := s.seatAThird()
		old := s.model.newest().Number
		s.await("the epoch is not adopted", func() bool { return s.model.newest().Number > old })
		if s.model.newest().Cut.Covers(onTwo) {
			s.failf("the fault did not strike")
		}
		if before, after := c.owedOn(old).clock, c.owedOn(old+1).clock; !before.Covers(onOne) || !after.Covers(onTwo) || after.Covers(onOne) {
			s.failf("it owes %v on the old epoch, and %v on the new", before.Dots(), after.Dots())
		}
	})
}
