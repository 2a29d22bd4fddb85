package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// swamp returns a swarm under load, whose first node has had time for only half of its batches, for some seconds.
func swamp(t *testing.T, seed uint64) (s *swarm, slow *node, stopLoad func()) {
	t.Helper()
	s = newSwarm(t, seed, 12, simnet.Path{Delay: 45 * time.Millisecond, UplinkBytesPerSec: 2 << 20}, sizes{})
	s.rings(3, s.nodes)
	slow, stopLoad = s.nodes[0], s.load(s.nodes[:11], 20)
	s.Run(10 * time.Second)
	slow.cfg.BatchTakes = 50 * time.Millisecond
	if !s.RunUntil(func() bool { return slow.inboxAge() > 5*time.Second }, time.Minute) {
		t.Fatalf("its oldest batch has waited only %v", slow.inboxAge())
	}
	return s, slow, stopLoad
}

func (n *node) inboxAge() time.Duration {
	if len(n.in.inbox.batches) == 0 {
		return 0
	}
	return n.Now().Sub(n.in.inbox.batches[0].at)
}

func TestARunPassesTheLiveChangesThatWaitForTheProcessor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s, slow, _ := swamp(t, seed)
		returned := s.nodes[11]
		s.seed([]*node{returned}, 200_000, false)
		if !s.RunUntil(func() bool { return slow.clock[returned.writer] > 0 }, 4*time.Second) || slow.inboxAge() < 5*time.Second {
			t.Errorf("seed %d: it has %d of the backlog, and is %v behind", seed, slow.clock[returned.writer], slow.inboxAge())
		}
	}
}

func TestANodeThatIsShortOfProcessorGetsNoChangeTwice(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s, slow, _ := swamp(t, seed)
		before := slow.Stats()
		s.Run(20 * time.Second)
		slow.cfg.BatchTakes = 0
		s.await(s.nodes, 5*time.Second)
		if after := slow.Stats(); after.Stalls > before.Stalls || after.WastedSpans > before.WastedSpans {
			t.Errorf("seed %d: it left %d sources, and got %d changes twice", seed, after.Stalls-before.Stalls, after.WastedSpans-before.WastedSpans)
		}
	}
}

// Its sources differ by more than their timeout, as they do when all are short of processor.
func TestASwampedNodeKeepsASourceThatIsAheadOfItThoughOthersAreFurther(t *testing.T) {
	t.Parallel()
	s, slow, _ := swamp(t, 1)
	s.Run(30 * time.Second)
	for _, n := range s.nodes[1:6] {
		n.cfg.BatchTakes = 35 * time.Millisecond
	}
	before := slow.Stats()
	s.Run(40 * time.Second)
	if after := slow.Stats(); after.Stalls > before.Stalls {
		t.Errorf("it left %d sources", after.Stalls-before.Stalls)
	}
}

func TestBatchesThatWaitOutlastTheirSendersSwap(t *testing.T) {
	t.Parallel()
	s, slow, stopLoad := swamp(t, 1)
	stopLoad()
	s.await(s.nodes[1:], time.Minute)
	s.Run(time.Second)
	if slow.clock.Includes(s.all()) {
		t.Fatal("it has caught up already")
	}
	for _, n := range s.nodes[1:] {
		n.swap(2, s.all())
	}
	s.await(s.nodes, time.Minute) // so it can still fold that cut
}

func TestBatchesThatWaitGoWithTheirLink(t *testing.T) {
	t.Parallel()
	_, slow, _ := swamp(t, 1)
	had := slow.clock.Clone()
	for _, link := range slow.sortedLinks() {
		slow.DropNeighbour(link)
	}
	slow.in.inbox.busyUntil = time.Time{}
	if slow.Tick(); !had.Includes(slow.clock) || slow.in.inbox.bytes != 0 {
		t.Errorf("it has since gained %v, and %d bytes wait", slow.clock.Beyond(had), slow.in.inbox.bytes)
	}
}

func TestTheInboxIsBoundedAndABadBatchInItClosesItsLink(t *testing.T) {
	t.Parallel()
	s, slow, _ := swamp(t, 1)
	link := slow.sortedLinks()[0]
	bad := append(wire.AppendUvarint([]byte{frameSpans}, 1), make([]byte, host.MaxFrameBytes/2)...)
	for i := range bad[2:] {
		bad[2+i] = 0xff
	}
	for range 2 * maxInboxBytes / len(bad) {
		if err := slow.Relay.Receive(link, bad); err != nil || slow.in.inbox.bytes > maxInboxBytes {
			t.Fatalf("%d bytes wait: %v", slow.in.inbox.bytes, err)
		}
	}
	slow.cfg.BatchTakes = 0
	if s.await(s.nodes, time.Minute); slow.links[link] != "" {
		t.Error("the link is still up")
	}
}
