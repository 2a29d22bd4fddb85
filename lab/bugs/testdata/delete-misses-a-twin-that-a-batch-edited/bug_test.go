package crdt_test

import "testing"

// The two retries are one write, so B's edits have raced A's delete.
func TestBugADeleteEndsATwinThatABatchEdited(t *testing.T) {
	tell(t, `
		a put k {}
		c sync a
		a delete k
		c patch k {"x":3}
		a sync c
		b sync a
		a retry k 0
		b retry k 0
		b patch k {"crane":7} ; put! crane {}
		a delete k
		a sync b
		a shows k absent, deleted {"crane":7} | absent, lost-claim {"crane":7}`)
	tell(t, `
		a put k {}
		c sync a
		a delete k
		c patch k {"x":3}
		a sync c
		b sync a
		a retry k 0
		b retry k 0
		b patch! k {"by":1}
		b patch! k {"by":2}
		a delete k
		a sync b
		a shows k absent, deleted {"by":2} | absent, deleted {"by":1}, deleted {"by":2}`)
}
