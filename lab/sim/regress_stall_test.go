package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Two of five depots return. A stayer is cut off as the shards are joined, so the epoch needs a returner's vote.
// The returners get no live writes while they wait, and P22 allows those 10 s. The same return without that cut must pass.
func TestReturnersVoteOnceTheirHomecomingHasLostAStayer(t *testing.T) {
	for _, cut := range []bool{false, true} {
		var joined, committed time.Duration
		r := play(5, nil, func(s *swarm) {
			s.path, s.compactEvery = simnet.LEO, 0
			s.homecomings = homecoming.Options{LeastRows: 100, ShardRows: 1_000_000}
			s.partTwoOfFive()
			s.faults.ambushes = map[string]func(*depot){
				"joined a homecoming's shards": func(leader *depot) {
					joined = s.now()
					stayer := s.depots[0]
					if stayer == leader {
						stayer = s.depots[1]
					}
					if cut {
						s.partitionFor(3*time.Minute, stayer)
					}
				},
				"epoch committed": func(*depot) { committed = s.now() },
			}
			s.world.Run(6 * time.Minute)
		})
		switch {
		case r.Err != nil || joined == 0 || committed == 0:
			t.Fatalf("cut %v: joined at %v, committed at %v: %v", cut, joined, committed, r.Err)
		case committed-joined <= 10*time.Second:
			t.Logf("cut %v: it took %v to commit", cut, committed-joined)
		case cut:
			t.Fatalf("four of five depots were in touch, and took %v to commit", committed-joined)
		default:
			t.Fatalf("with no cut, it took %v to commit", committed-joined)
		}
	}
}

// The same return is played with one shard, which must pass, and with one for every few rows.
func TestManySmallShardsAreFoldedWithinTheMinute(t *testing.T) {
	for _, shardRows := range []int{1_000_000, 5} {
		r := play(5, nil, func(s *swarm) {
			s.world = simnet.NewWorld(5, simnet.Config{TickEvery: 100 * time.Millisecond, JobTime: 300 * time.Millisecond})
			s.path, s.compactEvery, s.commonNotices = simnet.LEO, 0, 1
			s.homecomings = homecoming.Options{LeastRows: 100, ShardRows: shardRows}
			healed := s.partTwoOfFive()
			s.world.Run(healed - s.now())
			s.await("promise 5: the swarm did not converge", s.converged)
			t.Logf("with %d rows a shard, it converged in %v", shardRows, s.now()-healed)
		})
		if r.Err != nil {
			t.Fatalf("with %d rows a shard: %v", shardRows, r.Err)
		}
	}
}

// partTwoOfFive founds a swarm, of which two depots miss an epoch and claim 100 keys each. It returns when their links will be back.
func (s *swarm) partTwoOfFive() (healed time.Duration) {
	s.found(5)
	s.form()
	s.await("the swarm did not form", s.converged)
	away := s.depots[3:]
	healed = s.now() + time.Minute
	for _, d := range away {
		s.partitionFor(time.Minute, d)
	}
	s.world.Run(10 * time.Second)
	s.mustCompact(s.depots[0])
	for i := range 200 {
		away[i/100].mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: fmt.Sprint(contested, i), Doc: []byte(`{"a":"held"}`), IfAbsent: true}}})
		s.world.Run(100 * time.Millisecond)
	}
	return healed
}
