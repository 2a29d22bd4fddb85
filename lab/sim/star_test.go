package sim

import (
	"fmt"
	"os"
	"testing"
	"time"
)

// These are the usual histories, where only one or two depots can be dialled.
func TestHistoriesInAStar(t *testing.T) {
	t.Parallel()
	expected := expectedFailures(t, "star")
	for seed := range max(*histories, usualHistories) / 2 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			inAStar := func(s *swarm) {
				s.hubs = pick(s, 1, 1, 2)
				s.history()
			}
			if err := expected[seed].judge(t, play(seed, nil, inAStar).Err); err != nil {
				if *story {
					play(seed, os.Stdout, inAStar)
				}
				t.Fatal(err)
			}
		})
	}
}

// star forms a swarm of voters in which only the first few can be dialled.
func (s *swarm) star(hubs, dialOnly int) {
	s.hubs = hubs
	s.found(hubs + dialOnly)
	s.form()
	s.await("the swarm did not converge", s.converged)
}

func TestTheOnlyHubIsRefilledByDepotsThatItCannotDial(t *testing.T) {
	script(t, func(s *swarm) {
		s.star(1, 5)
		hub := s.depots[0]
		s.harm.forgetting = true
		s.wipe(hub)
		if !hub.disk.empty {
			s.failf("the hub was not wiped")
		}
		for _, d := range s.others(hub) {
			d.mustSend(increment("n"))
		}
	})
}

func TestAHubDiesWhileDepotsRejoinThroughIt(t *testing.T) {
	script(t, func(s *swarm) {
		s.star(2, 7)
		doomed, survivor, away := s.depots[0], s.depots[1], s.depots[6:]
		var mends []func()
		for _, d := range away {
			mends = append(mends, s.partitionFor(forGood, d))
			d.mustSend(increment("n"))
		}
		for range 2 {
			survivor.mustSend(increment("n"))
			s.mustCompact(survivor)
		}
		// The others' only way back is through the hub that will die.
		mends = append(mends, s.cutFor(forGood, away, []*depot{survivor}))
		for _, mend := range mends[:len(away)] {
			mend()
		}
		// A fetch may begin and end between two ticks, so the hub cannot wait for one.
		before, died := away[0].disk.epoch, false
		strike := func() {
			died = away[0].disk.epoch == before
			s.destroy(doomed)
		}
		s.faults.ambushes = map[string]func(*depot){logFetching: func(d *depot) {
			if d == away[0] {
				delete(s.faults.ambushes, logFetching)
				s.after(0, strike)
			}
		}}
		if !s.world.RunUntil(func() bool { return died }, time.Minute) {
			s.failf("the hub did not die during a fetch:%s", s.describe())
		}
	})
}

func TestAShortTimerWaitsForADepotBehindTheSameHub(t *testing.T) {
	script(t, func(s *swarm) {
		s.compactEvery = 3 * time.Second
		s.star(1, 2)
		slow := s.depots[2]
		slow.disk.beginTrouble()
		slow.disk.SetCapacity(1) // so it can reach no new epoch
		s.world.Run(15 * time.Second)
		before := s.model.newest().Number
		s.world.Run(time.Minute)
		if made := s.model.newest().Number - before; made == 0 || made > 2 {
			s.failf("%d epochs were made in a minute", made)
		}
	})
}
