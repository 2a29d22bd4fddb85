package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Once TCP and TLS have taken their two round trips, a short return needs one more to get everything, and a half to hand in.
func TestAShortReturnEndsARoundTripAndAHalfAfterItsLinkIsUp(t *testing.T) {
	t.Parallel()
	const roundTrip = 1260 * time.Millisecond
	for _, c := range []struct {
		version     host.Version
		epochs      int
		gets, gives float64
	}{{host.Version12, 0, 1, 1.5}, {host.Version12, 2, 1, 1.5}, {host.Version11, 0, 2, 2.5}, {host.Version11, 2, 3, 3.5}} {
		t.Run(fmt.Sprintf("protocol %d, %d epochs", c.version, c.epochs), func(t *testing.T) {
			t.Parallel()
			swarm := newSwarmOf(t, 3)
			shore, ship, world := swarm[0], swarm[2], swarm[0].world
			world.CutOff(ship)
			world.Run(20 * time.Second)
			for _, d := range swarm {
				d.node.Path = simnet.Path{Delay: time.Millisecond}
			}
			ship.node.Path.Delay, ship.node.DialOnly, ship.node.NewestVersion = roundTrip/2, true, c.version
			for range c.epochs {
				shore.putPhotos(20, 100)
				shore.compactNow()
			}
			shore.putPhotos(20, 120)
			swarm[1].increment("theirs")
			ship.increment("ours")
			world.Run(5 * time.Second)
			theirs, ours := shore.store.Clock(), ship.store.Clock()

			world.Heal()
			ship.await("a link is up", func() bool { return len(ship.links) > 0 })
			began, took := world.Elapsed(), map[string]float64{}
			ship.await("it has returned", func() bool {
				for what, holds := range map[string]bool{
					"gets":  ship.epoch == shore.epoch && ship.store.Clock().Includes(theirs),
					"gives": shore.store.Clock().Includes(ours) || swarm[1].store.Clock().Includes(ours),
				} {
					if holds && took[what] == 0 {
						took[what] = float64(world.Elapsed()-began) / float64(roundTrip)
					}
				}
				return len(took) == 2
			})
			t.Logf("it gets in %.2f round trips, and gives in %.2f", took["gets"], took["gives"])
			if took["gets"] > c.gets+0.25 || took["gives"] > c.gives+0.25 {
				t.Error("that is too many")
			}
			if awaitCurrent(swarm...); c.version > host.Version11 && ship.rejoin.Stats().DuplicateBytes > 0 {
				t.Errorf("%d bytes of the difference came twice", ship.rejoin.Stats().DuplicateBytes)
			}
		})
	}
}
