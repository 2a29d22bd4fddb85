package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A region is cut off for just so long that one of its depots notices, and the others do not yet.
func TestBugADepotThatWasOfflineIsStaleUntilItHasCaughtUp(t *testing.T) {
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
	a, region := s[0], s[4:]
	a.world.Run(time.Minute)
	split(region...)
	a.writeBulk()
	var noticed *depot
	a.world.RunUntil(func() bool {
		for _, d := range region {
			if d.state == api.StateOffline {
				noticed = d
			}
		}
		return noticed != nil
	}, time.Minute)
	if noticed == nil {
		t.Fatal("nobody noticed the cut")
	}
	a.world.Heal()
	for _, d := range region {
		d.thinLink()
	}
	neverFreshWithoutLast(noticed)
}
