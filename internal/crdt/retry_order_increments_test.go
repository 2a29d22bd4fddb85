package crdt

import "testing"

// A batch with a fast clock increments a field, the next sets it to a text, and both lose.
func TestARetryInBulkGoesByTheIncrementsThatASetHadSeen(t *testing.T) {
	for first := range 2 {
		for _, folds := range []bool{false, true} {
			s, fast, right := afterTheBerthIsTaken(t, `{}`)
			fast.skew = hourMs
			s.batch(fast, s.edit("berth/1", Put, `{}`, true, 0), s.edit("k", Increment, `{"state":11}`, false, 0))
			s.sync(fast, right)
			s.batch(right, s.edit("berth/1", Put, `{"by":3}`, true, 0), s.edit("k", Patch, `{"state":"sailed"}`, false, 0))
			if got := s.retryInTurn(folds, first, 0); got != `{"state":"sailed"}` {
				t.Errorf("starting with entry %d, with folds %v: %s", first, folds, got)
			}
		}
	}
}
