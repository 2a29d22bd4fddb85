package crdt_test

import "testing"

// B's second increment races A's deadline, and is retried. C had renewed the document in time.
func TestBugARetryLeavesTheIncrementsThatWereDue(t *testing.T) {
	tell(t, `
		z put k {}
		b sync z
		b increment k {"n":100}
		a sync b
		a patch k {} ttl=5000
		c sync a
		c patch k {} ttl=900000
		b increment k {"n":1}
		a sync b
		a wait 6000
		a shows k absent, expired {"n":1}
		a retry k 0
		a sync c
		a shows k {"n":101}`)
}
