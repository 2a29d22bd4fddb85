package sim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// A newcomer must offer in the moment before it is first current, so several swarms are founded.
func TestANewcomerJoinsWithoutWaitingForAHomecoming(t *testing.T) {
	t.Parallel()
	for i := range uint64(20) {
		r := play(4*i+1, nil, func(s *swarm) {
			s.path, s.homecomings = simnet.GEO, homecoming.Options{On: true, LeastRows: 1, ShardRows: 30}
			s.found(5)
			s.startClients()
			s.faults.ambushes = map[string]func(*depot){"offering this depot's backlog for a homecoming": func(d *depot) {
				s.after(15*time.Second, func() {
					if !d.replica.Stats().Joined {
						s.failf("%s has held back its listing for 15 s", d.Name)
					}
				})
			}}
			s.world.Run(30 * time.Second)
		})
		if r.Err != nil {
			t.Fatalf("swarm %d: %v", i, r.Err)
		}
	}
}
