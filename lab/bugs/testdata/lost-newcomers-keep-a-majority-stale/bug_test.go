package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A newcomer is lost before any epoch has seated it, and so is one voter of three.
func TestBugAMajorityOfTheVotersIsCurrent(t *testing.T) {
	s := newlyFounded(t, "a", "b", "c", "d")
	a, lost, newcomer := s[0], s[2], s[3]
	for _, d := range s[:3] {
		d.start()
	}
	awaitCurrent(s[:3]...)
	a.compactNow()
	newcomer.start()
	awaitCurrent(s...)
	a.world.Run(10 * time.Second)
	lost.node.Crash()
	newcomer.node.Crash()
	a.world.Run(2 * time.Minute)
	if status := a.Status(false); len(status.Voters) != 3 {
		t.Fatalf("could not stage: the voters are %v", status.Voters)
	} else if status.State != api.StateCurrent {
		t.Errorf("two of the three voters are in touch, and one is %s", status.State)
	}
}
