package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// These tests hold every kind of transfer to one rule: an outage or a restart repeats at most a window of it.

const (
	// A transfer of [backlogBytes] needs four spells.
	spell, longOutage = 20 * time.Second, 80 * time.Second
	// windowBytes is what may be on its way to the ship, and unsavedBytes what it may have had since it last saved.
	windowBytes, unsavedBytes = 4 * shipBytesPerSec, 3 * shipBytesPerSec
)

// crossing is a transfer over the link of the last depot of a swarm, which is cut off until it begins.
type crossing struct {
	swarm    []*depot
	from, to *depot
	isDone   func() bool
}

func (c crossing) ship() *depot { return c.swarm[len(c.swarm)-1] }

// check has something happen in each outage, which may cost so many more bytes.
func (c crossing) check(mayCostBytes int64, meanwhile func()) {
	ship := c.ship()
	ship.t.Helper()
	moved := func() int64 {
		if ship == c.from {
			return ship.node.Sent.Total()
		}
		return ship.node.Received.Total()
	}
	before, outages := moved(), int64(0)
	for ship.world.Heal(); !ship.world.RunUntil(c.isDone, spell); ship.world.Heal() {
		if outages++; outages > 6 {
			ship.t.Fatalf("it is not done after %d bytes", moved()-before)
		}
		ship.world.CutOff(ship)
		meanwhile()
		ship.world.Run(longOutage)
	}
	if got, most := moved()-before, backlogBytes*11/10+outages*(windowBytes+mayCostBytes); got > most || outages < 2 {
		ship.t.Errorf("%d bytes crossed in %d spells, where %d may", got, outages+1, most)
	}
}

func shipCutOff(t *testing.T, depots int) (swarm []*depot, ship *depot) {
	swarm = newSwarmOf(t, depots)
	ship = swarm[depots-1]
	ship.world.CutOff(ship)
	ship.world.Run(20 * time.Second)
	ship.onShipsLink()
	return swarm, ship
}

func backlogCrossing(swarm []*depot, from, to *depot) crossing {
	from.writeLongBacklog()
	last := from.store.Clock()
	return crossing{swarm, from, to, func() bool { return to.store.Clock().Includes(last) }}
}

// differenceCrossing is of neighbouring keys, so that one range is most of it.
func differenceCrossing(t *testing.T, depots int) crossing {
	swarm, ship := shipCutOff(t, depots)
	swarm[0].writeLongBacklog()
	swarm[0].spread(swarm[:depots-1], time.Minute)
	swarm[0].compactNow()
	first := swarm[0].epoch.Number
	return crossing{swarm, swarm[0], ship, func() bool { return ship.epoch.Number >= first }}
}

var crossings = map[string]func(*testing.T) crossing{
	"a difference": func(t *testing.T) crossing { return differenceCrossing(t, 4) },
	"a run to the ship": func(t *testing.T) crossing {
		swarm, ship := shipCutOff(t, 3)
		return backlogCrossing(swarm, swarm[0], ship)
	},
	"a run from the ship": func(t *testing.T) crossing {
		swarm, ship := shipCutOff(t, 2)
		return backlogCrossing(swarm, ship, swarm[0])
	},
	"a hand-in": func(t *testing.T) crossing {
		swarm, ship := shipBehind(t, 4*time.Minute)
		ship.node.FindsRates = true // or its receipts would wait behind the fetch
		c := backlogCrossing(swarm, ship, swarm[0])
		ship.world.Heal()
		ship.await("it is due", ship.giver.IsMidway)
		return c
	},
}

func TestARestartAtEitherEndRepeatsAtMostAWindow(t *testing.T) {
	t.Parallel()
	for name, begin := range crossings {
		for _, who := range []string{"the ship", "the others"} {
			t.Run(name+", "+who, func(t *testing.T) {
				t.Parallel()
				c := begin(t)
				c.check(unsavedBytes, func() {
					for _, d := range c.swarm {
						if (d == c.ship()) == (who == "the ship") {
							d.restartOn(d.disk)
						}
					}
				})
				c.ship().world.Run(time.Minute)
				for _, d := range c.swarm {
					if _, err := d.disk.Open("partial"); err == nil && c.ship().state == api.StateCurrent {
						t.Errorf("%s still has what it saved", d.node.Name)
					}
				}
			})
		}
	}
}

func TestAnEpochInEachOutageRepeatsAtMostAWindowOfAFetch(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		depots   int
		restarts bool
	}{{4, false}, {4, true}, {9, false}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			fetch, mayCostBytes := differenceCrossing(t, c.depots), int64(0)
			if c.restarts {
				mayCostBytes = unsavedBytes
			}
			fetch.check(mayCostBytes, func() {
				for i := 0; i < backlogDocs; i += 100 {
					fetch.from.increment(fmt.Sprint("photo/", i))
				}
				fetch.from.world.Run(20 * time.Second)
				if fetch.from.compactNow(); c.restarts {
					fetch.to.restartOn(fetch.to.disk)
				}
			})
		})
	}
}
