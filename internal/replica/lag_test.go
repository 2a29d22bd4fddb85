package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The hold comes behind three photos, each of which takes about as long to cross as a node may lag.
func TestADepotOnAThinLinkStaysStaleUntilItHasTheOldChangesThatItKnowsOf(t *testing.T) {
	t.Parallel()
	for _, flaps := range []bool{false, true} {
		s := newSwarm(t, "hub", "ship")
		hub, ship := s[0], s[1]
		ship.node.Path.DownlinkBytesPerSec = 256_000 / 8
		hub.putPhotos(3, 700_000)
		hub.increment("last")
		began := hub.node.Now()
		if flaps {
			hub.world.After(20*time.Second, func() { hub.world.CutOff(ship) })
			hub.world.After(35*time.Second, hub.world.Heal)
		}
		hub.world.Await("the hold has come", 5*time.Minute, []*depot{ship}, func(*depot) bool {
			_, denied, view := ship.readLast()
			age, status := hub.node.Now().Sub(began).Seconds(), ship.Status(false)
			if denied && !view.Stale && age > 17 {
				t.Fatalf("it is fresh, and lacks a change that is %.0f s old", age)
			}
			if knows := len(ship.relay.Offers()) > 0; denied && knows && status.LagSeconds > 0 && status.LagSeconds < age-2 {
				t.Fatalf("it lacks a change that is %.0f s old, and gives its lag as %.1f s", age, status.LagSeconds)
			}
			return !denied
		})
		awaitCurrent(s...)
	}
}

func TestADepotThatRestartsBesideAThinUplinkDoesNotWaitForItsBacklog(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "ship")
	a, ship := s[0], s[3]
	ship.node.Path.UplinkBytesPerSec = 128_000 / 8
	ship.writeNoise(5000)
	a.world.Run(5 * time.Second)
	a.restartOn(a.disk)
	a.world.Run(20 * time.Second)
	for range 30 {
		if a.world.Run(time.Second); a.state != api.StateCurrent {
			t.Fatalf("it is %s", a.state)
		}
	}
	if status := a.Status(false); status.LagSeconds < 45 || !a.hasAlarm("to leave ship,") || !ship.hasAlarm("this depot, ship,") {
		t.Errorf("its lag is %.0f s, its alarms are %q, and the ship's %q", status.LagSeconds, status.Alarms, ship.Status(false).Alarms)
	}
	for _, m := range ship.Members() {
		if m.LagSeconds > 5 {
			t.Errorf("%s is listed as lagging by %.0f s", m.Name, m.LagSeconds)
		}
	}
}

func TestADepotWhoseLinksAreAllClosedIsStaleAtOnce(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	c := s[2]
	s[0].node.Kill()
	s[1].node.Kill()
	c.await("it has no neighbour", func() bool { return len(c.mesh.Neighbours()) == 0 })
	if status := c.Status(false); !c.mesh.InMajority() || !status.Stale || status.State != api.StateOffline {
		t.Errorf("it is %s, and its lease holds: %t", status.State, c.mesh.InMajority())
	}
}
