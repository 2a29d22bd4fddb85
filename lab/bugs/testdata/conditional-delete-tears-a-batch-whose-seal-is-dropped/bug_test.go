package crdt

import (
	"fmt"
	"testing"
)

// The deleter is cut off together with many depots. Their batches become final an epoch after one that it has not seen.
func TestBugALateClaimDoesNotTearAnOldBatch(t *testing.T) {
	s := newSwarm(t, 1, maxSeals+2)
	deleter, home := s.replicas[0], s.replicas[1]
	s.must(deleter, Put, `{}`)
	for i, r := range s.replicas[1:] {
		s.send(deleter, r, deleter.writer, true)
		s.batch(r, s.edit("k", Patch, fmt.Sprintf(`{"f%d":1}`, i), false, 0), s.edit(fmt.Sprint("crane", i), Put, `{}`, true, 0))
		if r != home {
			s.send(r, deleter, r.writer, true)
		}
	}
	s.mustClaim(deleter, Delete, ``)
	s.compact(home)
	for _, r := range s.replicas[2:] {
		r.adopt(s.newest)
		s.send(r, home, r.writer, true)
	}
	s.now += minute
	s.compact(home)
	deleter.adopt(s.newest)
	if !deleter.state().Exists() {
		t.Errorf("the old batch is torn: %s", describe(deleter.state()))
	}
}
