package crdt_test

import "testing"

// C's creation has expired with A's, which B renews alone.
func TestBugADeleteBringsNothingBack(t *testing.T) {
	tell(t, `
		c put k {"old":1}
		a put k {"x":1}
		b sync a
		a sync c
		a patch k {} ttl=1000
		a wait 2000
		a patch k {"new":1}
		b patch k {} ttl=900000
		a sync b
		a delete k
		a shows k absent`)
}
