package crdt_test

import "testing"

// B's creation loses, and its increment is listed apart from it. An epoch takes in the discard of the creation, but not the retry of the increment.
func TestBugARetryOutlastsAnEpochThatItRaced(t *testing.T) {
	tell(t, `
		c put! k {"s":1}
		b put! k {"t":2}
		b increment k {"n":64}
		c sync b
		c discard k 0
		c shows k {"s":1}, lost-claim {"n":64}
		z sync c
		z compact
		c retry k 0
		c shows k {"n":64,"s":1}
		c sync z
		c shows k {"n":64,"s":1}
		c compact
		c shows k {"n":64,"s":1}`)
}
