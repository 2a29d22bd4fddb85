package crdt_test

import "testing"

// B's clock is months ahead, so it finds Ada's final hold expired.
func TestBugAFastClockTakesNoLiveHold(t *testing.T) {
	tell(t, `
		a put! k {"by":"Ada"} ttl=600000
		a compact
		b sync a
		b skew 9000000000
		b put! k {"by":"Bea"}
		a sync b
		a tick
		a shows k {"by":"Ada"}, lost-claim {"by":"Bea"}
		b sync a
		b skew 0
		b shows k {"by":"Ada"}, lost-claim {"by":"Bea"}`)
}
