package relay

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAShortRunDoesNotWaitForAllOfABacklog(t *testing.T) {
	s := newSwarm(t, 1, 7, simnet.LEO, sizes{})
	n, short, long := s.nodes[0], s.nodes[1], s.nodes[2:]
	n.ingests, n.jobTime = true, 10*time.Second
	s.seed(long, defaultIngestBytes, false)
	for _, other := range long {
		n.join(other)
	}
	s.Run(5 * time.Second)
	s.seed([]*node{short}, 10_000, false)
	n.join(short)
	for n.clock[short.writer] == 0 && s.Elapsed() < 2*time.Minute {
		s.Run(time.Second)
	}
	if len(n.clock) > 4 {
		t.Errorf("it came after %d long runs of %d", len(n.clock)-1, len(long))
	}
	s.await(s.nodes[:1], 2*time.Minute)
}

func TestARunThatIsDroppedWhileItIsIngestedIsStillPassedOn(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	source, n, next := s.nodes[0], s.nodes[1], s.nodes[2]
	s.seed(s.nodes[:1], defaultIngestBytes, false)
	n.ingests = true
	n.beforeIngest = func() {
		n.dropRun(n.byWriter[source.writer].runs[0]) // as a swap may
		source.Kill()
	}
	n.join(source)
	n.join(next)
	s.await(s.nodes[1:], time.Minute)
}

func TestABacklogInManySmallRunsIsIngestedInFewJobs(t *testing.T) {
	const runs = 240
	s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
	s.backlog(runs, 200)
	asker := s.nodes[1]
	asker.ingests, asker.jobTime, asker.in.cfg.IngestBytes = true, time.Second, 1
	asker.join(s.nodes[0])
	s.await(s.nodes, 10*time.Minute)
	s.Run(asker.jobTime) // the last job has yet to report
	if got := asker.Stats(); got.UnpackJobs > runs/4 || got.RunsIn != runs || got.WastedRunBytes > pushBytes {
		t.Errorf("%d jobs took in %d runs, and wasted %d bytes", got.UnpackJobs, got.RunsIn, got.WastedRunBytes)
	}
}

type unfitWriter clock.WriterID

func (unfitWriter) Error() string             { return "out of order" }
func (w unfitWriter) Culprit() clock.WriterID { return clock.WriterID(w) }

// tableMaker is a node whose store takes all the runs that it is given, unless one of them fails.
type tableMaker struct {
	*node
	fails              func(crdt.Span) error
	rowsRead, rowsKept int
}

func newTableMaker(t *testing.T, writers int) *tableMaker {
	s := newSwarm(t, 1, 1+writers, simnet.LEO, sizes{})
	s.addBacklogsInPlace()
	m := &tableMaker{node: s.nodes[0]}
	m.ingest = func(packed []string) (taken []int, err error) {
		var spans []crdt.Span
		for i, run := range packed {
			span, err := codec.UnpackWith(run, codectest.NewKeys{Keys: s.keys})
			if err != nil {
				return nil, err
			}
			m.rowsRead += len(s.keys)
			if err := m.fails(span); err != nil {
				return nil, err
			}
			spans, taken = append(spans, span), append(taken, i)
		}
		m.rowsKept += len(spans) * len(s.keys)
		return taken, m.Apply(spans)
	}
	return m
}

// takeTogether has the writers' runs wait in the queue, as carried ones do at a swap. It returns how many rows then went one by one.
func (m *tableMaker) takeTogether(writers []*node) (rows int) {
	s, before := m.swarm, m.rowsKept
	m.in.unpacker.running = true
	for _, w := range writers {
		m.join(w)
	}
	s.AwaitThat("the runs", time.Minute, func() bool { return len(m.in.unpacker.queue) == len(writers) })
	m.in.unpacker.running = false
	s.AwaitThat("an empty queue", time.Minute, func() bool { return len(m.in.unpacker.queue) == 0 })
	for _, w := range writers {
		if m.clock[w.writer] != w.clock[w.writer] {
			s.t.Errorf("it lacks the run of %s", w.Name)
		}
	}
	s.CutOff(writers...)
	return len(writers)*len(s.keys) - (m.rowsKept - before)
}

func TestATableThatFailedLongAgoCostsLaterRunsNothing(t *testing.T) {
	t.Parallel()
	m := newTableMaker(t, 42)
	nodes, rowsEach := m.swarm.nodes, len(m.swarm.keys)
	m.fails = func(crdt.Span) error { return errors.New("the disk is full") }
	if rows := m.takeTogether(nodes[1:3]); rows != 2*rowsEach {
		t.Fatalf("%d rows went one by one while tables failed", rows)
	}
	m.fails = func(crdt.Span) error { return nil }
	if rows := m.takeTogether(nodes[3:]); rows > 0 {
		t.Errorf("%d rows went one by one", rows)
	}
}

func TestAnUnfitRunSpoilsNoOthers(t *testing.T) {
	t.Parallel()
	m := newTableMaker(t, 40)
	unfit := m.swarm.nodes[7].writer
	m.fails = func(run crdt.Span) error {
		if run.Writer == unfit {
			return unfitWriter(unfit)
		}
		return nil
	}
	if rows := m.takeTogether(m.swarm.nodes[1:]); rows != len(m.swarm.keys) {
		t.Errorf("%d rows went one by one", rows)
	}
	if got := m.Stats(); got.FailedTables != 1 || got.Applied.Failed == 0 || got.Applied.AsTables < 38*got.Applied.Failed {
		t.Errorf("it counts %d failed tables, and %+v", got.FailedTables, got.Applied)
	}
}

func TestRunsThatAreAllUnfitAreReadOnlyAFewTimes(t *testing.T) {
	t.Parallel()
	m := newTableMaker(t, 40)
	left := 0
	inner := m.ingest
	m.ingest = func(packed []string) ([]int, error) { // the fault shows only in the last run
		left = len(packed)
		return inner(packed)
	}
	m.fails = func(run crdt.Span) error {
		if left--; left == 0 {
			return unfitWriter(run.Writer)
		}
		return nil
	}
	if rows := m.takeTogether(m.swarm.nodes[1:]); m.rowsRead > 3*rows {
		t.Errorf("tables read %d rows, of %d", m.rowsRead, rows)
	}
}
