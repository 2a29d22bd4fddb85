package sim

import (
	"strings"
	"testing"
)

func TestBugAWriteOnABeatenCreationIsListedAsLost(t *testing.T) {
	steps, err := parseTale(`d: d0-1 patch! contested/02 {"b":"v77"} =>
a: a0-1 put! contested/02 {"o":"v89"} =>
c takes all that a holds
c takes all that d holds
a takes epoch 1, and folds all that it holds into epoch 2
c: c0-1 retry contested/02 {"o":"v89"} =>
d takes all that c holds
d: d0-3 delete contested/02  =>
d: d0-3 increment! contested/01 {"n0":16} =>
b takes all that d holds
b: b0-1 put! contested/02 {"a":"v368"} =>
c takes all that b holds
c: c0-2 delete contested/02  =>
d takes all that c holds
d: d0-4 patch contested/02 {"o":{"x":"v379"}} =>
b takes all that d holds
b: b0-2 patch! contested/02 {"b":"v384"} =>
a takes all that b holds
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
