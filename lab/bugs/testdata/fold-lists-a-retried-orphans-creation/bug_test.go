package sim

import (
	"strings"
	"testing"
)

func TestBugAFoldListsNoRetriedCreation(t *testing.T) {
	steps, err := parseTale(`b: b0-1 increment contested/00 {} => {}
b: b0-2 delete contested/00  =>
b restarts
b: b1-1 put contested/00 {} => {}
b: b1-2 put! contested/00 {"o":{"x":"v43"}} => {"o":{"x":"v43"}}
a takes b1-1 alone, on epoch 1
a: a0-1 increment! contested/00 {"n0":32} => {"n0":32}
a takes epoch 1, and folds all that it holds into epoch 2
a: a0-2 retry contested/00 {} => {"n0":32}
a takes all that b holds
a: a0-3 delete contested/00  =>
a does nothing
a does nothing
a does nothing
a takes epoch 2, and folds all that it holds into epoch 3
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
