package crdt_test

import "testing"

// An epoch holds B's retry. A's delete ends that document too, so A's claim has no rival.
func TestBugAClaimDoesNotLoseToADeletedTwin(t *testing.T) {
	tell(t, `
		a put k {}
		c sync a
		a delete k
		c patch k {"x":3}
		a sync c
		b sync a
		a retry k 0
		b retry k 0
		b compact
		a delete k
		a put! k {"by":"a"}
		a sync b
		a shows k {"by":"a"}`)
}
