package sim

import "testing"

func TestBugABatchStaysLostOnceItsDocumentIsClearedAway(t *testing.T) {
	steps, err := parseTale(`a: a0-2 put! contested/01 {"a":"v1"} =>
a: a0-2 put contested/00 {} =>
d: d0-1 put contested/00 for 4000 ms {} =>
a: a0-3 increment contested/00 for 1000 ms {"n0":1} =>
b: b0-2 put contested/02 {} =>
b: b0-2 put! contested/01 {"a":"v2"} =>
c takes all that a holds
c takes all that b holds
c takes all that d holds
c: c0-2 put contested/02 {"a":"v3"} =>
c: c0-2 increment contested/00 {"n0":2} =>
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
