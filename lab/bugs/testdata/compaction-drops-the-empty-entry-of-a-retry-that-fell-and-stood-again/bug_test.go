package sim

import "testing"

func TestBugAFoldKeepsTheEntryOfARetryAsItWas(t *testing.T) {
	steps, err := parseTale(`d: d0-1 put! contested/00 {"a":"v0"} => {"a":"v0"}
c: c0-1 put! contested/00 for 15000 ms {"a":"v1"} => {"a":"v1"}
c takes all that d holds
c: c0-2 delete contested/00  => 
c takes epoch 1, and folds all that it holds into epoch 2
a takes all that c holds
b takes all that c holds
d takes all that c holds
d: d0-2 put! contested/01 {"a":"v2"} => {"a":"v2"}
b: b0-1 put! contested/00 for 10000 ms {"a":"v3"} => {"a":"v3"}
a takes all that b holds
b: b0-3 put! contested/00 for 60000 ms {"a":"v5"} => {"a":"v5"}
b: b0-3 put! contested/01 {"a":"v6"} => {"a":"v6"}
a: a0-1 retry contested/00 {"a":"v1"} => {"a":"v1"}
a takes all that b holds
a: a0-2 put contested/00 for 60000 ms {"a":"v7"} => {"a":"v7"}
a: a0-3 delete contested/00  => 
c: c0-3 retry contested/00 {"a":"v1"} => {"a":"v1"}
a takes all that c holds
a takes all that d holds
a takes epoch 2, and folds all that it holds into epoch 3
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
