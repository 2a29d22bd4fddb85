package crdt

import (
	"strings"
	"testing"
)

// Three batches each claim a key of their own, and renew a counter that they have seen. The first two lose.
func TestBugAThirdBatchMakesDueWhatTwoLosersHad(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.office, Increment, `{"n":1}`, false, 0)
	o.heal()
	o.batch(o.away, o.edit("a", Put, `{}`, true, 0), o.edit("b", Put, `{}`, true, 0))
	for _, key := range []string{"a", "b", "c"} {
		o.now += 1000
		o.batch(o.home, o.edit(key, Put, `{}`, true, 0), o.edit("k", Patch, `{}`, false, minute))
	}
	o.now += 2 * minute
	o.heal()
	if got := describe(o.home.state().At(o.now)); strings.Contains(got, `expired 2 {"n":1}`) {
		t.Errorf("the deadline's writer had seen the increment, which is listed: %s", got)
	}
}
