package crdt_test

import "testing"

// B's note races A's deadline, and is discarded. C had renewed the document in time.
func TestBugADiscardLeavesWhatWasDue(t *testing.T) {
	tell(t, `
		b put k {"cargo":"cod"}
		a sync b
		a patch k {} ttl=5000
		c sync a
		c patch k {} ttl=900000
		b patch k {"note":1}
		a sync b
		a wait 6000
		a discard k 0
		a sync c
		a shows k {"cargo":"cod"}`)
}
