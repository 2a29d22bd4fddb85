package sim

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

func TestBugADeleteTakesTheOriginalOfARetriedIncrement(t *testing.T) {
	steps, err := parseTale(`c: c0-1 put! contested/00 {"a":"v1"} => {"a":"v1"}
d: d0-1 increment contested/00 {"n0":32} => {"n0":32}
a takes all that c holds
a takes all that d holds
a: a0-1 retry contested/00 {"n0":32} => {"a":"v1","n0":32}
c takes all that a holds
c: c0-2 delete contested/00  => 
d takes epoch 1, and folds all that it holds into epoch 2
b takes all that a holds
b takes all that d holds
b: b0-1 discard contested/00 {"a":"v1"} => {"n0":32}
b takes epoch 2, and folds all that it holds into epoch 3
b takes all that c holds
`)
	if err != nil {
		t.Fatal(err)
	}
	teller := newTeller(0)
	teller.model.epochs[0].Format = epoch.Format8
	for _, step := range steps {
		if err := teller.play(step); err != nil {
			t.Fatal(err)
		}
	}
}
