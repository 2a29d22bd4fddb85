package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/memfs"
)

// The founder is put back on a copy from before anybody joined, while the others are out of reach.
func TestBugASoleVoterOnAnOldCopyMakesNoSecondSuccessor(t *testing.T) {
	for _, kind := range []string{"with no peer", "meeting only an empty disk"} {
		t.Run(kind, func(t *testing.T) {
			s := newlyFounded(t, "a", "b", "c")
			founder, wiped, other := s[0], s[1], s[2]
			old := founder.disk.Clone()
			for _, d := range s {
				d.start()
			}
			awaitCurrent(s...)
			founder.increment("first")
			founder.compactNow()
			awaitCurrent(s...)

			founder.node.Crash()
			wiped.node.Crash()
			founder.world.Run(time.Minute)
			split(other)
			if kind == "meeting only an empty disk" {
				founder.seed = wiped
				wiped.restartOn(memfs.New(2))
			}
			founder.restartOn(old)
			founder.world.Run(time.Minute)
			if founder.tryToCompact() == nil {
				t.Errorf("epoch 1 has two successors: %s and %s", other.epoch, founder.epoch)
			}
		})
	}
}
