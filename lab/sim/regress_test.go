package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Each test here tells the story of a bug that a history found. A seed would not
// do: it names another history as soon as any code draws one more number.

func TestAListenerKeepsADestroyedDepotsWritesThroughAPowerCut(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.three()
		s.world.Run(5 * time.Second)
		s.partitionFor(forGood, a, b)
		a.mustSend(increment("heirloom"))
		s.world.Run(2*durableWithin + time.Second)
		s.destroy(a)
		b.stop(true, 0)
	})
}

func TestAFastTimerWaitsForASlowJoiner(t *testing.T) {
	script(t, func(s *swarm) {
		s.path, s.compactEvery = simnet.GEO, 2*time.Second
		s.three()
	})
}

func TestARequestWaitsForVotersThatAreFetching(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		// Only a is to hold the next epoch at first, so make it the only voter.
		for _, d := range []*depot{b, c} {
			d.noVote = true
			d.restart(false)
		}
		s.mustCompact(a)
		for _, d := range []*depot{b, c} {
			d.noVote = false
			d.restart(false)
		}
		s.await("the swarm did not converge", s.converged)
		s.world.Run(2 * time.Second)
		mend := s.partitionFor(forGood, a)
		for range 40 {
			a.edit()
		}
		s.mustCompact(a)
		b.Path.DownlinkBytesPerSec, c.Path.DownlinkBytesPerSec = 300, 300
		mend()
		s.world.Run(time.Second)
		s.mustCompact(a)
	})
}

func TestADepotWithNoSnapshotIsNotCurrent(t *testing.T) {
	script(t, func(s *swarm) {
		_, b, _ := s.three()
		s.flipIn(b, "snapshots/2-")
		b.Path.DownlinkBytesPerSec = 2000
		b.restart(true)
		s.await("b never became current", func() bool { return !b.replica.Status(false).Stale })
		if _, answered := b.scan(); !answered {
			s.failf("b is current, and refuses reads")
		}
	})
}

func TestWatchersHearOfAClaimThatASkippedEpochSettled(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		claim := func(d *depot) {
			d.mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: contested + "berth", Doc: []byte(`{"a":` + s.token() + `}`), IfAbsent: true}}})
			s.world.Run(time.Second)
		}
		// The earlier claim is c's, and c comes to hold both. But an epoch holds a's alone.
		mend := s.partitionFor(forGood, c)
		claim(c)
		claim(a)
		c.feedFrom(a)
		s.mustCompact(a)
		s.world.Run(time.Second)
		c.serve(c.watch)
		a.feedFrom(c)
		s.world.Run(time.Second)
		s.mustCompact(b)
		mend()
	})
}

func TestAWriteWhoseFsyncFailedIsNotReadBackFromTheCache(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, _ := s.three()
		r := increment("doubtful")
		r.key, r.disk = "once", a.disk
		s.troubleFor(a.disk, forGood)
		a.disk.FailAt(2) // the write reaches the cache, and its fsync fails
		a.send(r)
		a.disk.SetCapacity(1) // so that the restart cannot write it out again
		a.restart(false)
		a.send(r)
		a.restart(true)
	})
}

func TestADepotThatLosesItsLastNeighbourHasNotCaughtUp(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		c.stop(true, forGood)
		a.mustSend(increment("missed"))
		s.world.Run(3 * durableWithin)
		c.start()
		c.Path.Delay = 300 * time.Millisecond
		s.world.RunUntil(func() bool { return c.replica.Status(false).State != api.StateOffline }, time.Minute)
		a.stop(false, forGood)
		b.stop(false, forGood)
		for range 20 {
			s.world.Run(100 * time.Millisecond)
			c.serve(c.get)
		}
	})
}

func TestARestoredFounderDoesNotForkTheSwarm(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(3)
		founder := s.depots[0]
		s.await("the swarm did not form", s.converged)
		s.world.Run(2 * time.Second)
		old := s.diskOf(founder.disk.Clone())
		s.mustCompact(founder)
		s.await("the swarm did not converge", s.converged)

		founder.stop(true, forGood)
		founder.disk = old
		s.forget(founder)
		s.lowerWhatIsOwed()
		mend := s.partitionFor(forGood, founder)
		founder.start()
		s.compact(founder)
		s.world.Run(20 * time.Second)
		founder.Path.DownlinkBytesPerSec = 500
		mend()
		s.await("the founder never met the swarm", func() bool { return len(founder.replica.Status(false).Neighbours) == 2 })
		s.compact(founder)
		s.world.Run(10 * time.Second)
	})
}

func TestARottenCandidateDoesNotBlockCompactionForEver(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		// The others promise, and then hear no more, so that only a accepts. Nor do
		// they keep the write that a's cut ends with.
		mend, mendClocks := s.cutFor(forGood, []*depot{b, c}, []*depot{a}), s.slowClocks()
		s.compact(a)
		s.world.Run(time.Second)
		s.cutFor(forGood, []*depot{a, b}, []*depot{c})
		a.mustSend(increment("n"))
		mend()
		s.acceptOnAWordThatIsForgotten(a, b)
		mendClocks()
		s.flipIn(a, "snapshots/3-")
		// From a's tables they will get both writes as one run, and cannot fold between.
		a.mustSend(increment("n"))
		a.restart(true)
	})
}

func TestJoinersDoNotMakeDoWithEachOther(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(3)
		founder, b := s.depots[0], s.depots[1]
		s.troubleFor(founder.disk, forGood)
		founder.disk.SetCapacity(1) // so that it cannot put its address on the roster
		s.world.Run(10 * time.Second)
		if b.get(); b.disk.served {
			s.failf("b has joined, and could not find the founder again")
		}
	})
}

func TestWatchersHearOfAClaimThatLostToOneSinceReplaced(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		patch := func(d *depot, ifMatch api.Condition) {
			d.mustSend(&request{edits: []api.Edit{{Op: api.Patch, Key: contested + "berth", Doc: []byte(`{"a":` + s.token() + `}`), IfMatch: ifMatch}}})
			s.world.Run(time.Second)
		}
		patch(a, "")
		mendC := s.partitionFor(forGood, c)
		patch(a, "*")
		patch(c, "*")
		// At b the first claim is replaced, so the second stands. The epoch knows nothing of that.
		mendB := s.partitionFor(forGood, b)
		patch(b, "")
		b.feedFrom(c)
		mendC()
		s.world.Run(10 * time.Second)
		s.mustCompact(a)
		b.serve(b.watch)
		mendB()
	})
}

func TestAFoldKeepsTheBirthThatGuardsAReplacement(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(6)
		s.form()
		s.await("the swarm did not converge", s.converged)
		a, b, c := s.depots[0], s.depots[1], s.depots[2]
		write := func(d *depot, e api.Edit) {
			e.Key = contested + "berth"
			d.mustSend(&request{edits: []api.Edit{e}})
			s.world.Run(time.Second)
		}
		create := api.Edit{Op: api.Put, Doc: []byte(`{"n":1}`)}
		// Out of the others' sight, a creates the key and deletes it. It is b's too.
		s.partitionFor(forGood, a)
		write(a, create)
		write(a, api.Edit{Op: api.Delete})
		write(b, create)
		// Then b replaces its document, naming a's delete, and deletes the replacement.
		s.partitionFor(forGood, b)
		b.feedFrom(a)
		write(b, api.Edit{Op: api.Put, Doc: []byte(`{"n":2}`), IfMatch: "*"})
		write(b, api.Edit{Op: api.Delete})
		c.feedFrom(b)
		// The next epoch has all of that, but not a's delete.
		s.compact(c)
		s.world.Run(longWait)
	})
}

func TestAWaitingChangeIsPassedOn(t *testing.T) {
	script(t, func(s *swarm) {
		s.found(5)
		s.form()
		s.await("the swarm did not converge", s.converged)
		// The edits' birth is out of reach, and they must travel from c by way of d to e.
		a, b, c, e := s.depots[0], s.depots[1], s.depots[2], s.depots[4]
		s.partitionFor(forGood, a)
		s.partitionFor(forGood, b)
		s.cutFor(forGood, []*depot{c}, []*depot{e})
		mend := s.partitionFor(forGood, e)
		a.mustSend(increment("n"))
		b.feedFrom(a)
		for range 100 { // more than a small cache holds
			b.mustSend(increment("n"))
			c.feedFrom(b)
			s.world.Run(10 * time.Millisecond)
		}
		mend()
		s.awaitFor(longWait+20*time.Second, "the edits waited at each hop", func() bool {
			return e.replica.Store().Clock().Includes(c.replica.Store().Clock())
		})
	})
}

func TestANewcomerServesOnlyOnceItHoldsWhatWaitsAtItsNeighbour(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		s.world.Run(2 * time.Second)
		newcomer := s.addDepot(s.freshName(), s.newDisk())
		newcomer.waived = true // its one neighbour is no majority
		s.partitionFor(forGood, a)
		s.partitionFor(forGood, b)
		// Its one neighbour has an edit without the birth, so that edit has to wait.
		a.mustSend(increment("n"))
		b.feedFrom(a)
		b.mustSend(increment("n"))
		c.feedFrom(b)
		newcomer.start()
		s.await("the newcomer never served", func() bool {
			newcomer.serve(newcomer.get)
			return newcomer.disk.served
		})
		if !newcomer.clock.Includes(c.replica.Store().Clock()) {
			s.failf("the newcomer serves without all that its neighbour had")
		}
	})
}

func TestSlowBeatsDoNotPutOffStaleness(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.three()
		// Beats that take seconds teach c a long round trip, which outlasts the delay.
		for c.Path.Delay < 2*time.Second {
			c.Path.Delay += 100 * time.Millisecond
			a.Path, b.Path = c.Path, c.Path
			s.world.Run(time.Second)
		}
		s.world.Run(10 * time.Second)
		s.partitionFor(forGood, c)
		s.world.RunUntil(func() bool { return s.now()-c.heardAt > staleWithin }, time.Minute)
		c.serve(c.get)
	})
}

// Seed 9048875. Those that are left have all restarted at once, so they need vouching.
func TestAnEpochOutlivesTheOnlyDepotThatKnewOfIt(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			script(t, func(s *swarm) {
				s.found(voters)
				for _, d := range s.depots[3:] {
					d.noVote = false
					d.restart(false)
				}
				s.form()
				s.mustCompact(s.depots[0])
				s.await("the swarm did not converge", s.converged)
				next := s.model.newest().Number + 1
				var knower *depot
				s.ambush(logCommitted, 0, func(d *depot) {
					knower = d
					s.partitionFor(forGood, d)
					for _, other := range s.others(d) {
						other.stop(true, forGood)
					}
				})
				s.compact(s.depots[0])
				s.await("nobody adopted the epoch", func() bool {
					if knower != nil {
						knower.observe()
					}
					return s.model.newest().Number == next
				})
				s.destroy(knower)
			})
		})
	}
}
