package crdt_test

import "testing"

// A has seen both values in the document when it removes the field.
func TestBugARemovalHoldsForBothValuesOfARing(t *testing.T) {
	tell(t, `
		a put k {}
		c sync a
		d sync a
		a delete k
		c patch k {"x":3}
		d patch k {"x":4}
		a sync c
		a sync d
		b sync a
		a retry k 0
		a retry k 0
		a patch k {"x":null}
		b retry k 1
		b retry k 0
		a sync b
		a shows k {}`)
}
