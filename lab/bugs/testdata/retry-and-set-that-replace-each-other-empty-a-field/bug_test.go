package crdt_test

import "testing"

// B has D's set, but not the retry of A's that it replaced.
func TestBugARetryOverASetThatReplacedItsTwinLeavesAValue(t *testing.T) {
	tell(t, `
		a put k {}
		c sync a
		a delete k
		c patch k {"x":3}
		a sync c
		a put k {}
		b sync a
		a retry k 0
		d sync a
		d patch k {"x":9}
		b overhear d
		b shows k {"x":9}, deleted {"x":3}
		b retry k 0
		b shows k {"x":3}
		a sync b
		a shows k {"x":3} | {"x":9} | {"x":3}, conflict /x=9 | {"x":9}, conflict /x=3`)
}
