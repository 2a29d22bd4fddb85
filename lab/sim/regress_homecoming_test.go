package sim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// A newcomer must offer in the moment before it is first current, so several swarms are founded.
func TestANewcomerJoinsWithoutWaitingForAHomecoming(t *testing.T) {
	t.Parallel()
	for i := range uint64(20) {
		r := play(4*i+1, nil, func(s *swarm) {
			s.path, s.homecomings = simnet.LEO, homecoming.Options{LeastRows: 1, ShardRows: 30}
			s.found(5)
			s.startClients()
			s.faults.ambushes = map[string]func(*depot){"offering this depot's backlog for a homecoming": func(d *depot) {
				if !d.replica.Stats().Joined {
					s.failf("%s holds back its listing", d.Name)
				}
			}}
			s.world.Run(10 * time.Second)
		})
		if r.Err != nil {
			t.Fatalf("swarm %d: %v", i, r.Err)
		}
	}
}

// A backlog this short is streamed too, so the others hold the whole cut.
func TestWatchersHearOfTheConflictsThatAHomecomingDrops(t *testing.T) {
	script(t, func(s *swarm) {
		s.homecomings = homecoming.Options{LeastRows: 1}
		a, b, c := s.three()
		patch := func(d *depot, doc string) {
			d.mustSend(&request{edits: []api.Edit{{Op: api.Patch, Key: "plain/01", Doc: []byte(doc)}}})
		}
		patch(a, `{"b":"first"}`)
		s.mustCompact(a)
		s.await("the swarm did not converge", s.converged)
		s.partitionFor(15*time.Second, c)
		s.world.Run(10 * time.Second)
		patch(c, `{"a":"beaten"}`)
		s.world.Run(time.Second)
		patch(a, `{"a":"later"}`)
		parent := b.disk.epoch
		s.await("no value was dropped", func() bool {
			b.observe()
			b.watch()
			return s.marks[markDropped] > 0 && b.disk.epoch > parent && b.jobs.pending == 0
		})
	})
}
