package sim

import (
	"strings"
	"testing"
)

func TestBugADeleteTakesNoClearedValue(t *testing.T) {
	steps, err := parseTale(`b has its clock off by 1h0m0s
a: a0-1 increment contested/00 for ever {} => {}
b: b0-1 patch contested/00 for 4000 ms {"e":true} => {"e":true}
a takes epoch 1, and folds all that it holds into epoch 2
b restarts
a does nothing
b does nothing
b restarts
a takes all that b holds
a: a0-2 increment contested/00 for 1000 ms {} => {"e":true}
b: b2-1 patch contested/00 for 4000 ms {} => {}
a takes b2-1 alone, on epoch 2
c takes all that b holds
a does nothing
a: a0-4 delete contested/00  => 
c: c0-1 increment contested/00 for 4000 ms {} => {"e":true}
a does nothing
a takes all that c holds
a does nothing
a takes epoch 2, and folds all that it holds into epoch 3
a takes epoch 3, and folds all that it holds into epoch 4
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
