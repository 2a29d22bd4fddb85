package sim

import (
	"strings"
	"testing"
)

func TestBugADeleteLeavesNoDocument(t *testing.T) {
	steps, err := parseTale(`b: b0-1 patch contested/00 {} => {}
a: a0-1 increment contested/00 for 4000 ms {} => {}
a does nothing
a does nothing
b has its clock off by -1h0m0s
a restarts
a takes all that b holds
b does nothing
b: b0-2 delete contested/00  => 
a: a1-1 delete contested/00  => 
a: a1-2 retry contested/00 {} => {}
b: b0-3 put contested/00 for 4000 ms {} => {}
b takes all that a holds
b: b0-4 patch contested/00 for ever {} => {}
a: a1-3 delete contested/00  => 
a: a1-4 increment contested/00 {} => {}
a takes all that b holds
b: b0-5 patch contested/00 for 4000 ms {} => {}
a does nothing
a has its clock off by 0s
b does nothing
a does nothing
a: a1-5 retry contested/00 {} => {}
a does nothing
b takes all that a holds
b: b0-6 delete contested/00  => {}
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
