package sim

import (
	"strings"
	"testing"
)

func TestBugAFallenRetryGoesWithItsDiscardedOriginal(t *testing.T) {
	steps, err := parseTale(`a: 00000000000000a0-1 put contested/00 {} => {}
b takes all that a holds
a: 00000000000000a0-2 delete contested/00  => 
b: 00000000000000b0-2 put contested/00 {} => {}
b: 00000000000000b0-2 put! contested/15 {"b":"v6"} => {"b":"v6"}
a takes all that b holds
a: 00000000000000a0-3 retry contested/00 {} => {}
b takes epoch 1, and folds all that it holds into epoch 2
a takes all that b holds
a: 00000000000000a0-4 discard contested/00 {} => 
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
