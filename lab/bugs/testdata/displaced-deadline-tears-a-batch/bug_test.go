package sim

import (
	"strings"
	"testing"
)

func TestBugADisplacedDeadlineTearsNoBatch(t *testing.T) {
	steps, err := parseTale(`b has its clock off by 1h0m0s
a: 00000000000000a0-1 increment contested/00 for ever {} => {}
b: 00000000000000b0-1 patch contested/00 for 4000 ms {} => {}
a takes epoch 1, and folds all that it holds into epoch 2
a does nothing
b restarts
c restarts
a does nothing
a takes all that b holds
a: 00000000000000a0-2 increment contested/00 for 1000 ms {} => {}
b: 00000000000000b1-1 patch contested/00 for 4000 ms {} => {}
a takes 00000000000000b1-1 alone, on epoch 2
d takes 00000000000000b0-1 alone, on epoch 1
d: 00000000000000d0-2 put! contested/01 {"b":"v5002"} => {"b":"v5002"}
d: 00000000000000d0-2 increment contested/00 {"n0":4194304} => {"n0":4194304}
a: 00000000000000a0-3 put contested/00 {} => {}
a does nothing
a does nothing
a takes all that d holds
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
