package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// The values' own files are sound, but nothing names them any more, so no depot would ever copy them.
func TestValuesWhoseNameIsDamagedAreNotTakenForKept(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, _ := s.settled()
		mend := s.partitionFor(forGood, a)
		lists, list := a.replica.Aside(), aside.List{Reason: madeUp, Owner: a.Name}
		v := &keptValue{Value: segment.Value{Key: "k", Field: "/f", Value: "1", Keep: time.Hour}}
		add := func() {
			if err := lists.Add(list, []segment.Value{v.Value}); err != nil {
				s.failf("add: %v", err)
			}
		}
		add()
		if err := a.replica.Store().Checkpoint(context.Background()); err != nil { // so that its name leaves the log
			s.failf("checkpoint: %v", err)
		}
		for _, name := range slices.Concat(a.disk.filesIn("ledger"), a.disk.filesIn("overlay/0")) {
			if !inLog(name) {
				s.damageFile(a, name, unreadable)
			}
		}
		if a.replica.Store().Repairs.Verify(context.Background()) == nil {
			s.failf("nothing was damaged")
		}
		mend()
		s.await("the swarm did not converge", s.converged)
		s.await("the value is not kept", func() bool {
			if lists.Lost(list) {
				add()
			}
			return lists.Kept(list)
		})
		if copies := s.liveCopies(v); copies < 3 {
			s.failf("the value counts as kept, and is on %d disks", copies)
		}
	})
}

// The founder lists a value before any other depot has joined. Others join, and damage takes both files before they have a copy.
func TestValuesThatNoDiskHasAreNotKept(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(3)
		a := s.depots[0]
		mend := s.partitionFor(forGood, a)
		lists, list := a.replica.Aside(), aside.List{Reason: madeUp, Owner: a.Name}
		if err := lists.Add(list, []segment.Value{{Key: "k", Field: "/f", Value: "1", Keep: time.Hour}}); err != nil {
			s.failf("add: %v", err)
		}
		s.world.Run(10 * time.Second)
		mend()
		s.world.RunUntil(func() bool { return len(a.replica.Members()) > 1 }, time.Minute)
		s.partitionFor(forGood, a)
		if lists.Kept(list) {
			s.failf("the value was copied too soon")
		}
		for _, name := range a.disk.filesIn("aside/") {
			a.disk.Lose(name)
		}
		lost := false // which is said only once
		answered := s.world.RunUntil(func() bool {
			lost = lost || lists.Lost(list)
			return lost || lists.Kept(list)
		}, 15*time.Minute)
		if !answered {
			s.failf("the value is neither kept nor lost")
		} else if !lost {
			s.failf("the value counts as kept, and no disk has it")
		}
	})
}
