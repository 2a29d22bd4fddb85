package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// inTouch returns a swarm of which a third come back, each holding all of their
// backlog, and able to read only a third of it in one slow scan.
func inTouch(t *testing.T, seed uint64, size int, scanTime time.Duration) *swarm {
	const backlogBytes = 2_000_000
	path := simnet.LEO
	path.UplinkBytesPerSec /= 7 // as the backlog is a seventh of the target's
	s := newSwarm(t, seed, size, path, sizes{ChunkBytes: 2 << 10})
	back := s.nodes[:size/3]
	for _, n := range s.nodes {
		n.scanTime, n.scanRoom = scanTime, len(back)/3
	}
	s.seed(back, backlogBytes/len(back), true)
	s.rings(4, s.nodes)
	return s
}

func TestDepotsThatStayedInTouchShareTheScanning(t *testing.T) {
	const scanTime = 10 * time.Second
	s := inTouch(t, 1, 60, scanTime)
	// The links need 7.5 s, so nobody can have waited for a second scan.
	s.await(s.nodes, 2*scanTime)
}

func TestAFetchDoesNotWaitForGoodForABusyNeighbourThatHasItAtHand(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.LEO, sizes{})
	asker, idle, busy := s.nodes[0], s.nodes[1], s.nodes[2]
	// Only busy has these backlogs, and it takes so long over them that they fill the window.
	for _, n := range s.nodes[3:] {
		busy.clock[n.writer] = n.blob(100_000, 1000).To
	}
	busy.Reset()
	busy.scanTime = time.Hour
	asker.join(busy)
	s.Run(time.Second)

	s.seed([]*node{idle}, 1000, false)
	idle.join(busy)
	if !s.RunUntil(func() bool { return busy.clock[idle.writer] > 0 }, time.Minute) {
		t.Fatal("busy never had it")
	}
	idle.Reset() // it would have to scan again
	asker.join(idle)
	if !s.RunUntil(func() bool { return asker.clock[idle.writer] > 0 }, time.Minute) {
		t.Error("a neighbour with nothing to do was never asked")
	}
}

func TestADepotPacksItsOwnBacklogBeforeItUnpacksAnother(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
	slow, quick := s.nodes[0], s.nodes[1]
	s.seed(s.nodes, 100_000, false)
	slow.scanTime = 10 * time.Second
	slow.join(quick)
	s.Run(slow.scanTime)
	if w := slow.byWriter[quick.writer]; w.state != unpacking || w.have > 0 {
		t.Errorf("during its own scan it has %d of the other's changes, and is %v", w.have, w.state)
	}
	s.await(s.nodes, 5*time.Second)
}
