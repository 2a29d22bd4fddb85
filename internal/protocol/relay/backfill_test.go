package relay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// withAParkedRun returns a node that was caught up, and now has all of a backlog, still packed.
func withAParkedRun(t *testing.T) (s *swarm, returner, slow *node) {
	s = newSwarm(t, 1, 3, simnet.LEO, sizes{})
	returner, source, slow := s.nodes[0], s.nodes[1], s.nodes[2]
	s.seed(s.nodes[:1], 200_000, false)
	slow.join(source)
	if !s.RunUntil(slow.CaughtUp, time.Minute) {
		t.Fatal("it never caught up")
	}
	slow.jobTime = 10 * time.Second
	returner.join(source)
	if !s.RunUntil(func() bool { return len(slow.in.unpacker.queue) > 0 }, time.Minute) {
		t.Fatal("nothing was parked")
	}
	s.Run(time.Second)
	return s, returner, slow
}

func TestANodeIsNotCaughtUpWhileABacklogIsParked(t *testing.T) {
	s, _, slow := withAParkedRun(t)
	if slow.CaughtUp() {
		t.Errorf("it is caught up with %v of %v", slow.clock, s.all())
	}
	s.await(s.nodes, slow.jobTime)
	if s.Run(time.Second); !slow.CaughtUp() {
		t.Error("it is not caught up in the end")
	}
}

func TestAParkedRunIsOnOfferThoughItsSourceHasGone(t *testing.T) {
	s, returner, slow := withAParkedRun(t)
	slow.swap(2, nil)
	if !slow.Offered(returner.writer) {
		t.Error("it is not on offer")
	}
	if s.await(s.nodes, slow.jobTime); slow.Offered(returner.writer) {
		t.Error("it is still on offer")
	}
}

func TestRunsThatPackWellAreUnpackedAFewAtATime(t *testing.T) {
	const backlogs = 6
	s := newSwarm(t, 1, backlogs+1, simnet.LEO, sizes{})
	slow := s.nodes[backlogs]
	slow.jobTime = 10 * time.Second
	for _, n := range s.nodes[:backlogs] {
		noise := make([]byte, pushBytes) // or it would not be worth a job
		rand.NewChaCha8([32]byte{}).Read(noise)
		entry := crdt.Entry{Writer: n.writer, Seq: 1, Value: string(noise) + strings.Repeat("x", unpackedBytes/2)}
		n.record(crdt.Span{Writer: n.writer, To: 1, Rows: string(crdt.AppendRow(nil, "blob", &entry))})
		n.Reset()
		n.join(slow)
	}
	if !s.RunUntil(func() bool { return len(slow.in.unpacker.queue) == backlogs }, time.Minute) {
		t.Fatalf("they were not all parked: %+v", slow.Stats())
	}
	// The first job began when only one had come.
	if s.Run(slow.jobTime * 5 / 2); slow.Stats().RunsIn != 1+2 {
		t.Errorf("two jobs unpacked %d runs", slow.Stats().RunsIn)
	}
	s.await([]*node{slow}, time.Minute)
}

// Jobs here are slow enough for every kind of fault to find runs parked, and spans behind them.
func TestWhatIsParkedComesThroughAnything(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, seed, 5, simnet.LEO, sizes{TailBytes: 300 << (seed % 8), RunBytes: 200 << (seed % 7), ChunkBytes: 64, SmallGap: 1 << (seed % 5)})
			s.Ring(s.nodes)
			cuts := []clock.Vector{nil, nil}
			stopLoad, stopFaults := s.load(s.nodes, 8), s.every(8, func() {
				r := s.Rand()
				switch n := s.nodes[r.IntN(len(s.nodes))]; r.IntN(6) {
				case 0:
					n.busy = r.IntN(3) == 0
				case 1:
					n.jobTime = time.Duration(r.IntN(1500)) * time.Millisecond
				default:
					cuts = s.fault(cuts)
				}
			})
			s.Run(12 * time.Second)
			stopLoad()
			stopFaults()
			s.Heal()
			for _, n := range s.nodes {
				n.refuse, n.noRuns, n.busy, n.jobTime = nil, nil, false, 0
				if newest := uint64(len(cuts) - 1); n.epoch.Number < newest {
					n.swap(newest, cuts[newest])
				}
			}
			s.Ring(s.nodes)
			s.await(s.nodes, 10*time.Second)
			s.Run(2 * time.Second)
			for _, n := range s.nodes {
				if !n.CaughtUp() || n.backfills() != 0 || len(n.in.unpacker.queue) != 0 || n.in.unpacker.queuedBytes != 0 {
					t.Errorf("%s has everything, yet: caught up %v, %+v, %+v", n.Name, n.CaughtUp(), n.in.unpacker, n.Stats())
				}
			}
		})
	}
}

func TestASlowCoreAsksForFewRunsAhead(t *testing.T) {
	const backlogs, runBytes = 24, 1 << 19
	s := newSwarm(t, 1, backlogs+2, simnet.LEO, sizes{RunBytes: 4 << 20})
	source, slow := s.nodes[backlogs], s.nodes[backlogs+1]
	s.seed(s.nodes[:backlogs], runBytes, false)
	source.clock = s.all()
	source.Reset()
	slow.jobTime = 30 * time.Second
	slow.join(source)
	if s.Run(slow.jobTime); len(slow.in.unpacker.queue) == 0 || len(slow.in.unpacker.queue) > backlogs/3 {
		t.Errorf("%d runs are parked", len(slow.in.unpacker.queue))
	}
	slow.jobTime = 0
	s.await([]*node{slow}, time.Minute)
}

func TestASlowCoreStopsABacklogInManyPieces(t *testing.T) {
	const pieces = 12
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{RunBytes: 4 << 20})
	slow := s.nodes[1]
	s.backlog(pieces, 1<<20)
	slow.jobTime = 30 * time.Second
	slow.join(s.nodes[0])
	if s.Run(slow.jobTime); len(slow.in.unpacker.queue) == 0 || len(slow.in.unpacker.queue) > pieces/3 {
		t.Errorf("%d pieces are parked", len(slow.in.unpacker.queue))
	}
	slow.jobTime = 0
	s.await(s.nodes, time.Minute)
}

func TestAParkedRunIsNotAskedOfAnother(t *testing.T) {
	s, returner, slow := withAParkedRun(t)
	slow.join(returner)
	s.await(s.nodes, slow.jobTime)
	if got := slow.Stats(); got.RunsIn != 1 || got.Stalls != 0 {
		t.Errorf("in the end: %+v", got)
	}
}

func TestABadRunIsBlamedOnItsSourceThoughItWasParked(t *testing.T) {
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
	source, asker := s.nodes[0], s.nodes[1]
	s.seed(s.nodes[:1], 200_000, false)
	asker.join(source)
	s.RunUntil(func() bool { return asker.Stats().RunBytesIn > 0 }, time.Minute)
	asker.busy = true
	s.RunUntil(func() bool { return len(asker.in.unpacker.queue) > 0 }, time.Minute)
	asker.in.unpacker.queue[0].run.hash.Lo++
	asker.busy = false
	if s.Run(time.Second); len(asker.transfer.Suspects.Alarms()) != 1 || asker.clock[source.writer] != 0 {
		t.Errorf("it has %v, and the alarms %q", asker.clock, asker.transfer.Suspects.Alarms())
	}
	s.await(s.nodes, time.Minute)
}

// Two nodes each have the start of a run, and offer it to each other. A third has packed another.
func TestARunThatNobodyCanFinishGivesWayToOneThatIsWhole(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.LEO, sizes{})
	author, b, c, heir, other := s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3], s.nodes[4]
	author.blob(10, 4<<20)
	author.Reset()
	b.join(author)
	c.join(b)
	if !s.RunUntil(func() bool { return c.runs.bytes > 0 }, time.Minute) {
		t.Fatal("no piece was passed on")
	}
	author.Kill()
	heir.clock[author.writer] = author.blob(10, 1000).To
	heir.Reset()
	other.join(heir)
	s.await([]*node{other}, time.Minute)
	c.join(heir)
	s.await(s.nodes[1:], 30*time.Second)
}

func TestANodeThatHasForgottenItsOffersAsksOnlyOnce(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.GEO, sizes{})
	source, first, late := s.nodes[0], s.nodes[1], s.nodes[2]
	s.backlog(20, 100)
	first.join(source)
	s.await([]*node{first}, time.Minute)
	late.busy = true
	late.join(source)
	s.Run(10 * time.Second)
	late.busy = false
	late.Reset()
	s.await(s.nodes, 20*time.Second)
}
