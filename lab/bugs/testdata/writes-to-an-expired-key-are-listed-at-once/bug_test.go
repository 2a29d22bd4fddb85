package crdt_test

import "testing"

// C lifts the deadline of its own creation and D's. A finds its own and C's expired.
func TestBugAWriteToAnAbsentKeyShows(t *testing.T) {
	tell(t, `
		c patch k {} ttl=-1
		d put k {} ttl=4000
		c hear d
		c patch k {} ttl=-1
		a wait 2000
		a patch k {} ttl=4000
		a hear c
		a wait 8000
		a delete k
		b sync a
		b sync c
		b patch k {"v":1}
		b shows k {"v":1} | {"v":1}, expired {} | {"v":1}, expired {}, expired {}`)
}
