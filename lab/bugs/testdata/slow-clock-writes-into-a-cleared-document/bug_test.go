package crdt_test

import "testing"

// To B, whose clock is slow, the first document has not yet expired.
func TestBugASlowClocksPatchShows(t *testing.T) {
	tell(t, `
		a put k {"cargo":"cod"} ttl=5000
		a wait 6000
		a put k {"new":1}
		b sync a
		b skew -200000
		b patch k {"new":2}
		a sync b
		a shows k {"new":2}`)
}
