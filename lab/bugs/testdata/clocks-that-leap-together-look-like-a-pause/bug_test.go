package replica

import (
	"testing"
	"time"
)

func TestBugClocksAreSetWhileAHoldsDepotIsAway(t *testing.T) {
	s := newSwarmOf(t, 3)
	s[2].holdFor(30 * time.Minute)
	s[2].world.Isolate(s[2].node)
	setClocks(time.Hour, s...)
	if !s[0].showsHold() {
		t.Error("the hold is absent before its deadline")
	}
}
