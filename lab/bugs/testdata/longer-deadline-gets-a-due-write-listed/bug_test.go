package crdt

import "testing"

// Away's first write knew of ten minutes, and its second of an hour. Home, which has seen neither, then sets eleven minutes.
func TestBugAWriteStaysDueThoughItsDepotHearsOfALongerDeadline(t *testing.T) {
	for op, second := range map[Op]string{Patch: `{"b":2}`, Increment: `{"a":2}`} {
		o := newOutage(t, `{}`, false, 10*minute)
		o.writeFor(o.away, op, `{"a":1}`, false, 0)
		o.writeFor(o.home, Patch, `{}`, false, 60*minute)
		o.sync(o.home, o.away)
		o.writeFor(o.away, op, second, false, 0)
		o.writeFor(o.home, Patch, `{}`, false, 11*minute)
		o.now += 12 * minute
		o.ends(`expired 3 ` + second)
	}
}

// Away's batch knew of one minute. Its next write knew of an hour, from a renewal that then loses.
func TestBugAWriteStaysDueThoughItsDepotHearsOfARenewalThatLoses(t *testing.T) {
	o := newOutage(t, `{}`, false, minute)
	o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Patch, `{"a":1}`, false, 0))
	o.writeFor(o.office, Patch, `{"by":"Ada"}`, true, 0)
	o.writeFor(o.home, Patch, `{"by":"Bea"}`, true, 60*minute)
	o.sync(o.home, o.away)
	o.writeFor(o.away, Patch, `{"b":2}`, false, 0)
	o.now += 2 * minute
	o.ends(`expired 3 {"b":2}; lost-claim 1 {"by":"Bea"}`)
}
