package relay

import (
	"testing"
	"time"

	"tideline/internal/host/hosttest"
	"tideline/internal/merge"
)

const pieceChanges = 10_000

// backlog gives the first node that many runs, which no store will join.
func (s *swarm) backlog(pieces, bytes int) {
	for _, n := range s.nodes {
		n.piece = pieceChanges
	}
	for range pieces {
		s.nodes[0].blob(pieceChanges, bytes)
	}
	s.nodes[0].Reset()
}

func TestEachPieceIsReadOnceAndPassedOn(t *testing.T) {
	s := newSwarm(t, 1, 3, hosttest.LEO, Config{})
	s.backlog(20, 200_000)
	s.nodes[1].join(s.nodes[0])
	s.nodes[2].join(s.nodes[1])
	if s.Run(time.Second); s.nodes[0].Shared() {
		t.Error("the backlog counts as shared while it is being sent")
	}
	s.await(s.nodes, 10*time.Second)
	if s.Run(time.Second); !s.nodes[0].Shared() {
		t.Error("the backlog does not count as shared once it has arrived")
	}
	if n, wasted := s.sum(scans), s.sum(func(s Stats) uint64 { return s.WastedRunBytes }); n != 20 || wasted > 0 {
		t.Errorf("%d scans for 20 pieces, and %d bytes wasted", n, wasted)
	}
}

func TestAFetchDoesNotWaitForOneThatIsFurtherBehind(t *testing.T) {
	s := newSwarm(t, 1, 3, hosttest.LEO, Config{RunBytes: 1})
	source, far, near := s.nodes[0], s.nodes[1], s.nodes[2]
	s.backlog(40, 500_000)
	near.clock[source.writer] = 39 * pieceChanges
	near.Reset()
	far.join(source)
	s.Run(time.Second)
	near.join(source)
	s.await([]*node{near}, 2*time.Second)
	s.await(s.nodes, 30*time.Second)
	if n := s.sum(scans); n > 41 {
		t.Errorf("%d scans for 41 pieces", n)
	}
}

func TestASourceThatKeepsBringingPiecesIsKept(t *testing.T) {
	s := newSwarm(t, 1, 3, hosttest.LEO, Config{})
	s.backlog(40, 1_000_000)
	s.nodes[1].clock = s.all()
	s.nodes[1].Reset()
	asker := s.nodes[2]
	asker.join(s.nodes[0])
	asker.join(s.nodes[1])
	s.await(s.nodes, time.Minute)
	if stalls := asker.Stats().Stalls; stalls > 0 {
		t.Errorf("gave up on a working source %d times", stalls)
	}
}

func TestTheTailDoesNotTakeOverAfterAPiece(t *testing.T) {
	const smallGap = 10
	s := newSwarm(t, 1, 2, hosttest.LAN, Config{SmallGap: smallGap})
	source, asker := s.nodes[0], s.nodes[1]
	source.piece = 10 * smallGap
	for range 5 * source.piece {
		source.Publish([]merge.Span{source.blob(1, 10)})
	}
	asker.join(source)
	s.await(s.nodes, time.Second)
	if spans := asker.Stats().SpansIn; spans != 5 {
		t.Errorf("5 pieces came as %d spans", spans)
	}
}

func TestABusyStoreHoldsUpRunsButNotLiveChanges(t *testing.T) {
	const backlogs, runBytes = 12, 200_000
	s := newSwarm(t, 1, backlogs+2, hosttest.LEO, Config{})
	source, slow := s.nodes[backlogs], s.nodes[backlogs+1]
	s.seed(s.nodes[:backlogs], runBytes, false)
	for _, n := range s.nodes[:backlogs] {
		n.join(source)
	}
	s.await(s.nodes[:backlogs+1], time.Minute)
	slow.join(source)
	s.RunUntil(func() bool { return slow.Stats().RunsIn > 0 }, time.Minute)
	slow.busy = true
	s.Run(5 * time.Second)
	source.write()
	s.Run(time.Second)
	if got := slow.Stats(); slow.clock[source.writer] != 1 || got.RunsIn != 1 || got.RunsParked == 0 || got.RunBytesIn > backlogs*runBytes/2 {
		t.Errorf("while busy: %+v", got)
	}
	slow.busy = false
	s.await(s.nodes, time.Minute)
	if got := slow.Stats(); got.RunsIn != backlogs || got.RunBytesIn > backlogs*runBytes*11/10 {
		t.Errorf("in the end: %+v", got)
	}
}

func TestRunsLeaveTheLoopTimeForLiveChanges(t *testing.T) {
	s := newSwarm(t, 1, 2, hosttest.LAN, Config{})
	n := s.nodes[0]
	n.join(s.nodes[1])
	stop := s.load(s.nodes[1:], 2*busyRate)
	s.Run(3 * time.Second)
	// No time passes in a simulated turn, so the test says what the runs took.
	n.parked.spend(s.Now().Add(-time.Second/2), s.Now())
	if n.swamped() {
		t.Error("a short burst of runs counts as too much")
	}
	n.parked.spend(s.Now().Add(-time.Hour), s.Now())
	if !n.swamped() {
		t.Error("a long one does not")
	}
	if s.Run(5 * time.Second); n.swamped() {
		t.Error("a pause in the midst of a run is paid for in full")
	}
	stop()
	s.Run(3 * time.Second)
	if n.parked.spend(s.Now().Add(-time.Minute), s.Now()); n.swamped() {
		t.Error("runs wait although nothing else does")
	}
}

func TestADepotDoesNotSendEveryPieceToEveryNeighbour(t *testing.T) {
	const pieces, bytes = 20, 100_000
	path := hosttest.LEO
	path.UplinkBytesPerSec /= 5
	s := newSwarm(t, 1, 20, path, Config{})
	s.backlog(pieces, bytes)
	s.rings(4, s.nodes)
	s.await(s.nodes, time.Minute)
	if sent := s.nodes[0].Stats().BytesOut; sent > 3*pieces*bytes {
		t.Errorf("it sent its backlog %.1f times", float64(sent)/(pieces*bytes))
	}
}

func TestAFewHeavyChangesTravelAsTheirNetEffect(t *testing.T) {
	for name, bytes := range map[string]int{"that fit a live frame": maxLiveBytes / 2, "that do not": 2 * maxLiveBytes} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 2, hosttest.LEO, Config{})
			source, asker := s.nodes[0], s.nodes[1]
			for range 2 * heavyGap {
				source.Publish([]merge.Span{source.blob(1, bytes)})
			}
			asker.join(source)
			s.await(s.nodes, time.Minute)
			if spans := asker.Stats().SpansIn; spans != 1 {
				t.Errorf("they came as %d spans", spans)
			}
		})
	}
}
