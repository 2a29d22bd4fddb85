package sim

import (
	"strings"
	"testing"
)

func TestBugAFallenDeadlineTearsNoBatch(t *testing.T) {
	wait := strings.Repeat("c does nothing\n", 12)
	steps, err := parseTale(`c: c0-2 put! contested/01 {"b":"v226"} => x
c: c0-2 increment meter/01 {"n0":4} => x
b: b0-1 put! contested/02 {"a":"v241"} => x
c: c0-4 increment meter/01 for 1000 ms {} => x
c: c0-4 put! contested/02 {"a":"v273"} => x
` + wait + "c: c0-5 increment meter/01 for 1000 ms {} => x\n" + wait + `a takes all that b holds
a takes all that c holds
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
