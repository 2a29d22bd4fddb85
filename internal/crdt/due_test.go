package crdt

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
)

// writeUnsure writes by a clock that is right, and has not been checked. Folds leave the document for a minute after its deadline.
func (s *swarm) writeUnsure(r *replica, op Op, body string, claim bool, ttl int64) {
	plain := s.edit("k", op, body, claim, ttl)
	_, err := s.run(r, claim, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) {
		by.Unsure = true
		return plain.make(c, state, by)
	}})
	if err != nil {
		s.t.Fatal(err)
	}
}

// renewOrAdd makes a write that may change the deadline. Every value is unique, and so is every sum of increments.
func (s *swarm) renewOrAdd(r *replica, n int, ttls []int64, claims bool) {
	op, body := Increment, fmt.Sprintf(`{"n":%d}`, 1<<n)
	if s.rng.IntN(2) == 0 {
		op, body = Patch, fmt.Sprintf(`{"v%d":1}`, n)
	}
	s.writeUnsure(r, op, body, claims && s.rng.IntN(4) == 0, ttls[s.rng.IntN(len(ttls))])
}

// listedOnceExpired is the values that a document's deadline will leave in the quarantine, whoever wrote them.
func listedOnceExpired(s *State, at int64) map[string]int64 {
	listed := map[string]int64{}
	for _, h := range s.At(at).Quarantine() {
		var values map[string]int64
		if err := json.Unmarshal(h.JSON(), &values); err != nil {
			panic(err)
		}
		for name, n := range values {
			if h.Reason != Orphaned { // only an epoch makes it one
				listed[name] += n
			}
		}
	}
	return listed
}

// An increment knew of a long deadline, and raced the short one that replaced it.
func TestAnIncrementThatRacedAShorterDeadlineIsListedAlone(t *testing.T) {
	for _, foldedInTime := range []bool{false, true} {
		o := newOutage(t, `{}`, false, day)
		o.writeFor(o.home, Increment, `{"n":1}`, false, 0)
		o.heal()
		o.writeFor(o.away, Increment, `{"n":10}`, false, 0)
		o.writeUnsure(o.office, Patch, `{}`, false, 20_000)
		if !foldedInTime {
			o.now += 20_000
		}
		o.closeTotals(o.home)
		o.closeTotals(o.away)
		o.heal()
		o.compact(o.home)
		o.now += 20_000
		o.ends(`expired 3 {"n":10}`)
		o.now += day
		o.ends(`expired 3 {"n":10}`)
	}
}

func TestAShorterDeadlineTakesTheIncrementsThatItSawThoughAnEpochSumsThem(t *testing.T) {
	o := newOutage(t, `{}`, false, day)
	o.writeFor(o.home, Increment, `{"n":1}`, false, 0)
	o.writeFor(o.home, Patch, `{}`, false, 3*day)
	o.heal()
	o.writeFor(o.away, Patch, `{}`, false, 2*day)
	o.writeFor(o.office, Increment, `{"n":10}`, false, 0)
	o.closeTotals(o.home)
	o.closeTotals(o.office)
	o.sync(o.office, o.home)
	o.compact(o.home)
	o.now += 2 * day
	o.heal()
	o.shows(`expired 0 {"n":10}`)
}

func TestATotalThatRacedADeadlineJoinsTheSumOnceARenewalHasSeenIt(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.away, Increment, `{"n":10}`, false, 0)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.closeTotals(o.away)
	o.ends(`{"n":10}`)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.ends(`{"n":10}`)
	if kept := o.home.entries("k"); slices.ContainsFunc(kept, func(e Entry) bool { return e.Writer == o.away.writer }) {
		t.Errorf("the epoch keeps %+v", kept)
	}
	o.now += day
	o.ends(``)
}

func TestAFoldDoesNotChangeWhatADeadlineLists(t *testing.T) {
	seeds(t, 2000, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		soon, claims, merged := seed%2 == 1, seed%4 >= 2, seed%8 >= 4
		ttls := []int64{0, 0, 0, never, day, 2 * day}
		if soon {
			ttls = []int64{0, 0, 0, never, 8000, 16_000}
		}
		if !merged {
			s.must(s.anyone(), Put, `{}`)
			s.heal()
		}
		compact := func(r *replica) {
			later := s.now + 3*day
			before := listedOnceExpired(r.state(), later)
			s.compact(r)
			if after := listedOnceExpired(r.state(), later); !maps.Equal(before, after) {
				t.Fatalf("%v\nbecame\n%v", before, after)
			}
		}
		for n := range 10 + s.rng.IntN(50) {
			switch r, dice := s.anyone(), s.rng.IntN(100); {
			case dice < 30:
				s.renewOrAdd(r, n, ttls, claims)
			case dice < 45:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case dice < 75:
				s.sync(s.anyone(), r)
			case dice >= 85 || r.epoch != s.newest:
				s.catchUp(r)
			default:
				compact(r)
			}
		}
		for range 3 {
			s.heal()
			compact(s.replicas[0])
			for _, r := range s.replicas {
				s.catchUp(r)
			}
		}
	})
}
