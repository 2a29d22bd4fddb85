package relay

import (
	"strings"
	"testing"
	"time"

	"tideline/internal/host/hosttest"
	"tideline/internal/merge"
)

// withAParkedRun returns a node that was caught up, and now has all of a backlog, still packed.
func withAParkedRun(t *testing.T) (s *swarm, returner, slow *node) {
	s = newSwarm(t, 1, 3, hosttest.LEO, Config{})
	returner, source, slow := s.nodes[0], s.nodes[1], s.nodes[2]
	s.seed(s.nodes[:1], 200_000, false)
	slow.join(source)
	if !s.RunUntil(slow.CaughtUp, time.Minute) {
		t.Fatal("it never caught up")
	}
	slow.jobTime = 10 * time.Second
	returner.join(source)
	if !s.RunUntil(func() bool { return len(slow.parked.runs) > 0 }, time.Minute) {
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

// Otherwise the gate would give up on a need that has already arrived.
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
	s := newSwarm(t, 1, backlogs+1, hosttest.LEO, Config{})
	slow := s.nodes[backlogs]
	slow.busy = true
	for _, n := range s.nodes[:backlogs] {
		entry := merge.Entry{Writer: n.writer, Seq: 1, Value: strings.Repeat("x", unpackedBytes/2)}
		n.record(merge.Span{Writer: n.writer, To: 1, Rows: string(merge.AppendRow(nil, "blob", &entry))})
		n.Reset()
		n.join(slow)
	}
	if !s.RunUntil(func() bool { return len(slow.parked.runs) == backlogs }, time.Minute) {
		t.Fatalf("they were not all parked: %+v", slow.Stats())
	}
	slow.busy, slow.jobTime = false, 10*time.Second
	if s.Run(slow.jobTime * 3 / 2); slow.Stats().RunsIn != 2 {
		t.Errorf("one job unpacked %d runs", slow.Stats().RunsIn)
	}
	s.await([]*node{slow}, time.Minute)
}
