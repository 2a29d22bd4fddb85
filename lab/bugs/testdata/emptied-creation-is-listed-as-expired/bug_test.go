package sim

import (
	"strings"
	"testing"
)

func TestBugAnEmptiedCreationIsNotListed(t *testing.T) {
	steps, err := parseTale(`c: 00000000000000c0-1 patch contested/00 for 1000 ms {"o":"v13"} => {"o":"v13"}
b: 00000000000000b0-1 put contested/00 for ever {} => {}
b takes all that c holds
b: 00000000000000b0-2 put contested/00 {} => {}
b: 00000000000000b0-3 increment contested/00 for 4000 ms {"n0":1} => {"n0":1}
a does nothing
a takes 00000000000000b0-1 alone, on epoch 1
a does nothing
c does nothing
b has its clock off by 0s
b does nothing
c does nothing
c: 00000000000000c0-2 patch contested/00 for 15000 ms {} => {}
b takes all that c holds
b: 00000000000000b0-4 put contested/00 for 4000 ms {} => {}
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
