package crdt

import "testing"

// A set has seen an increment, whose batch then loses. The retry of that is a new write, and adds to the set wherever the two are copied.
func TestARetriedSetDoesNotTakeAnIncrementThatHadLost(t *testing.T) {
	for name, play := range map[string]func(s *swarm, setter, other *replica, raceADelete func()){
		"one entry has both": func(s *swarm, setter, _ *replica, raceADelete func()) {
			s.settleAll(setter, false)
			raceADelete()
			s.settleAll(setter, false)
		},
		"each has its own": func(s *swarm, setter, other *replica, raceADelete func()) {
			s.settleAll(other, false)
			raceADelete()
			s.retryInBulk(setter, false)
		},
		"in the other order": func(s *swarm, setter, other *replica, raceADelete func()) {
			s.settleAll(other, false)
			raceADelete()
			s.retryInBulk(setter, true)
		},
		"the increment is singled out first": func(s *swarm, setter, _ *replica, raceADelete func()) {
			raceADelete()
			s.settle(setter, "k", &setter.state().Quarantine()[0], true)
			s.retryInBulk(setter, false)
		},
		"the increment is still listed as lost, and is singled out": func(s *swarm, setter, _ *replica, raceADelete func()) {
			raceADelete()
			if err := s.retryOneInBulk(setter, &setter.state().Quarantine()[1]); err != nil {
				s.t.Fatal(err)
			}
			s.settleAll(setter, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 4)
			setter, rival, loser, deleter := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
			s.must(setter, Put, `{}`)
			s.heal()
			s.batch(rival, s.edit("berth/1", Put, `{}`, true, 0))
			s.book(loser, 1)
			s.sync(loser, setter)
			s.must(setter, Patch, `{"n":100}`)
			s.sync(rival, setter)
			s.sync(setter, rival)
			s.must(deleter, Delete, ``)
			play(s, setter, rival, func() { s.heal() })
			for range 2 {
				s.heal()
				s.wantAt(setter, "k", `{"n":101}`)
				s.compact(setter)
			}
		})
	}
}
