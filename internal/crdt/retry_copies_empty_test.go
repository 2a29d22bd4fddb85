package crdt

import (
	"fmt"
	"testing"
)

// retriedTwiceIntoAHold is a document with a deadline, and a lost claim on it that two depots have retried.
func retriedTwiceIntoAHold(t *testing.T, op Op, ttl int64, between func(s *swarm)) *swarm {
	s := newSwarm(t, 1, 4)
	s.batch(s.replicas[0], s.edit("k", Put, `{"a":1}`, true, 600*minute))
	s.batch(s.replicas[3], s.edit("k", op, `{"b":1}`, true, ttl))
	s.heal()
	s.compact(s.replicas[0])
	s.heal()
	between(s)
	s.settleAll(s.replicas[0], false)
	s.settleAll(s.replicas[1], false)
	return s
}

// endsAs requires one answer once all have met, and after each of two epochs.
func (s *swarm) endsAs(want string) {
	s.t.Helper()
	for epochs := range 3 {
		if got := describe(s.heal()); got != want {
			s.t.Fatalf("after %d epochs it reads %q, not %q", epochs, got, want)
		}
		s.pool(s.replicas[0], s.replicas...)
	}
}

func TestATwinsDeadlineIsNotListedAlone(t *testing.T) {
	for deleter, want := range []string{``, ``, `deleted 1 {"b":1}`} {
		for _, op := range []Op{Put, Increment} {
			for _, ttl := range []int64{0, 900 * minute} {
				for _, folder := range []int{-1, 0, 1, 2} {
					t.Run(fmt.Sprintf("deleter %d, op %d, ttl %d, epoch at %d", deleter, op, ttl, folder), func(t *testing.T) {
						s := retriedTwiceIntoAHold(t, op, ttl, func(*swarm) {})
						if s.must(s.replicas[deleter], Delete, ``); folder >= 0 {
							s.compact(s.replicas[folder])
						}
						if s.endsAs(want); want != "" {
							s.settle(s.replicas[0], "k", &s.replicas[0].state().Quarantine()[0], false)
							s.endsAs(``)
						}
						if Resolve(s.newest.docs["k"], s.replicas[0]).Unsettled() {
							t.Errorf("every fold must go on looking at %+v", s.newest.docs["k"])
						}
					})
				}
			}
		}
	}
}

func TestWhatElseATwinsDepotWroteIsListed(t *testing.T) {
	for want, between := range map[string]func(s *swarm){
		`deleted 2 {"c":1}`: func(s *swarm) { s.must(s.replicas[1], Patch, `{"c":1}`) },
		`deleted 2 {}`:      func(s *swarm) { s.batch(s.replicas[1], s.edit("k", Patch, `{}`, false, 700*minute)) },
	} {
		s := retriedTwiceIntoAHold(t, Put, 0, between)
		s.must(s.replicas[0], Delete, ``)
		s.endsAs(want)
	}
}

func TestATwinsRemovalDoesNotGetItsCreationListed(t *testing.T) {
	playWithEpochs(t, map[string]string{"": `
		1 put {"a":1}
		heal
		1 claim-delete
		2 claim-put {"b":1}
		heal => lost-claim 2 {"a":null,"b":1}
		1 retry
		2 retry
		epochs at 2
		1 delete
		epochs at 1
		heal => nothing`})
}

func TestADeleteEndsATwinThatOnlyRemoved(t *testing.T) {
	playWithEpochs(t, map[string]string{"": `
		1 put {"a":1}
		heal
		1 claim-delete
		2 claim-put {}
		heal => lost-claim 2 {"a":null}
		1 retry
		2 retry
		epochs at 2
		1 delete
		epochs at 1
		heal => nothing`})
}

// The put is made before its depot hears of the deadline, and so leaves nothing but a Touch.
func TestATwinsDeadlineHidesNoEmptyPut(t *testing.T) {
	for deleter, want := range []string{`deleted 2 {}`, ``, `deleted 1 {"b":1}; deleted 2 {}`} {
		s := newSwarm(t, 1, 4)
		s.batch(s.replicas[0], s.edit("k", Put, `{}`, true, 0))
		s.batch(s.replicas[3], s.edit("k", Put, `{"b":1}`, true, 0))
		s.heal()
		s.must(s.replicas[1], Put, `{}`)
		s.batch(s.replicas[0], s.edit("k", Patch, `{}`, false, 600*minute))
		s.sync(s.replicas[0], s.replicas[1])
		s.sync(s.replicas[0], s.replicas[2])
		s.settleAll(s.replicas[0], false)
		s.settleAll(s.replicas[1], false)
		s.must(s.replicas[deleter], Delete, ``)
		s.endsAs(want)
	}
}

// An epoch holds the put and the retry, whose Touch would take the put's place, before the delete and the other retry arrive.
func TestAnEpochLetsNoTwinsDeadlineHideAnEmptyPut(t *testing.T) {
	for _, patches := range []bool{false, true} {
		for epochs := range 3 {
			for seen, want := range map[bool]string{false: `deleted 2 {}`, true: ``} {
				t.Run(fmt.Sprintf("patches %t, %d epochs, seen %t", patches, epochs, seen), func(t *testing.T) {
					s := newSwarm(t, 1, 4)
					deleter, putter := s.replicas[0], s.replicas[1]
					s.batch(deleter, s.edit("k", Put, `{}`, true, 0))
					s.batch(s.replicas[3], s.edit("k", Put, `{"b":1}`, true, 0))
					s.heal()
					s.must(putter, Put, `{}`)
					s.batch(deleter, s.edit("k", Patch, `{}`, false, 600*minute))
					if s.sync(deleter, putter); patches { // its Touch takes the put's place at once, and the retry replaces its value
						s.must(putter, Patch, `{"b":0}`)
					}
					if seen {
						s.sync(putter, deleter)
					}
					s.settleAll(deleter, false)
					s.settleAll(putter, false)
					s.must(deleter, Delete, ``)
					for range epochs {
						s.compact(putter)
					}
					s.endsAs(want)
				})
			}
		}
	}
}
