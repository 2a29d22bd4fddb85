package crdt_test

import "testing"

func TestBugAFoldTakesNoOvertakenRenewalOffTheList(t *testing.T) {
	w := tell(t, `
		e put note {}
		d sync e
		d put k {"w":1} ; patch note {"n":1}
		a overhear d // this batch waits to the end, so no fold ends what has expired
		a compact
		c put log {}
		b sync c
		b put k {"x":1} ttl=1000
		b patch k {"x":2} ttl=2000 ; patch log {"n":1}
		b patch k {"x":3} ttl=3000
		a put k {"z":1} ttl=500
		a overhear b // the first renewal waits for the log
		a wait 10000
		a put k {"y":1}
		a shows k {"y":1}, expired {"x":3}, expired {"z":1}, orphaned {"w":1}
		a discard k 2
		a shows k {"y":1}, expired {"z":1}, orphaned {"w":1}
		a sync b`)
	a := w.depots["a"]
	before := w.view(a).describe("k")
	w.compact(a)
	if after := w.view(a).describe("k"); before != after {
		t.Errorf("the fold changed [%s] to [%s]", before, after)
	}
}
