package sim

import "testing"

func TestBugAKeyCanBeClaimedOnceOneOfItsCreationsHasLost(t *testing.T) {
	steps, err := parseTale(`c: c0-1 put! contested/01 {"a":"v1"} => {"a":"v1"}
a: a0-1 put contested/00 {"a":"v2"} => {"a":"v2"}
b: b0-2 increment contested/00 {"n0":1} => {"n0":1}
b: b0-2 put! contested/01 {"a":"v4"} => {"a":"v4"}
b takes all that a holds
b: b0-4 patch contested/00 {"n0":1099511627776} => {"a":"v2","n0":1099511627776}
b: b0-4 put! contested/02 {"a":"v6"} => {"a":"v6"}
b takes all that c holds
b: b0-5 delete! contested/00  => 
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
