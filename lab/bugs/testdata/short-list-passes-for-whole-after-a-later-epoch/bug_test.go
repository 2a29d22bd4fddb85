package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
)

// A depot hands in its backlog and is cut off again. Epochs follow before any custodian has stood in for it.
func TestBugAListIsRefusedUntilItHasWhatAHomecomingDropped(t *testing.T) {
	c := newComeback(t, 17, 3, nil)
	stayer, returner := c.stayers[1], c.returners[0]
	c.idle = c.stayers
	stayer.setStatus("away", "seen")
	c.part(false)
	returner.setStatus("away", "beaten")
	stayer.setStatus("away", "wins")
	number, owner := stayer.epoch.Number+1, lapsed.BeatenOf(returner.node.Name)
	c.healUntil(func(s homecoming.Stats) bool { return s.Shards > 0 })
	c.world.Isolate(returner.node)
	stayer.await("it swaps", func() bool { return stayer.epoch.Number >= number })
	if b := stayer.manifest.OwnBacklogs()[returner.store.Writer()]; len(b) != 1 || b[0].Dropped.Count != 1 {
		t.Fatalf("cannot stage it: the fold dropped %+v", b)
	}
	for later := range 3 {
		misled := map[string]bool{}
		for range 4 {
			c.world.Run(500 * time.Millisecond)
			for _, d := range c.stayers {
				unlisted, sure := d.lapsed.Unlisted(owner, d.epoch.Number)
				if page, err := d.aside.ReadWhole(listOf(owner), aside.Query{}); sure && len(unlisted) == 0 && err == nil && len(page.Values) == 0 {
					misled[d.node.Name] = true
				}
			}
		}
		for _, d := range c.all {
			if d.lapsed.Stats().StoodIn > 0 {
				return
			}
		}
		if len(misled) > 0 {
			t.Errorf("%d epochs after the homecoming, %d of %d depots take an empty list for whole", later, len(misled), len(c.stayers))
		}
		stayer.increment("later")
		stayer.compactNow()
	}
	// Nothing is lost.
	c.world.Heal()
	returner.await("it has its value", func() bool { return len(returner.listed()) == 1 })
}
