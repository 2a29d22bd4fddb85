package replica

import (
	"testing"
	"time"
)

// One copy of the writes takes this uplink as long as they take to make.
func TestSteadyWritesCrossAThinUplinkInAMinute(t *testing.T) {
	swarm := newSwarmOf(t, 9)
	thin := swarm[8]
	thin.world.Run(40 * time.Second)
	thin.node.Path.UplinkBytesPerSec = 256_000 / 8
	thin.putPhotosEvery(100*time.Millisecond, 600, 4000)
	thin.spread(swarm, time.Minute)
}
