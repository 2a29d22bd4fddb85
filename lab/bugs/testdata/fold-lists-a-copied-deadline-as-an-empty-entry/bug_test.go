package crdt

import "testing"

// The first creation is cleared by the second's deadline, which a renewal has replaced.
func TestBugAFoldListsNoCopyOfADeadline(t *testing.T) {
	o := newOutage(t, "", false, 0)
	first, second := o.replicas[1], o.replicas[2]
	o.writeUnsure(first, Put, `{"ship":"Ada"}`, false, 1000)
	o.writeUnsure(second, Put, `{"ship":"Bea"}`, false, 15_000)
	o.sync(second, first)
	o.writeUnsure(second, Put, `{"ship":"Cleo"}`, true, 15_000)
	o.now += 15_000
	o.writeUnsure(first, Put, `{"ship":"Dora"}`, true, 1000)
	o.heal()
	before := describe(o.home.state().At(o.now))
	o.compact(o.home)
	if after := describe(o.home.state().At(o.now)); after != before {
		t.Errorf("the fold changed %s to %s", before, after)
	}
}
