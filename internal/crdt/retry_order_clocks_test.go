package crdt

import (
	"fmt"
	"testing"
)

// Three batches each write over the last, and all lose. The first has a clock that is an hour fast.
func TestARetryInBulkGoesByWhatLostClaimsHadSeen(t *testing.T) {
	retryAfterAFastClock(t, `{"state":"loading"}`)
	retryAfterAFastClock(t, `{"state":null}`)
}

func retryAfterAFastClock(t *testing.T, first string) {
	for _, order := range [][3]int{{0, 0, 0}, {0, 1, 0}, {1, 0, 0}, {1, 1, 0}, {2, 0, 0}, {2, 1, 0}} {
		for _, folds := range []bool{false, true} {
			s := newSwarm(t, 1, 4)
			s.replicas[1].skew = hourMs
			s.loseInTurn(`{"state":"due"}`, first, `{"state":"loaded"}`, `{"state":"sailed"}`)
			if got := s.retryInTurn(folds, order[:]...); got != `{"state":"sailed"}` {
				t.Errorf("in order %v, with folds %v: %s", order, folds, got)
			}
		}
	}
}

// The depot with the fast clock has an earlier value in the field, which had lost by the time that the others wrote.
func TestARetryInBulkKeepsASetOverARemovalBesideAHiddenValue(t *testing.T) {
	for _, order := range [][3]int{{0, 0, 0}, {0, 1, 0}, {1, 0, 0}, {1, 1, 0}, {2, 0, 0}, {2, 1, 0}} {
		for _, folds := range []bool{false, true} {
			s := newSwarm(t, 1, 4)
			home, rival, fast, right := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
			s.must(home, Put, `{"state":"due"}`)
			s.heal()
			s.batch(home, s.edit("berth/1", Put, `{}`, true, 0))
			s.batch(rival, s.edit("crane", Put, `{}`, true, 0))
			s.batch(fast, s.edit("crane", Put, `{}`, true, 0), s.edit("k", Patch, `{"state":"loading"}`, false, 0))
			s.sync(rival, fast)
			fast.skew = hourMs
			s.batch(fast, s.edit("berth/1", Put, `{}`, true, 0), s.edit("k", Patch, `{"state":null}`, false, 0))
			s.sync(fast, right)
			s.batch(right, s.edit("berth/1", Put, `{"by":3}`, true, 0), s.edit("k", Patch, `{"state":"sailed"}`, false, 0))
			if got := s.retryInTurn(folds, order[:]...); got != `{"state":"sailed"}` {
				t.Errorf("in order %v, with folds %v: %s", order, folds, got)
			}
		}
	}
}

// The second batch has seen the first, and both lose.
func TestLostRemovalsAreRetriedInBulkInEitherOrder(t *testing.T) {
	for _, c := range []struct {
		start               string
		op                  Op
		first, second, want string
	}{
		{`{}`, Increment, `{"fee":200}`, `{"fee":null}`, `{}`},
		{`{"o":{}}`, Increment, `{"o":{"fee":200}}`, `{"o":null}`, `{}`},
		{`{"cargo":{"fish":1}}`, Patch, `{"cargo":null}`, `{"cargo":{"oil":2}}`, `{"cargo":{"oil":2}}`},
		{`{"cargo":{"fish":1,"oil":1}}`, Patch, `{"cargo":"none"}`, `{"cargo":{"oil":2}}`, `{"cargo":{"oil":2}}`},
		{`{"a":{"b":{"c":{"x":1},"y":1},"z":1}}`, Patch, `{"a":null}`, `{"a":{"b":{"c":{"w":2}}}}`, `{"a":{"b":{"c":{"w":2}}}}`},
	} {
		for _, firstOf := range []int{0, 1} {
			for _, folds := range []bool{false, true} {
				s, one, other := afterTheBerthIsTaken(t, c.start)
				s.batch(one, s.edit("berth/1", Put, `{}`, true, 0), s.edit("k", c.op, c.first, false, 0))
				s.sync(one, other)
				s.batch(other, s.edit("berth/1", Put, `{"by":3}`, true, 0), s.edit("k", Patch, c.second, false, 0))
				if got := s.retryInTurn(folds, firstOf, 0); got != c.want {
					t.Errorf("%s and %s, starting with entry %d, with folds %v: %s", c.first, c.second, firstOf, folds, got)
				}
			}
		}
	}
}

func TestALostRemovalTakesAMemberThatIsRetriedAfterIt(t *testing.T) {
	for _, order := range [][3]int{{0, 0, 0}, {0, 1, 0}, {1, 0, 0}, {1, 1, 0}, {2, 0, 0}, {2, 1, 0}} {
		for _, folds := range []bool{false, true} {
			s := newSwarm(t, 1, 4)
			s.loseInTurn(`{"cargo":{"fish":1}}`, `{"cargo":{"salt":2}}`, `{"cargo":null}`, `{"cargo":{"oil":3}}`)
			if got := s.retryInTurn(folds, order[:]...); got != `{"cargo":{"oil":3}}` {
				t.Errorf("in order %v, with folds %v: %s", order, folds, got)
			}
		}
	}
}

// The second batch removes a counter and starts it afresh, and loses. So does the first, unless it is plain.
func TestARetryRepeatsTheRemovalBeforeAnIncrement(t *testing.T) {
	for _, c := range []struct {
		start         string
		op            Op
		first, remove string
		isPlain       bool
	}{
		{`{"cargo":{"fish":1}}`, Increment, `{"cargo":{"salt":5}}`, `{"cargo":null}`, false},
		{`{"cargo":{}}`, Increment, `{"cargo":{"salt":5}}`, `{"cargo":{"salt":null}}`, false},
		{`{"cargo":{"salt":100}}`, Increment, `{"cargo":{"salt":5}}`, `{"cargo":{"salt":null}}`, false},
		{`{"cargo":{}}`, Patch, `{"cargo":{"salt":5}}`, `{"cargo":null}`, false},
		{`{"cargo":{}}`, Increment, `{"cargo":{"salt":5}}`, `{"cargo":null}`, true},
		{`{"cargo":{}}`, Patch, `{"cargo":{"salt":5}}`, `{"cargo":{"salt":null}}`, true},
	} {
		for _, order := range [][]int{{0, 0}, {1, 0}} {
			for _, folds := range []bool{false, true} {
				s, one, other := afterTheBerthIsTaken(t, c.start)
				if c.isPlain {
					s.must(one, c.op, c.first)
					order = []int{0}
				} else {
					s.batch(one, s.edit("berth/1", Put, `{}`, true, 0), s.edit("k", c.op, c.first, false, 0))
				}
				s.sync(one, other)
				s.batch(other, s.edit("berth/1", Put, `{"by":3}`, true, 0), s.edit("k", Patch, c.remove, false, 0), s.edit("k", Increment, `{"cargo":{"salt":8}}`, false, 0))
				if got := s.retryInTurn(folds, order...); got != `{"cargo":{"salt":8}}` {
					t.Errorf("%v, in order %v, with folds %v: %s", c, order, folds, got)
				}
			}
		}
	}
}

// Two depots retry such a batch by its id, and the counter has had an increment that its removal had not seen.
func TestACounterThatIsStartedAfreshKeepsWhatItHadNotSeen(t *testing.T) {
	s := newSwarm(t, 1, 2)
	home, loser := s.replicas[0], s.replicas[1]
	s.must(home, Increment, `{"n":100}`)
	s.heal()
	s.batch(home, s.edit("berth/1", Put, `{}`, true, 0))
	s.batch(loser, s.edit("berth/1", Put, `{}`, true, 0), s.edit("k", Patch, `{"n":null}`, false, 0), s.edit("k", Increment, `{"n":8}`, false, 0))
	s.must(home, Increment, `{"n":1}`)
	if h := s.heal().Quarantine()[0]; string(h.JSON()) != `{"n":8}` || h.Increments() != nil {
		t.Errorf("it is listed as %s, of which %v are to be added", h.JSON(), h.Increments())
	}
	for _, r := range s.replicas {
		s.batch(r, step{"k", func(c *Change, state *State, by Author) ([]Entry, error) {
			return c.Retry("k", state, &state.Quarantine()[0], by), nil
		}})
	}
	if got := describe(s.heal()); got != `{"n":9}` {
		t.Errorf("the retries left %s", got)
	}
}

// afterTheBerthIsTaken returns two replicas that have a document, and have not heard of the first claim on a berth.
func afterTheBerthIsTaken(t *testing.T, start string) (s *swarm, one, other *replica) {
	s = newSwarm(t, 1, 3)
	s.loseInTurn(start)
	return s, s.replicas[1], s.replicas[2]
}

// loseInTurn has each replica but the first make a patch in sight of the one before, in a batch that loses.
func (s *swarm) loseInTurn(start string, patches ...string) {
	s.must(s.replicas[0], Put, start)
	s.heal()
	s.batch(s.replicas[0], s.edit("berth/1", Put, `{}`, true, 0))
	for i, patch := range patches {
		if i > 0 {
			s.sync(s.replicas[i], s.replicas[i+1])
		}
		s.batch(s.replicas[i+1], s.edit("berth/1", Put, fmt.Sprintf(`{"by":%d}`, i), true, 0), s.edit("k", Patch, patch, false, 0))
	}
}

// retryInTurn retries in bulk the entries at some positions of what is left, and describes the result.
func (s *swarm) retryInTurn(folds bool, order ...int) string {
	home := s.replicas[0]
	for _, next := range order {
		if s.heal(); folds {
			s.compact(home)
		}
		if err := s.retryOneInBulk(home, &home.state().Quarantine()[next]); err != nil {
			s.t.Fatal(err)
		}
	}
	s.heal()
	s.compact(home)
	return describe(s.heal())
}
