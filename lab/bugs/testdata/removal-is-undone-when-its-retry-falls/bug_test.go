package crdt_test

import "testing"

// C's client removes the retried value. C's delete then loses, so the retry falls and the original lands.
func TestBugARemovalOutlastsAFallenRetry(t *testing.T) {
	tell(t, `
		a put k {}
		b sync a
		c sync a
		b patch k {"cargo":"grain"}
		a patch! k {"by":"a"}
		c delete! k
		c sync b
		c retry k 0
		c patch k {"cargo":null}
		a sync c
		a shows k {"by":"a"}, lost-claim delete`)
}
