package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A depot gives up a write that an absent one holds. The third fails before any epoch, and the absent one returns.
func TestTwoDepotsAgreeOnAWriteThatOneGaveUp(t *testing.T) {
	s := newSwarm(t, "a", "hurt", "ship")
	a, hurt, ship, world := s[0], s[1], s[2], s[0].world
	a.compactNow()
	awaitCurrent(s...)
	world.Isolate(a.node)
	hurt.sendEdit(api.Put, "lost", bulky("QZXJKVWY"))
	hurt.sendEdit(api.Put, "sound", `{}`)
	ship.await("the ship has them", func() bool { return ship.shows("sound") })
	world.Run(2 * time.Second)
	ship.node.Kill()
	hurt.crashAndSpoil("QZXJKVWY")
	world.Heal()
	hurt.start()
	a.await("the sound write shows", func() bool { return a.shows("sound") })
	a.node.Kill()
	ship.start()
	world.Run(5 * time.Minute)
	if !hurt.Status(false).Stale && !ship.Status(false).Stale && hurt.shows("lost") != ship.shows("lost") {
		t.Errorf("BUG: both are current, and only one shows the write. The quarantine has %q", hurt.spellQuarantine())
	}
}
