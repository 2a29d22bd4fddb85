package relay

import (
	"testing"
	"time"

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
