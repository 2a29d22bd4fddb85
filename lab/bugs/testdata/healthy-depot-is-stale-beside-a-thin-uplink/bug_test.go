package sim

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// It plays up to 400 histories, eight at a time, until one fails.
func TestBugAThinUplinkKeepsNoOtherDepotStale(t *testing.T) {
	for *firstSeed = 44; *firstSeed < 444 && !t.Failed(); *firstSeed += 8 {
		t.Run(fmt.Sprint("from", *firstSeed), func(t *testing.T) { playThin(t, (*swarm).thinUplink, simnet.LAN, simnet.LEO) })
	}
}
