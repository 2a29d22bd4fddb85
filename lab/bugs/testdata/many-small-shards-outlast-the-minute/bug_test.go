package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The same return is played with one shard, which must pass, and with one for every few rows.
func TestBugManySmallShards(t *testing.T) {
	for _, shardRows := range []int{1_000_000, 5} {
		r := play(5, nil, func(s *swarm) {
			s.world = simnet.NewWorld(5, simnet.Config{TickEvery: 100 * time.Millisecond, JobTime: 300 * time.Millisecond})
			s.path, s.compactEvery, s.commonNotices = simnet.LEO, 0, 1
			s.homecomings = homecoming.Options{LeastRows: 100, ShardRows: shardRows}
			s.found(5)
			s.form()
			s.await("the swarm did not form", s.converged)
			away := s.depots[3:]
			healed := s.now() + time.Minute
			for _, d := range away {
				s.partitionFor(time.Minute, d)
			}
			s.world.Run(10 * time.Second)
			s.mustCompact(s.depots[0])
			for i := range 200 {
				away[i/100].mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: fmt.Sprint(contested, i), Doc: []byte(`{"a":"held"}`), IfAbsent: true}}})
				s.world.Run(100 * time.Millisecond)
			}
			s.world.Run(healed - s.now())
			s.await("promise 5: the swarm did not converge", s.converged)
			t.Logf("with %d rows a shard, it converged in %v", shardRows, s.now()-healed)
		})
		if r.Err != nil {
			t.Fatalf("with %d rows a shard: %v", shardRows, r.Err)
		}
	}
}
