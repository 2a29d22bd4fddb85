package sim

import (
	"strings"
	"testing"
)

func TestBugARemovedValueStaysGoneWhenItsOriginalFalls(t *testing.T) {
	steps, err := parseTale(`a: a0-1 put plain/02 {"b":"v135"} =>
b takes all that a holds
d: d0-1 increment! contested/04 {"n0":2048} =>
b: b0-2 put plain/02 {"b":"v469"} =>
b: b0-2 patch! contested/04 {"b":"v473"} =>
a takes all that b holds
c takes all that b holds
c takes all that d holds
c: c0-1 retry plain/02 {"b":"v469"} =>
a takes 00000000000000c0-1 alone, on epoch 1
a: a0-2 put plain/02 {} =>
a takes all that c holds
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
