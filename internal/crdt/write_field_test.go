package crdt

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestAFieldGoesOnNamingARivalByTheSameDot(t *testing.T) {
	s := newSwarm(t, 1, 2)
	owner, visitor := s.replicas[0], s.replicas[1]
	patch := func(r, other *replica, key string) []clock.Dot {
		by, change := s.author(r), NewChange(false)
		by.Holds = func(w clock.WriterID) clock.Seq { return r.clock[w] }
		edit, _ := ParseEdit(Patch, []byte(`{"a":1}`))
		entries, err := change.Edit(key, r.stateOf(key), edit, by)
		if err != nil {
			t.Fatal(err)
		}
		s.commit(r, by, docs{key: entries})
		other.receive(by.Dot, docs{key: entries})
		return entries[len(entries)-1].CausalContext
	}
	owner.skew, visitor.skew = 60_000, 0
	patch(visitor, owner, "k")
	patch(visitor, owner, "k")
	first := patch(owner, visitor, "k")
	patch(visitor, owner, "elsewhere")
	if again := patch(owner, visitor, "k"); len(first) != 1 || !slices.Equal(again, first) {
		t.Errorf("it named %v, and then %v", first, again)
	}
}
