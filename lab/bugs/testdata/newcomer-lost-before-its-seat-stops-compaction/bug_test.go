package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// One voter of three and a newcomer are destroyed, while the epoch that will seat the newcomer is being made.
func TestBugANewcomerThatIsLostBeforeItsSeatStopsNothing(t *testing.T) {
	s := newlyFounded(t, "a", "b", "c", "d")
	a, lost, newcomer := s[0], s[2], s[3]
	for _, d := range s[:3] {
		d.start()
	}
	awaitCurrent(s[:3]...)
	a.compactNow()
	newcomer.start()
	awaitCurrent(s...)
	before := a.epoch
	a.foldTakes = time.Second
	a.Compact(func(epoch.ID, error) {})
	a.await("it folds", func() bool { return a.epochs.folding })
	lost.node.Crash()
	newcomer.node.Crash()
	if a.world.Run(time.Minute); a.epoch == before {
		t.Fatal("could not stage: the epoch was not made")
	}
	must(t, a.Front().RemoveMember(t.Context(), "d", true))
	if err := a.tryToCompact(); err != nil {
		t.Errorf("two of the three earlier voters are sound, and cannot compact: %v", err)
	}
}
