package sim

import (
	"strings"
	"testing"
)

// B retries the entry of a batch that then stands after all, in a document that has expired.
func TestBugAFoldListsNoRetryThatWasNotListed(t *testing.T) {
	steps, err := parseTale(`
b: 00000000000000b0-2 patch! contested/02 for 4000 ms {"b":"v4"} => {"b":"v4"}
b: 00000000000000b0-2 patch contested/00 for 1000 ms {} => {}
a: 00000000000000a0-1 put contested/00 for 1000 ms {} => {}
c takes all that a holds
b: 00000000000000b0-3 put contested/00 {} => {}
a: 00000000000000a0-2 patch! contested/00 for 4000 ms {"a":"v29"} => {"a":"v29"}
a takes epoch 1, and folds all that it holds into epoch 2
b takes all that c holds
b: 00000000000000b0-4 discard contested/00 {} => 
b takes all that a holds
a restarts
b does nothing
b does nothing
c takes epoch 2, and folds all that it holds into epoch 3
b: 00000000000000b0-5 retry contested/00 {} => {}
a takes all that b holds
a takes all that c holds
a does nothing
a takes epoch 3, and folds all that it holds into epoch 4
`)
	if err != nil {
		t.Fatal(err)
	}
	var story strings.Builder
	if err := steps.tell(&story); err != nil {
		t.Fatalf("\n%s%v", &story, err)
	}
}
