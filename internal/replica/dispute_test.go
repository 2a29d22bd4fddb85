package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A depot gives up a write that an absent one holds. The third fails before any epoch, and the absent one returns.
func TestADepotWithAWriteThatOthersGaveUpIsStaleUntilAnEpochDecides(t *testing.T) {
	t.Parallel()
	// With many batches more, one mark stands for the write and for the changes after it, and the ship is sent that mark.
	for _, lostBatches := range []int{0, 3} {
		t.Run(fmt.Sprint(lostBatches, " batches follow"), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, "a", "hurt", "ship")
			a, hurt, ship, world := s[0], s[1], s[2], s[0].world
			c := &convoy{all: s, home: a, hurt: hurt, ship: ship}
			a.compactNow()
			awaitCurrent(s...)
			world.Isolate(a.node)
			hurt.sendEdit(api.Put, "lost", bulky("QZXJKVWY"))
			c.leaves(ship)
			for range lostBatches {
				c.doomed(slices.Repeat([]api.Edit{add(1)}, 900)...)
			}
			hurt.sendEdit(api.Put, "sound", `{}`)
			for _, marking := range append(c.doomedMarkings, "QZXJKVWY") {
				hurt.crashAndSpoil(marking)
			}
			world.Heal()
			hurt.start()
			a.await("the sound write shows", func() bool { return a.shows("sound") })
			a.node.Kill()

			was := hurt.epoch
			for range 2 {
				ship.start()
				world.Run(time.Minute)
				if hurt.epoch != was || hurt.shows("lost") || !ship.shows("lost") || !ship.shows("sound") {
					t.Fatal("the two do not differ")
				}
				status := ship.Status(false)
				if _, read := ship.get("lost"); !read.Stale || !status.Stale || !slices.Contains(status.AlarmCodes, api.AlarmWritesDisputed) {
					t.Errorf("the ship's read is stale: %t, and its status is %+v", read.Stale, status)
				}
				if hurt.Status(false).Stale {
					t.Error("the depot that gave the write up is stale too")
				}
				ship.node.Kill()
			}

			ship.start()
			a.start()
			a.await("an epoch decides", func() bool { return a.epoch != was })
			world.Run(time.Minute)
			for _, d := range s {
				if d.Status(false).Stale || d.shows("lost") != a.shows("lost") || d.shows("lost") == (len(d.quarantine()) > 0) {
					t.Errorf("%s shows the write: %t, lists %q, and is %s", d.node.Name, d.shows("lost"), d.spellQuarantine(), d.Describe())
				}
			}
		})
	}
}
