package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// One copy of the writes takes the uplink of 3 Mbit/s almost as long as they take to make.
// About one history in ten misses the minute, so this plays many.
func TestSteadyWritesCrossAThinUplinkInAMinute(t *testing.T) {
	for history := range time.Duration(40) {
		swarm := newSwarmOf(t, 9)
		for _, d := range swarm {
			d.node.Path = simnet.GEO
		}
		thin := swarm[8]
		thin.world.Run(40*time.Second + history*time.Second)
		thin.putPhotosEvery(100*time.Millisecond, 600, 48_000)
		thin.spread(swarm, time.Minute)
	}
}
