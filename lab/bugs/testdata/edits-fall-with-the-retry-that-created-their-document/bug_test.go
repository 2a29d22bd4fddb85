package crdt_test

import "testing"

// C's delete loses, so its retry falls. Had C put the document instead of retrying, its patch would land.
func TestBugAnEditOutlastsAFallenRetry(t *testing.T) {
	tell(t, `
		a put k {}
		b sync a
		c sync a
		b patch k {"cargo":"grain"}
		a patch! k {"by":"a"}
		c delete! k
		c sync b
		c retry k 0
		c patch k {"late":1}
		a sync c
		a shows k {"by":"a","cargo":"grain","late":1}, lost-claim delete`)
}
