package sim

import "testing"

func TestBugAFinalEntryOutlastsAWithdrawal(t *testing.T) {
	steps, err := parseTale(`a: 00000000000000a0-1 patch contested/00 {} => {}
c takes 00000000000000a0-1 alone, on epoch 1
c: 00000000000000c0-1 patch contested/00 {"b":"v18"} => {"b":"v18"}
a: 00000000000000a0-2 put contested/00 {"b":"v21"} => {"b":"v21"}
c takes all that a holds
a: 00000000000000a0-3 delete contested/00  => 
c takes epoch 1, and folds all that it holds into epoch 2
a takes epoch 2, and folds all that it holds into epoch 3
c lists and withdraws /b="v18" of contested/00
a does nothing
a takes all that c holds
`)
	teller := newTeller(0)
	for i := 0; i < len(steps) && err == nil; i++ {
		err = teller.play(steps[i])
	}
	if err != nil {
		t.Fatal(err)
	}
}
