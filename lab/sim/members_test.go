package sim

import (
	"context"
	"fmt"
	"time"

	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// The audit at the end of the script finds each write that the depot took before it knew.
func TestARemovedDepotsWritesComeInUnderANewName(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, gone := s.three()
		mend := s.partitionFor(forGood, gone)
		gone.mustSend(increment("n"))
		removed := false
		a.replica.RemoveMember(gone.Name, func(err error) {
			if removed = true; err != nil {
				s.failf("remove %s: %v", gone.Name, err)
			}
		})
		s.await("the removal has no answer", func() bool { return removed })
		s.mustCompact(a)
		a.mustSend(increment("n"))
		gone.mustSend(increment("n"))
		s.mustCompact(a)

		mend()
		s.world.Run(30 * time.Second)
		for range 2 {
			if _, err := gone.replica.Front().Write(context.Background(), increment("n").edits, ""); api.CodeOf(err) != api.CodeRemoved {
				s.failf("%s has been told of its removal, and answers a write with %v", gone.Name, err)
			}
			s.partitionFor(time.Minute, gone)
			gone.restart(true)
		}
		s.destroy(gone)
		s.addDepot(s.freshName(), gone.disk).start()
	})
}

// five forms a swarm of five voters.
func (s *swarm) five() {
	s.found(5)
	for _, d := range s.depots[3:] {
		d.noVote = false
		d.restart(false)
	}
	s.form()
	s.mustCompact(s.depots[0]) // so that all five are voters
	s.await("the swarm did not converge", s.converged)
}

func TestAnEmptyDiskAmongLaggards(t *testing.T) {
	script(t, func(s *swarm) {
		s.five()
		wiped := s.depots[0]
		wiped.mustSend(increment("n"))
		s.wipeBesideLaggards(wiped)
		for range 100 {
			s.world.Run(100 * time.Millisecond)
			wiped.serve(wiped.get)
		}
		if s.marks[markWipedBesideLaggards] != 1 {
			s.failf("the fault did not strike")
		}
	})
}

// Two sound voters of five cannot tell the others what they lack. So those must wait, and ask for the operator.
func TestAnOldCopyAndAnEmptyDiskBesideADestroyedVoter(t *testing.T) {
	script(t, func(s *swarm) {
		s.five()
		gone, old, wiped := s.depots[2], s.depots[3], s.depots[4]
		old.get() // or its copy would count as an empty disk
		stale := s.copyOf(old)
		old.mustSend(increment("n"))
		s.await("the swarm did not converge", s.converged)
		s.partitionFor(forGood, wiped)
		s.wipe(wiped)
		s.mustCompact(s.depots[0]) // which seats the wiped depot again
		s.world.Run(5 * time.Second)
		s.replaceDisk(old, stale, markRolledBack)
		s.destroy(gone)
		s.world.Run(30 * time.Second) // the old copy learns what it is before the empty disk can count on it
		s.heal()
		s.awaitConvergence()
		if s.marks[markWaived] != 1 {
			s.failf("%d disks needed a waiver", s.marks[markWaived])
		}
	})
}

// Two sound voters of four are no majority, but once all four have testified there is nothing more to be learned.
func TestTwoOfFourVotersLoseTheirDisksAndNeedNoOperator(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		oldCopies       int
		acrossAnEpoch   bool
		othersRestarted bool
	}{{0, false, false}, {0, false, true}, {1, false, true}, {1, true, false}, {2, false, false}, {2, true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			script(t, func(s *swarm) {
				s.found(4)
				s.depots[3].noVote = false
				s.depots[3].restart(false)
				s.form()
				s.mustCompact(s.depots[0])
				s.await("the swarm did not converge", s.converged)
				lost, disks := s.depots[2:], []*disk{s.newDisk(), s.newDisk()}
				for i, d := range lost[:c.oldCopies] {
					d.get() // or its copy would count as an empty disk
					disks[i] = s.copyOf(d)
				}
				for _, d := range s.depots {
					d.mustSend(increment("n"))
				}
				if c.acrossAnEpoch {
					s.mustCompact(s.depots[0])
				}
				s.world.Run(2 * durableWithin)
				for i, d := range lost {
					s.replaceDisk(d, disks[i], markRolledBack)
				}
				if c.othersRestarted {
					s.depots[0].restart(true)
					s.depots[1].restart(true)
				}
				s.heal()
				s.awaitConvergence()
				s.mustCompact(s.depots[0])
				if voters := len(s.model.newest().Voters); voters != 4 || s.marks[markWaived]+s.marks[markVouched] > 0 {
					s.failf("there are %d voters, and the operator was needed: %v", voters, s.marks)
				}
			})
		})
	}
}
