package replica

import (
	"testing"
	"time"
)

// A voter and a newcomer are removed, with no force. A depot that has yet to get those changes is then asked to compact.
func TestBugALaggingProposerSeatsNoRemovedNewcomer(t *testing.T) {
	s := newlyFounded(t, "a", "b", "c", "d")
	a, laggard := s[0], s[1]
	for _, d := range s[:3] {
		d.start()
	}
	awaitCurrent(s[:3]...)
	a.compactNow()
	s[3].start()
	awaitCurrent(s...)
	split(laggard)
	a.writeNoise(5000)
	must(t, a.remove("d"))
	must(t, a.remove("c"))
	a.world.Run(5 * time.Second)
	laggard.node.Path.DownlinkBytesPerSec = 200_000
	a.world.Heal()
	_ = laggard.tryToCompact() // it may refuse, so long as the swarm can go on
	a.world.Run(5 * time.Minute)
	if err := a.tryToCompact(); err != nil {
		t.Errorf("the voters are %v, and cannot compact: %v", a.members.VoterNames(), err)
	}
}
