package sim

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestBugAThinLinkSlowsNoOtherGeostationaryDepot(t *testing.T) {
	*histories = 1200
	wide := simnet.GEO
	wide.UplinkBytesPerSec = 0
	playThin(t, (*swarm).thinDownlink, wide)
}
