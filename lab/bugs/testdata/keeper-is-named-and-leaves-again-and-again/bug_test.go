package sim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

func TestBugAKeeperThatReplacesAFailingOneStays(t *testing.T) {
	script(t, func(s *swarm) {
		s.aside.keepers = new(0) // the default
		s.found(8)
		s.form()
		s.await("the swarm did not converge", s.converged)
		a := s.depots[0]
		lists, list := a.replica.Aside(), aside.List{Reason: madeUp, Owner: a.Name}
		add := func(key string) {
			if err := lists.Add(list, []segment.Value{{Key: key, Field: "/f", Value: "1", Keep: time.Hour}}); err != nil {
				s.failf("add: %v", err)
			}
		}
		add("first")
		s.await("the value is not kept", func() bool { return lists.Kept(list) })
		failing := s.named(lists.Holders(list)[1])
		failing.disk.beginTrouble()
		failing.disk.SetCapacity(1)
		add("second")
		s.world.Run(2 * time.Minute)
		before := a.replica.Store().Clock()[a.writer]
		s.world.Run(time.Minute)
		if made := a.replica.Store().Clock()[a.writer] - before; made > 2 {
			s.failf("with no client, the list's owner made %d changes in a minute. The list is held by %v, and kept: %t", made, lists.Holders(list), lists.Kept(list))
		}
	})
}
