package sim

import "testing"

func TestBugABeatenMemberShowsAgain(t *testing.T) {
	steps, err := parseTale(`a: a0-1 put plain/01 {} => {}
b takes all that a holds
c takes all that a holds
d takes all that a holds
b: b0-1 patch plain/01 {"o":{"x":"v1"}} => {"o":{"x":"v1"}}
c: c0-1 patch plain/01 {"o":{"x":"v2"}} => {"o":{"x":"v2"}}
d: d0-1 patch plain/01 {"o":"v3"} => {"o":"v3"}
a takes all that c holds
a takes all that d holds
a takes epoch 1, and folds all that it holds into epoch 2
b takes all that a holds
b lists and withdraws /o/x="v1" of plain/01
a: a0-2 patch plain/01 {"o":{"y":"v4"}} => {"o":{"y":"v4"}}
a takes all that b holds
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
