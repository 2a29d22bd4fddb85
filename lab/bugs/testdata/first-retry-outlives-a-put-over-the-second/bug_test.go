package sim

import (
	"strings"
	"testing"
)

func TestBugAPutOverOneRetryTakesTheOther(t *testing.T) {
	steps, err := parseTale(`b: b0-1 put! contested/00 {"b":"v215"} =>
c takes all that b holds
a takes all that b holds
c: c0-2 patch! contested/00 {"a":"v230"} =>
c: c0-2 put! contested/01 {"b":"v236"} =>
a: a0-1 delete contested/00  =>
a takes all that c holds
a: a0-2 increment contested/00 {} =>
d takes all that a holds
b: b0-2 delete contested/00  =>
a: a0-3 retry contested/00 {"a":"v230"} =>
b: b0-3 patch! contested/00 {"o":{"y":"v264"}} =>
d takes epoch 1, and folds all that it holds into epoch 2
a takes all that b holds
a: a0-4 retry contested/00 {"a":"v230"} =>
b takes all that a holds
b: b0-4 put contested/00 {} =>
a takes all that b holds
a takes all that d holds
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
