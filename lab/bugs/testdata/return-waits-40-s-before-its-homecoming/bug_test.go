package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Three neighbours hold a backlog in 240 small runs, and each packs three a second. Together they would need 24 s.
func TestBugOneSourcePacksEveryRunWhileOthersIdle(t *testing.T) {
	s := newSwarm(t, 1, 4, simnet.LEO, sizes{})
	s.backlog(240, 200)
	asker := s.nodes[3]
	for _, n := range s.nodes[:3] {
		n.clock, n.jobTime = s.all(), 300*time.Millisecond
		n.Reset()
		asker.join(n)
	}
	s.await(s.nodes, time.Minute)
}
