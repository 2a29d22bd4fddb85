package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func lastChange(r *replica) clock.Dot { return clock.Dot{Writer: r.writer, Seq: r.clock[r.writer]} }

func TestARetryInBulkGoesByTheRemovalsThatAnOverwriteHadSeen(t *testing.T) {
	for second, want := range map[string]string{`{"state":"sailed"}`: `{"state":"sailed"}`, `{"state":null}`: `{}`} {
		retryAnOverwrite(t, Patch, second, false, want)
		retryAnOverwrite(t, Patch, second, true, want)
		retryAnOverwrite(t, Put, want, false, want)
	}
}

// retryAnOverwrite has a batch with a fast clock remove a member, the next write over its object, and both lose.
func retryAnOverwrite(t *testing.T, op Op, body string, isOnAVersion bool, want string) {
	for first := range 2 {
		for _, folds := range []bool{false, true} {
			s, fast, right := afterTheBerthIsTaken(t, `{"state":{"dock":1,"crane":2}}`)
			fast.skew = hourMs
			s.batch(fast, s.edit("berth/1", Put, `{}`, true, 0), s.edit("k", Patch, `{"state":{"crane":null}}`, false, 0))
			s.sync(fast, right)
			s.batch(right, s.edit("berth/1", Put, `{"by":3}`, true, 0), s.edit("k", op, body, isOnAVersion, 0))
			if got := s.retryInTurn(folds, first, 0); got != want {
				t.Errorf("%v %s, on a version %v, starting with entry %d, with folds %v: got %s", op, body, isOnAVersion, first, folds, got)
			}
		}
	}
}

// Two depots take turns to put a document with a new member in place of the last, and one has a fast clock.
func TestPutsOnVersionsStaySmallBesideAFastClocksRemovals(t *testing.T) {
	s := newSwarm(t, 1, 2)
	fast, right := s.replicas[0], s.replicas[1]
	s.must(fast, Put, `{}`)
	s.heal()
	fast.skew = hourMs
	var sizes []int
	for n := range 40 {
		s.mustClaim(fast, Put, fmt.Sprintf(`{"a%d":1}`, n))
		s.sync(fast, right)
		s.mustClaim(right, Put, fmt.Sprintf(`{"b%d":1}`, n))
		s.sync(right, fast)
		sizes = append(sizes, len(s.changes[lastChange(right)]["k"]))
	}
	if sizes[39] > sizes[9] {
		t.Errorf("the puts had these many entries: %v", sizes)
	}
}

// A member has a value that has lost for now, and a removal from a fast clock. A batch then removes the object.
func TestFollowingARemovalSparesAHiddenValue(t *testing.T) {
	s := newSwarm(t, 1, 4)
	rival, fast, other, right := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.must(rival, Put, `{"state":{"crane":0}}`)
	s.heal()
	s.batch(rival, s.edit("crane", Put, `{}`, true, 0))
	s.batch(other, s.edit("crane", Put, `{}`, true, 0), s.edit("k", Patch, `{"state":{"crane":1}}`, false, 0))
	hidden := lastChange(other)
	s.sync(rival, other)
	s.batch(other, s.edit("berth/1", Put, `{}`, true, 0), s.edit("k", Patch, `{"state":{"crane":2}}`, false, 0))
	fast.skew = hourMs
	s.batch(fast, s.edit("berth/2", Put, `{}`, true, 0), s.edit("k", Patch, `{"state":{"crane":null}}`, false, 0))
	s.heal()
	s.batch(right, s.edit("berth/3", Put, `{}`, true, 0), s.edit("k", Patch, `{"state":null}`, false, 0))
	for _, e := range s.changes[lastChange(right)]["k"] {
		if e.Kind == Removal && covers(e.CausalContext, hidden) && !exemptionOf(&e).lists(hidden) {
			t.Errorf("the removal of %s takes the hidden value", e.Path.Pointer())
		}
	}
}
