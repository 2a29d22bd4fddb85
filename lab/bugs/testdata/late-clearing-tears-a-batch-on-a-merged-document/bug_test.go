package sim

import (
	"strings"
	"testing"
)

func TestBugALateClearingTearsNoBatch(t *testing.T) {
	steps, err := parseTale(`b: b0-1 patch contested/00 {} => {}
c: c0-1 patch contested/00 for 1000 ms {} => {}
b takes all that c holds
b: b0-2 patch contested/01 for 1000 ms {} => {}
b: b0-3 patch contested/00 {} => {}
c: c0-2 patch contested/00 {} => {}
c takes b0-1 alone, on epoch 1
a takes all that c holds
a takes b0-2 alone, on epoch 1
a: a0-2 increment contested/01 {"n0":16} => {"n0":16}
a: a0-2 patch! contested/00 {"a":"v41"} => {"a":"v41"}
a takes all that b holds
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
