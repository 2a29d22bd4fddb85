package sim

import (
	"strings"
	"testing"
)

const fallenRetryOfARemovedValue = `a: a0-1 put contested/01 {"o":{"y":"v2"}} => {"o":{"y":"v2"}}
b: b0-1 put contested/01 for 4000 ms {} => {}
b does nothing
a does nothing
b does nothing
c does nothing
b takes all that a holds
c restarts
c does nothing
b: b0-3 put! contested/00 {"o":"v16"} => {"o":"v16"}
b: b0-3 patch! contested/01 {"b":"v19"} => {"b":"v19"}
a: a0-2 put contested/01 {} => {}
a: a0-3 patch! contested/00 {"b":"v25"} => {"b":"v25"}
a takes epoch 1, and folds all that it holds into epoch 2
b: b0-4 retry contested/01 {"o":{"y":"v2"}} => {"b":"v19","o":{"y":"v2"}}
a takes all that b holds
a does nothing
a does nothing
a takes epoch 2, and folds all that it holds into epoch 3
`

func TestBugAFoldListsNoFallenRetryOfARemovedValue(t *testing.T) {
	steps, err := parseTale(fallenRetryOfARemovedValue)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
