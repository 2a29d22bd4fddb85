package sim

import "testing"

func TestBugADepotShowsItsOwnClaim(t *testing.T) {
	steps, err := parseTale(`a: a0-1 patch! contested/01 {"b":"v1"} => {"b":"v1"}
b takes all that a holds
c takes all that a holds
d takes all that a holds
d: d0-1 delete contested/01  => 
c: c0-1 patch! contested/02 {"b":"v2"} => {"b":"v2"}
b: b0-1 delete contested/01  => 
d: d0-4 increment contested/01 {} => {}
d: d0-4 put! contested/00 {"a":"v3"} => {"a":"v3"}
d: d0-4 increment contested/02 {} => {}
a takes all that d holds
a takes all that b holds
a: a0-3 patch contested/01 {"o":{"y":"v4"}} => {"o":{"y":"v4"}}
a: a0-3 increment!* contested/00 {"n0":1} => {"a":"v3","n0":1}
c takes all that d holds
c takes a0-3 alone, on epoch 1
c: c0-2 put! contested/01 {"b":"v5"} => {"b":"v5"}
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
