package crdt

import "testing"

// The renewal yields to the takeover. The batch before it does not, and the takeover loses to that.
func TestBugARenewalOrATakeoverStands(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, true, minute)
	o.writeFor(o.home, Patch, `{}`, true, minute)
	o.heal()
	o.batch(o.office, o.edit("k", Patch, `{"berth":1}`, false, 0), o.edit("berth", Put, `{}`, true, 0))
	o.batch(o.home, o.edit("k", Patch, `{}`, true, day), o.edit("log", Put, `{}`, false, 0))
	o.now += 2 * minute
	o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
	if state := o.heal().At(o.now); !state.Exists() {
		t.Fatalf("neither the renewal nor the takeover stands: %s", describe(state))
	}
}
