package sim

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

func TestBugAFoldKeepsAnEmptyDocumentsVersion(t *testing.T) {
	steps, err := parseTale(`c: 00000000000000c0-1 patch! contested/00 {"a":"v3"} => {"a":"v3"}
b: 00000000000000b0-2 put! contested/00 for 4000 ms {"a":"v5"} => {"a":"v5"}
b: 00000000000000b0-2 patch contested/00 for 1000 ms {} => {"a":"v5"}
b: 00000000000000b0-4 patch! contested/00 for 1000 ms {"b":"v6"} => {"a":"v5","b":"v6"}
b: 00000000000000b0-4 patch contested/00 for ever {} => {"a":"v5","b":"v6"}
a takes all that c holds
a: 00000000000000a0-2 patch! contested/00 for 15000 ms {"a":"v11"} => {}
a: 00000000000000a0-2 put contested/00 for 4000 ms {} => {}
c: 00000000000000c0-2 patch! contested/00 for 1000 ms {"a":"v17"} => {"a":"v17"}
b takes all that a holds
c: 00000000000000c0-3 put! contested/00 {"b":"v14"} => {"b":"v14"}
c takes all that b holds
a takes 00000000000000b0-2 alone, on epoch 1
c: 00000000000000c0-4 retry contested/00 {"a":"v5"} => {"a":"v5"}
c takes epoch 1, and folds all that it holds into epoch 2
c: 00000000000000c0-5 patch contested/00 for ever {} => {}
b: 00000000000000b0-5 retry contested/00 {"a":"v5"} => {"a":"v5"}
c: 00000000000000c0-6 retry contested/00 {"b":"v6"} => {"b":"v6"}
a: 00000000000000a0-3 retry contested/00 {"a":"v5"} => {"a":"v5"}
b: 00000000000000b0-6 retry contested/00 {"b":"v6"} => {"b":"v6"}
b takes 00000000000000a0-3 alone, on epoch 1
b: 00000000000000b0-7 delete contested/00  => 
a takes all that b holds
a takes all that c holds
a does nothing
a takes epoch 2, and folds all that it holds into epoch 3
`)
	if err != nil {
		t.Fatal(err)
	}
	teller := newTeller(0)
	teller.model.epochs[0].Format = epoch.Format9
	for _, s := range steps {
		if err := teller.play(s); err != nil {
			t.Fatal(err)
		}
	}
}
