package replica

import (
	"testing"
	"time"
)

// A newcomer is destroyed well before the ballot opens. One voter of three is lost afterwards.
func TestBugANewcomerThatHasBeenSilentGetsNoSeat(t *testing.T) {
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d")
	a, lost, newcomer := s[0], s[2], s[3]
	newcomer.node.Crash()
	a.world.Run(40 * time.Second)
	must(t, a.tryToCompact())
	lost.node.Crash()
	a.world.Run(5 * time.Minute)
	if err := a.tryToCompact(); err != nil {
		t.Errorf("the voters are %v, and two of the three that could ever vote cannot compact: %v", a.members.VoterNames(), err)
	}
}
