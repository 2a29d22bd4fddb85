package sim

import (
	"strings"
	"testing"
)

func TestBugADeleteAndAClaimDoNotFallAtOnce(t *testing.T) {
	steps, err := parseTale(`b has its clock off by -1h0m0s
b: b0-1 patch! contested/01 for 4000 ms {"a":"v59"} => {"a":"v59"}
c: c0-1 patch contested/00 for ever {} => {}
c: c0-3 delete contested/00  => 
c: c0-3 put! contested/01 {"b":"v69"} => {"b":"v69"}
b takes all that c holds
b takes epoch 1, and folds all that it holds into epoch 2
c: c0-4 patch! contested/00 {"a":"v75"} => {"a":"v75"}
b: b0-3 put! contested/01 for 15000 ms {"b":"v78"} => {"b":"v78"}
b: b0-3 put contested/00 for 4000 ms {} => {}
a takes all that b holds
a takes all that c holds
a: a0-2 delete contested/00  => 
a: a0-2 put! contested/00 {"b":"v85"} => 
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
