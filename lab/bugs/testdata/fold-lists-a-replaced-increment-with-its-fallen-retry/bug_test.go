package sim

import (
	"strings"
	"testing"
)

func TestBugAFoldListsNoReplacedIncrement(t *testing.T) {
	steps, err := parseTale(`b: b0-1 put! contested/00 {"b":"v4"} => {"b":"v4"}
a: a0-2 patch! contested/00 {"b":"v6"} => {"b":"v6","n0":1}
a: a0-2 increment contested/00 for ever {"n0":1} => {"b":"v6","n0":1}
a: a0-3 increment contested/00 for 4000 ms {"n0":4} => {"b":"v6","n0":5}
b does nothing
a has its clock off by 0s
c does nothing
c takes all that a holds
c: c0-1 patch contested/00 for 1000 ms {} => {"b":"v6","n0":5}
c does nothing
a: a0-4 patch contested/00 {"n0":21990232555520} => {"b":"v6","n0":21990232555520}
a takes epoch 1, and folds all that it holds into epoch 2
c takes a0-4 alone, on epoch 1
c: c0-2 discard contested/00 {"n0":21990232555520} => 
b takes a0-2 alone, on epoch 1
a closes its totals
b: b0-2 retry contested/00 {"b":"v6","n0":1} => {"b":"v6","n0":1}
a takes all that b holds
a takes all that c holds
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
