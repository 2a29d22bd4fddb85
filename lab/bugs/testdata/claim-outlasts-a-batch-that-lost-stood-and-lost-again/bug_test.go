package crdt

import (
	"fmt"
	"testing"
)

// Two bookings lose to a rival, which then loses itself. Between the two, a claim leaves a witness that does not except them.
func TestBugAClaimFallsWithABatchThatHadLostBefore(t *testing.T) {
	s := newSwarm(t, 1, 3)
	first, rival, here := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(here, Put, `{}`)
	s.heal()
	book := func(r *replica, berth string, more step) { s.batch(r, s.edit(berth, Put, `{}`, true, 0), more) }
	book(first, "crane", s.edit("log", Put, `{}`, false, 0))
	for _, berth := range []string{"berth/a", "berth/b"} {
		book(rival, berth, s.edit("crane", Patch, `{"by":2}`, true, 0))
		book(here, berth, s.edit("k", Increment, `{"lone":1}`, false, 0))
	}
	for n := range 2 * fewAuthors {
		book(here, fmt.Sprint("berth/", n+1), s.edit("k", Increment, `{"n":1}`, false, 0))
	}
	s.sync(rival, here)
	s.mustClaim(here, Patch, `{"ship":1}`)
	s.sync(first, here)
	s.wantAt(here, "k", `{"lone":2,"n":16,"ship":1}`)
	s.checkRests(here, s.edit("k", Patch, `{"paid":1}`, true, 0))
}
