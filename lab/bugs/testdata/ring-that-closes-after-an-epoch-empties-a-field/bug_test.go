package crdt_test

import "testing"

// A retries 3 and 4, and B retries 4, 5 and 3. C has retried 3 alone, and folds all but B's last.
func TestBugARingThatClosesAfterAnEpochLeavesAValue(t *testing.T) {
	tell(t, `
		a put k {}
		c sync a
		d sync a
		e sync a
		a delete k
		c patch k {"x":3}
		d patch k {"x":4}
		e patch k {"x":5}
		a sync c
		a sync d
		a sync e
		a put k {}
		b sync a
		c sync a
		a retry k 0
		a retry k 0
		c retry k 0
		b retry k 1
		b retry k 1
		c sync a
		c sync b
		c compact
		b retry k 0
		b shows k {"x":3}
		a sync b
		a sync c
		a shows k {"x":3} | {"x":3}, conflict /x=4`)
}
