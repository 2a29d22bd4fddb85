package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// What has left can no longer be sifted, so a depot that is cut off would have to send it all.
func TestNothingLeavesForADroppedNeighbourThatWasWaitingForTheUplink(t *testing.T) {
	s := line(t, 2, simnet.Path{Delay: scriptDelay}, sizes{})
	n := s.nodes[0]
	n.write()
	s.Run(5 * time.Second)
	n.cfg.Streaming = func(span crdt.Span) { t.Fatalf("change %d counts as sent", span.To) }

	waiting := n.byWriter[n.writer].subscriptions[0]
	n.out.hold(waiting)
	for range n.cfg.SmallGap + 1 {
		n.write()
	}
	n.DropNeighbour(waiting.peer.link)
	n.Relay.Tick()
}
