package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// The founder is put back on an old copy. It catches up with b, which knows only of c. Then c, which knows of d and e, comes into reach.
func TestBugAFounderTakesInTheRosterOfItsSecondLaggard(t *testing.T) {
	s := newlyFounded(t, "a", "b", "c", "d", "e")
	founder, first, second, others := s[0], s[1], s[2], s[3:]
	for _, d := range s[:3] {
		d.start()
	}
	awaitCurrent(s[:3]...)
	founder.world.Run(15 * time.Second)
	old := founder.disk.Clone()
	first.node.Crash()
	for _, d := range others {
		d.start()
	}
	awaitCurrent(founder, second, others[0], others[1])
	founder.world.Run(15 * time.Second)
	split(second)
	founder.increment("first")
	founder.compactNow()
	awaitCurrent(founder, others[0], others[1])

	for _, d := range []*depot{founder, others[0], others[1]} {
		d.node.Crash()
	}
	founder.world.Run(30 * time.Second) // as a restore takes
	second.writeBulk()
	founder.thinLink() // so it has met c long before it has its roster
	split(founder, first)
	founder.restartOn(old)
	first.restartOn(first.disk)
	founder.world.Run(time.Minute)
	if founder.tryToCompact() == nil {
		t.Fatal("could not stage: it did not wait for c")
	}
	founder.world.Heal()
	for i := 0; i < 900 && founder.epoch.Number == 1; i++ { // so that no moment is missed
		founder.Compact(func(epoch.ID, error) {})
		founder.world.Run(100 * time.Millisecond)
	}
	if founder.epoch.Number != 1 && founder.epoch != others[0].epoch {
		t.Errorf("epoch 1 has two successors: %s and %s", others[0].epoch, founder.epoch)
	}
}
