package sim

import "testing"

func TestBugABatchOutlastsALostTakeover(t *testing.T) {
	steps, err := parseTale(`a: a0-1 put! lease/00 for 15000 ms {"a":"v1"} => {"a":"v1"}
c takes all that a holds
c: c0-1 patch contested/02 {} => {}
b takes all that c holds
b: b0-2 patch! lease/00 for 1000 ms {"a":"v2"} => {"a":"v2"}
b: b0-2 patch plain/03 {"a":"v3"} => {"a":"v3"}
c: c0-4 patch! lease/01 for 15000 ms {"a":"v4"} => {"a":"v4"}
c: c0-4 increment contested/02 {"n0":32} => {"n0":32}
c: c0-4 put lease/00 for 4000 ms {} => {}
a takes all that c holds
a: a0-2 put! lease/00 for 1000 ms {"a":"v5"} => {"a":"v5"}
c does nothing
a: a0-3 patch! lease/00 for 1000 ms {"a":"v7"} => {"a":"v7"}
c: c0-5 put lease/00 for 15000 ms {} => {}
a: a0-4 delete lease/00  => 
a: a0-5 put! lease/00 for 15000 ms {"a":"v8"} => {"a":"v8"}
b: b0-3 delete contested/02  => 
`)
	if err == nil {
		err = steps.tell(nil)
	}
	if err != nil {
		t.Fatal(err)
	}
}
