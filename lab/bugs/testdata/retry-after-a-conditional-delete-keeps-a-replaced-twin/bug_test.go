package sim

import (
	"strings"
	"testing"
)

func TestBugARetryAfterADeleteKeepsNoReplacedTwin(t *testing.T) {
	steps, err := parseTale(`a: a0-1 put contested/00 {} => {}
b takes all that a holds
c takes all that a holds
a: a0-2 delete contested/00  => 
b: b0-1 put contested/00 {"b":"v2"} => {"b":"v2"}
c: c0-1 patch contested/00 {"b":"v3"} => {"b":"v3"}
a takes all that c holds
b takes all that a holds
a: a0-3 retry contested/00 {"b":"v3"} => {"b":"v3"}
b: b0-2 retry contested/00 {"b":"v2"} => {"b":"v2"}
b: b0-3 delete! contested/00  => 
a: a0-4 put contested/00 {"b":"v4"} => {"b":"v4"}
b: b0-4 patch contested/00 {"b":"v6"} => {"b":"v6"}
b: b0-5 retry contested/00 {"b":"v3"} => {"b":"v3"}
a takes all that b holds
`)
	if err != nil {
		t.Fatal(err)
	}
	if err := steps.tell(new(strings.Builder)); err != nil {
		t.Error(err)
	}
}
