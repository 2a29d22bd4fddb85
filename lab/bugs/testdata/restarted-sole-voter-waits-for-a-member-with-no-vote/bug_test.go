package replica

import (
	"testing"
	"time"
)

func TestBugARestartedSoleVoterCompactsWhileAMemberIsAway(t *testing.T) {
	s := newlyFounded(t, "office", "near", "away")
	office := s[0]
	for _, d := range s {
		d.noVote = d != office
		d.start()
	}
	awaitCurrent(s...)
	office.world.Run(15 * time.Second)
	s[2].node.Crash()
	must(t, office.tryToCompact())
	office.restartOn(office.disk)
	office.world.Run(2 * time.Minute)
	if err := office.tryToCompact(); err != nil {
		t.Errorf("with every voter in touch, it cannot compact: %v", err)
	}
}
