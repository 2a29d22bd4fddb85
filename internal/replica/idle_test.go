package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// The paused depot begins to fetch the epoch, and has folded it by the time that its neighbours answer.
func TestASwarmFallsQuietAfterAPauseInACompaction(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 5)
	world, paused := swarm[0].world, swarm[4]
	for round := range time.Duration(6) {
		swarm[0].increment("k")
		world.Run(time.Second)
		paused.node.Pause()
		swarm[0].compactNow()
		world.Run(round * 300 * time.Millisecond)
		paused.node.Resume()
		awaitCurrent(swarm...)
		world.Run(5 * time.Second)
		before := paused.node.Sent[host.TopicRejoin]
		if world.Run(10 * time.Second); paused.node.Sent[host.TopicRejoin] != before {
			t.Fatalf("round %d: it sent %d bytes about snapshots in ten idle seconds", round, paused.node.Sent[host.TopicRejoin]-before)
		}
	}
}
