package leafsim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestAShipStaysAwayWhenItsHubIsSoonBack(t *testing.T) {
	for _, outage := range []time.Duration{0, 2 * time.Second, 5 * time.Second, 10 * time.Second} {
		s, ship := withShipAtA(t)
		s.Isolate(ship.Node)
		s.hubs[0].stop(false)
		s.awaitSeen(ship, api.StateAway, time.Minute, s.hubs[1:]...)
		s.Run(outage)
		s.hubs[0].start()
		for range 2000 {
			s.Run(10 * time.Millisecond)
			for _, d := range s.hubs[1:] {
				if got := d.sees(ship); got.InTouch() {
					t.Fatalf("\nFAULT: %s calls the ship %s again", d.Name, got.State)
				}
			}
		}
	}
}
