package sim

import "testing"

func TestBugADeleteTakesARetryThatItHolds(t *testing.T) {
	steps, err := parseTale(`c: c0-1 put! contested/01 {"a":"v2"} => {"a":"v2"}
d: d0-2 put! contested/00 {"a":"v201"} => {"a":"v201"}
d: d0-2 put! contested/01 {"a":"v3"} => {"a":"v3"}
d: d0-3 patch contested/00 {"e":"v202"} => {"a":"v201","e":"v202"}
a takes all that c holds
a takes all that d holds
a: a0-1 retry contested/00 {"e":"v202"} => {"e":"v202"}
d takes 00000000000000a0-1 alone, on epoch 1
d: d0-4 delete contested/00  => 
a takes all that d holds
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
