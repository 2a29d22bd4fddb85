package replica

import (
	"testing"
	"time"
)

func TestBugAMachineIsOffWhileTheClocksAreSet(t *testing.T) {
	s := newSwarmOf(t, 5)
	off, away := s[3], s[4]
	away.holdFor(30 * time.Minute)
	away.world.Isolate(away.node)
	off.node.Crash()
	setClocks(time.Hour, s...)
	off.start()
	off.world.Run(time.Minute)
	if s[0].showsHold() && !off.showsHold() {
		t.Error("the hold is absent before its deadline")
	}
}
