package sim

import "testing"

func TestBugAnEditOutlastsTheBatchThatClearedAHoldAway(t *testing.T) {
	steps, err := parseTale(`b: b0-1 put! contested/03 for 1000 ms {"b":"v52"} =>
a takes all that b holds
b: b0-2 put! contested/01 {"a":"v70"} =>
a: a0-2 patch! contested/01 {"b":"v79"} =>
a: a0-2 patch contested/03 {} =>
a: a0-3 patch contested/03 {"b":"v97"} =>
a takes all that b holds
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
