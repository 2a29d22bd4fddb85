package crdt

import "testing"

func TestBugARetryOfTwoLostPutsLeavesNoObjectThatTheyLeftOut(t *testing.T) {
	put := lostEdit{op: Put, body: `{"k":1}`, isOnAVersion: true}
	retryLostEdits(t, `{"k":1,"o":{"p":1}}`, lostEdit{op: Increment, body: `{"o":{"p":3}}`}, put, put)
}
