package sim

import "testing"

func TestBugASetGetsTheIncrementsThatItHadNotSeen(t *testing.T) {
	steps, err := parseTale(`a: a0-1 put! contested/01 {"a":"v1"} => {"a":"v1"}
c: c0-1 patch contested/00 {} => {}
d: d0-1 increment contested/00 {"n0":2} => {"n0":2}
b takes all that c holds
d: d0-3 put! contested/01 {"a":"v2"} => {"a":"v2"}
d: d0-3 delete contested/00  => 
c takes all that d holds
c: c0-2 put contested/00 {} => {}
b: b0-1 patch contested/00 {"n0":1099511627776} => {"n0":1099511627776}
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
