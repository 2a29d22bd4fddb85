package crdt_test

import "testing"

// The renewal reaches B only after B has claimed the expired hold. Both are batches.
func TestBugALateRenewalLosesToARivalBatch(t *testing.T) {
	tell(t, `
		a put! k {"by":"Ada"} ttl=5000
		a compact
		b sync a
		a patch! k {"by":"Ada"} ttl=900000 ; put log/a {}
		a wait 6000
		b put! k {"by":"Bea"} ; put log/b {}
		b sync a
		b shows log/b {}`)
}
