package crdt

import (
	"fmt"
	"slices"
	"testing"
)

// bookAtRandom claims some keys, or renews or releases them.
func (s *swarm) bookAtRandom(r *replica) {
	var steps []step
	for _, k := range s.rng.Perm(len(s.keys))[:1+s.rng.IntN(2)] {
		op := Put
		if r.stateOf(s.keys[k]).Exists() {
			op = []Op{Delete, Delete, Patch}[s.rng.IntN(3)]
		}
		steps = append(steps, s.edit(s.keys[k], op, fmt.Sprintf(`{"n":%d}`, s.rng.IntN(1000)), true, 0))
	}
	if _, err := s.run(r, true, steps...); err != nil {
		s.t.Fatal(err)
	}
}

// The depots are in touch, so the keys stay quiet. Then one write arrives that was made at some time in between.
func TestKeysThatHaveLongBeenQuietAreJudgedAsIfTheyNeverWere(t *testing.T) {
	seeds(t, 60, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.keys = []string{"k", "l", "m", "n"}
		judge, late, leaves := s.replicas[0], s.replicas[3], s.rng.IntN(40)
		for i := range 40 {
			r := s.replicas[1+s.rng.IntN(2)]
			s.bookAtRandom(r)
			for _, other := range s.replicas {
				if other != late || i <= leaves {
					s.sync(r, other)
				}
			}
			if i == leaves {
				claims := s.rng.IntN(2) == 0
				_, _ = s.run(late, claims, s.edit("k", []Op{Put, Patch, Delete}[s.rng.IntN(3)], `{"late":1}`, claims, int64(s.rng.IntN(2))*1e9))
			}
		}
		for _, key := range s.keys {
			if kept := len(slices.Collect(judge.replay.members(string(lineupOf(key, "").within())))); !judge.replay.isQuiet(key) || kept > 16 {
				t.Fatalf("with no race, %s is not quiet, or has %d claims at hand", key, kept)
			}
		}
		s.sync(late, judge)
		s.audit(judge)
	})
}
