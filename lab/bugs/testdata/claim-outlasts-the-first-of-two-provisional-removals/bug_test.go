package crdt

import "testing"

// The office's second removal relies only on existence, so it outlasts the first. Away's claim is on the version that both had made.
func TestBugAClaimFallsWithTheFirstOfTwoRemovals(t *testing.T) {
	o := newOutage(t, `{"a":1,"b":1}`, false, 0)
	o.writeFor(o.home, Patch, `{"a":5}`, true, 0)
	o.writeFor(o.office, Patch, `{"a":null}`, true, 0)
	o.batch(o.office, o.patchIfItExists("k", `{"b":null}`))
	o.sync(o.office, o.away)
	o.writeFor(o.away, Patch, `{"paid":1}`, true, 0)
	o.ends(`lost-claim 2 {"a":null}; lost-claim 3 {"paid":1}; {"a":5}`)
}
