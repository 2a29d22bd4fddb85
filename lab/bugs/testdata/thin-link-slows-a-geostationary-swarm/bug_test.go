package sim

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// It plays up to 600 histories, 30 at a time, until one fails.
func TestBugAThinLinkSlowsNoOtherGeostationaryDepot(t *testing.T) {
	*histories = 1200
	wide := simnet.GEO
	wide.UplinkBytesPerSec = 0
	for ; *firstSeed <= 600 && !t.Failed(); *firstSeed += 30 {
		t.Run(fmt.Sprint("from", *firstSeed), func(t *testing.T) { playThin(t, (*swarm).thinDownlink, wide) })
	}
}
