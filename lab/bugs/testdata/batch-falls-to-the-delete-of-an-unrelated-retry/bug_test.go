package crdt

import (
	"strings"
	"testing"
)

// Two entries of one absent key are retried at two depots, so each creates a document of its own. One depot
// deletes its own. The other's document stands, and so should a batch that edits it, as it does after puts.
func TestBugABatchOutlastsTheDeleteOfAnotherEntrysRetry(t *testing.T) {
	for _, retries := range []bool{false, true} {
		s := newSwarm(t, 1, 3)
		home, other, deleter := s.replicas[0], s.replicas[1], s.replicas[2]
		if retries {
			s.must(home, Put, `{}`)
			s.heal()
			s.must(deleter, Delete, ``)
			s.must(home, Patch, `{"a":1}`)
			s.must(other, Patch, `{"b":1}`)
			s.heal()
			held := home.state().Quarantine()
			s.settle(home, "k", &held[0], true)
			s.settle(other, "k", &held[1], true)
		} else {
			s.must(home, Put, `{"a":1}`)
			s.must(other, Put, `{"b":1}`)
		}
		s.must(other, Delete, ``)
		s.batch(home, s.edit("k", Patch, `{"c":1}`, false, 0), s.edit("crane", Put, `{}`, true, 0))
		s.heal()
		if got := describe(home.state()); retries && strings.HasPrefix(got, "lost-claim") && strings.HasSuffix(got, `{"a":1}`) {
			t.Fatalf("the batch was quarantined, though its document stands: %s", got)
		}
		s.wantAt(home, "k", `{"a":1,"c":1}`)
	}
}
