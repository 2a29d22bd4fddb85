package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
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
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	s.backlog(20, 200_000)
	s.nodes[1].join(s.nodes[0])
	s.nodes[2].join(s.nodes[1])
	s.Run(time.Second)
	s.await(s.nodes, 10*time.Second)
	s.Run(time.Second)
	if n, wasted := s.sum(scans), s.sum(func(s Stats) uint64 { return s.WastedRunBytes }); n != 20 || wasted > 0 {
		t.Errorf("%d scans for 20 pieces, and %d bytes wasted", n, wasted)
	}
}

// Each run that must be asked for costs two round trips, so forty of them would take about a minute.
func TestRunsArePackedAheadThoughLaterOnesAreHeldForAnotherNeighbour(t *testing.T) {
	const lacked = 40
	s := newSwarm(t, 1, 3, simnet.GEO, sizes{})
	source, near, far := s.nodes[0], s.nodes[1], s.nodes[2]
	s.backlog(lacked+maxSequels, 500)
	near.clock[source.writer] = lacked * pieceChanges
	near.Reset()
	near.join(source)
	s.await(s.nodes[:2], time.Minute)
	far.join(source)
	s.await(s.nodes, 30*time.Second)
}

func TestRunsArePackedAheadForEachOfTwoNeighboursThatAreFarApart(t *testing.T) {
	const pieces = 60
	s := newSwarm(t, 1, 3, simnet.GEO, sizes{})
	source, near, far := s.nodes[0], s.nodes[1], s.nodes[2]
	s.backlog(pieces, smallJobBytes) // so that each takes a job
	near.clock[source.writer] = pieces / 2 * pieceChanges
	near.Reset()
	source.jobTime = 300 * time.Millisecond
	near.join(source)
	far.join(source)
	s.RunUntil(func() bool { return source.Stats().RunsPacked >= 5 }, time.Minute)
	near.Pause() // so that neither asks again
	far.Pause()
	s.Run(25 * time.Second)
	if packed := source.Stats().RunsPacked; packed != pieces {
		t.Errorf("it packed %d runs of %d", packed, pieces)
	}
}

// Each would otherwise be asked for, which takes over three seconds.
func TestRunsArePackedAheadThoughTheTailHasChangesThatAreTooLargeToStream(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.Path{Delay: simnet.GEO.Delay}, sizes{})
	source, asker := s.nodes[0], s.nodes[1]
	source.piece = 1
	for range 40 {
		source.Publish([]crdt.Span{source.blob(1, maxLiveBytes+1)})
	}
	asker.join(source)
	s.await(s.nodes, time.Minute)
}

// Otherwise a run would begin where one that is held does, and be packed again for ever.
func TestHeldRunsCountInWhateverOrderTheyWerePacked(t *testing.T) {
	w := writerState{runs: []*run{{runName: runName{from: 5, to: 9}, state: held}, {runName: runName{from: 2, to: 5}, state: held}}}
	if at := w.afterRuns(2); at != 9 {
		t.Errorf("they take a neighbour to change %d", at)
	}
}

func TestAFetchDoesNotWaitForOneThatIsFurtherBehind(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{RunBytes: 1})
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
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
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
	s := newSwarm(t, 1, 2, simnet.LAN, sizes{SmallGap: smallGap})
	source, asker := s.nodes[0], s.nodes[1]
	source.piece = 10 * smallGap
	for range 5 * source.piece {
		source.Publish([]crdt.Span{source.blob(1, 10)})
	}
	asker.join(source)
	s.await(s.nodes, time.Second)
	if spans := asker.Stats().SpansIn; spans != 5 {
		t.Errorf("5 pieces came as %d spans", spans)
	}
}

func TestABusyStoreHoldsUpRunsButNotLiveChanges(t *testing.T) {
	const backlogs, runBytes = 12, 200_000
	s := newSwarm(t, 1, backlogs+2, simnet.LEO, sizes{})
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
	if got := slow.Stats(); slow.clock[source.writer] != 1 || got.RunsIn != 1 || len(slow.in.unpacker.queue) == 0 || got.RunBytesIn > backlogs*runBytes/2 {
		t.Errorf("while busy: %+v", got)
	}
	slow.busy = false
	s.await(s.nodes, time.Minute)
	if got := slow.Stats(); got.RunsIn != backlogs || got.RunBytesIn > backlogs*runBytes*11/10 {
		t.Errorf("in the end: %+v", got)
	}
}

func TestLiveChangesPassARunThatIsBeingUnpacked(t *testing.T) {
	const runBytes = 200_000
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	returner, source, slow := s.nodes[0], s.nodes[1], s.nodes[2]
	s.seed(s.nodes[:1], runBytes, false)
	returner.join(source)
	s.await(s.nodes[:2], time.Minute)
	slow.jobTime = 10 * time.Second
	slow.join(source)
	s.RunUntil(func() bool { return len(slow.in.unpacker.queue) > 0 }, time.Minute)
	stop := s.load(s.nodes[:2], 50)
	s.Run(5 * time.Second)
	stop()
	s.Run(time.Second)
	if slow.clock[source.writer] != source.clock[source.writer] || slow.clock[returner.writer] != 0 {
		t.Errorf("while it unpacks, it has %v of %v", slow.clock, source.clock)
	}
	s.await(s.nodes, slow.jobTime)
	if got := slow.Stats(); got.RunsIn != 1 || got.WastedSpans != 0 {
		t.Errorf("in the end: %+v", got)
	}
}

func TestADepotDoesNotSendEveryPieceToEveryNeighbour(t *testing.T) {
	const pieces, bytes = 20, 100_000
	path := simnet.LEO
	path.UplinkBytesPerSec /= 5
	s := newSwarm(t, 1, 20, path, sizes{})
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
			s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
			source, asker := s.nodes[0], s.nodes[1]
			for range 32 {
				source.Publish([]crdt.Span{source.blob(1, bytes)})
			}
			asker.join(source)
			s.await(s.nodes, time.Minute)
			if spans := asker.Stats().SpansIn; spans != 1 {
				t.Errorf("they came as %d spans", spans)
			}
		})
	}
}

func TestASmallRunPassesALongOne(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	source, asker, other := s.nodes[0], s.nodes[1], s.nodes[2]
	s.backlog(1, 10_000_000)
	asker.join(source)
	s.Run(time.Second)
	source.clock[other.writer] = other.blob(pieceChanges, 100).To
	source.adopt(source.Clock())
	if s.Run(time.Second); asker.clock[other.writer] == 0 || asker.clock[source.writer] > 0 {
		t.Errorf("the asker has %v", asker.clock)
	}
	if s.await([]*node{asker}, 10*time.Second); asker.Stats().RunBytesIn > 10_500_000 {
		t.Errorf("it received %d bytes", asker.Stats().RunBytesIn)
	}
}

func TestARunIsPassedOnAsItComes(t *testing.T) {
	s := newSwarm(t, 1, 6, simnet.LEO, sizes{})
	s.backlog(1, 5_000_000) // over 3 s for each hop
	for i, n := range s.nodes[1:] {
		n.join(s.nodes[i])
	}
	s.await(s.nodes, 7*time.Second)
	if got := s.sum(func(s Stats) uint64 { return s.RunBytesIn }); got > 26_000_000 {
		t.Errorf("%d bytes were received", got)
	}
}

func TestAPromiseMayBeBroken(t *testing.T) {
	for name, trouble := range map[string]func(s *swarm){
		"the source is killed":     func(s *swarm) { s.nodes[0].Kill() },
		"the source goes silent":   func(s *swarm) { s.nodes[0].Crash() },
		"the middle starts afresh": func(s *swarm) { s.nodes[1].Reset() },
		"the middle refuses it":    func(s *swarm) { s.nodes[1].refuse = errors.New("full") },
		"all swap": func(s *swarm) {
			for _, n := range s.nodes {
				n.swap(2, nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 5, simnet.LEO, sizes{})
			s.backlog(1, 3_000_000)
			spare, last := s.nodes[4], s.nodes[3]
			spare.clock = s.all()
			spare.Reset()
			for i, n := range s.nodes[1:4] {
				n.join(s.nodes[i])
			}
			if s.Run(time.Second); last.Stats().RunBytesIn == 0 {
				t.Fatal("nothing was passed on")
			}
			trouble(s)
			s.Run(3 * time.Second)
			if name == "the source is killed" && last.backfills() > 0 {
				t.Error("it still expects the run")
			}
			s.nodes[1].refuse = nil
			last.join(spare)
			s.await(s.nodes[1:], 20*time.Second)
		})
	}
}

func TestARunOfAFewPiecesPassesALongOne(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	source, asker, other := s.nodes[0], s.nodes[1], s.nodes[2]
	s.backlog(1, 10_000_000)
	asker.join(source)
	s.Run(time.Second)
	source.clock[other.writer] = other.blob(pieceChanges, 100_000).To
	source.adopt(source.Clock())
	s.RunUntil(func() bool { return len(asker.clock) > 0 }, time.Minute)
	if asker.clock[other.writer] == 0 || asker.Stats().RunBytesIn > 5_000_000 {
		t.Errorf("after %d bytes the asker has %v", asker.Stats().RunBytesIn, asker.clock)
	}
}

// The store never sees such a run being made, and would otherwise take its values for ones that no other depot has.
func TestAChangeThatLeavesTheTailAsARunIsReported(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
	source := s.nodes[0]
	s.nodes[1].join(source)
	s.Run(time.Second)
	span := source.blob(1, 2*maxLiveBytes)
	source.Publish([]crdt.Span{span})
	if s.await(s.nodes, time.Minute); source.Stats().RunsPacked != 1 || source.Stats().Scans != 0 || source.left != span.To {
		t.Errorf("it has reported change %d, after %+v", source.left, source.Stats())
	}
}

// With one run in each job, the neighbour that is asked would need 72 s.
func TestABacklogInManySmallRunsIsPackedInFewJobs(t *testing.T) {
	s := newSwarm(t, 1, 4, simnet.LEO, sizes{})
	s.backlog(240, 200)
	asker := s.nodes[3]
	for _, n := range s.nodes[:3] {
		n.clock, n.jobTime = s.all(), 300*time.Millisecond
		n.Reset()
		asker.join(n)
	}
	s.await(s.nodes, time.Minute)
	if jobs, runs := s.sum(scans), s.sum(func(s Stats) uint64 { return s.RunsPacked }); jobs > 240/4 || runs != 240 {
		t.Errorf("%d jobs packed %d runs", jobs, runs)
	}
}

// A straggler is not streamed a heavy gap either, so the tail cannot take over from the first run.
func TestRunsArePackedAheadForAStraggler(t *testing.T) {
	t.Parallel()
	const roundTrip, changes = time.Second, 40
	s := newSwarm(t, 1, 2, simnet.Path{Delay: roundTrip / 2}, sizes{})
	writer, straggler := s.nodes[0], s.nodes[1]
	writer.piece = 2
	for range changes {
		writer.Publish([]crdt.Span{writer.blob(1, 4000)})
	}
	straggler.SetStraggling(true)
	straggler.join(writer)
	s.await(s.nodes, changes/2*roundTrip)
	if straggler.Stats().RunsIn == 0 {
		t.Error("the changes were streamed")
	}
}
