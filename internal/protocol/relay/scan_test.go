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
	s := newSwarm(t, seed, size, path, Config{ChunkBytes: 2 << 10})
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

func TestAGuessIsPackedOnlyIfItIsAskedFor(t *testing.T) {
	const writers = 10
	s := newSwarm(t, 1, writers+1, simnet.LEO, Config{})
	source, asker := s.nodes[0], s.nodes[writers]
	source.scanTime, source.scanRoom = 4*time.Second, writers
	s.seed(s.nodes[:writers], 1000, true)
	asker.join(source)
	s.Run(time.Second)
	// While the source scans, the asker gets all from another neighbour.
	asker.join(s.nodes[1])
	s.nodes[1].scanRoom = writers
	s.await([]*node{asker}, source.scanTime/2)
	s.Run(source.scanTime)
	if got := source.Stats(); got.Scans != 1 || got.RunsPacked != minWindow || got.TailBytes < writers*1000 {
		t.Errorf("after its scan: %+v", got)
	}
	if s.Run(keepGuessesFor); source.tail.unpacked.bytes != 0 {
		t.Errorf("%d bytes of guesses are kept for good", source.tail.unpacked.bytes)
	}
}

func TestAFetchDoesNotWaitForGoodForABusyNeighbourThatHasItAtHand(t *testing.T) {
	s := newSwarm(t, 1, 3+minWindow, simnet.LEO, Config{})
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
	if !s.RunUntil(func() bool { return asker.clock[idle.writer] > 0 }, 2*maxPutOff) {
		t.Error("a neighbour with nothing to do was never asked")
	}
}
