package crdt_test

import "testing"

// A deletes the document while its own creation is listed. The epoch brings that creation back, and B patches the merged document.
func TestBugAnEditThatRacedADeleteDoesNotShow(t *testing.T) {
	tell(t, `
		a patch k {"a":1}
		b sync a
		c put! k {"claim":1}
		c sync a
		c delete! k
		c patch k {"c":1}
		a sync c
		a shows k {"c":1}, lost-claim {"a":1}
		a delete k
		b compact
		b sync c
		b shows k {"a":1,"c":1}, lost-claim delete, lost-claim {"claim":1}
		b patch k {"raced":1}
		a sync b
		a shows k absent, deleted {"a":1}, deleted {"raced":1}, lost-claim delete, lost-claim {"claim":1}`)
}
