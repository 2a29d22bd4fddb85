package replica

import (
	"testing"
	"time"
)

// One copy of the writes is 23 s of this uplink, which the depot has not been told of.
func TestManySmallWritesCrossAnUnknownThinUplinkInAMinute(t *testing.T) {
	swarm := newSwarmOf(t, 9)
	thin := swarm[8]
	thin.world.Run(10 * time.Second)
	thin.node.Path.UplinkBytesPerSec = 64_000 / 8
	thin.putPhotos(60, 4000)
	thin.spread(swarm, time.Minute)
}
