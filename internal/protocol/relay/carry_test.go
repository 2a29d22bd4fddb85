package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// carrying returns a node that is behind, and is the only way by which a run can reach a fellow and a node that stayed.
func carrying(t *testing.T) (s *swarm, carrier, fellow, stayed *node) {
	s = newSwarm(t, 1, 4, simnet.LEO, sizes{ChunkBytes: 4096})
	writer := s.nodes[0]
	carrier, fellow, stayed = s.nodes[1], s.nodes[2], s.nodes[3]
	s.writeRandomKeys(writer)
	writer.swap(2, nil)
	stayed.swap(2, nil)
	for _, n := range []*node{writer, fellow, stayed} {
		carrier.join(n)
	}
	s.Run(time.Second)
	for _, n := range []*node{carrier, fellow} {
		n.ExpectSwap(epochOf(2), clock.Vector{}, time.Second, 0)
	}
	s.Run(5 * time.Second)
	return s, carrier, fellow, stayed
}

func TestANodeThatIsBehindPassesOnRunsAndAppliesThemOnlyOnceItHasSwapped(t *testing.T) {
	t.Parallel()
	s, carrier, fellow, stayed := carrying(t)
	if !stayed.clock.Includes(s.all()) {
		t.Error("the run has not reached the node that stayed")
	}
	s.CutOff(s.nodes...)
	for _, n := range []*node{carrier, fellow} {
		if len(n.clock.Beyond(nil)) > 0 {
			t.Errorf("%s has applied %v on the old epoch", n.Name, n.clock)
		}
		n.swap(2, nil)
	}
	s.await(s.nodes, 200*time.Millisecond)
}

func TestRunsThatWereCarriedInVainAreDropped(t *testing.T) {
	t.Parallel()
	s, carrier, fellow, _ := carrying(t)
	s.CutOff(s.nodes...)
	carrier.swap(3, nil)
	s.Run(runLife)
	for _, n := range []*node{carrier, fellow} {
		if len(n.clock.Beyond(nil)) > 0 || n.runs.bytes != 0 || n.Stats().WastedRunBytes == 0 {
			t.Errorf("%s has applied %v, keeps %d bytes, and has dropped %d", n.Name, n.clock, n.runs.bytes, n.Stats().WastedRunBytes)
		}
	}
}

func TestANodeServesItsOwnBacklogFromTheRunThatItsTakerPacked(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	back, taker, other := s.nodes[0], s.nodes[1], s.nodes[2]
	s.writeRandomKeys(back)
	taker.swap(2, nil)
	other.swap(2, nil)
	back.join(taker)
	back.join(other)
	s.Run(time.Second)
	back.ExpectSwap(epochOf(2), clock.Vector{}, time.Second, 0)
	s.Run(time.Second)
	s.CutOff(other)
	taker.clock.Merge(back.clock)
	taker.NoteHeld()
	taker.PassOn(s.written[back.writer][0].Span)
	s.Run(3 * time.Second)
	back.swap(2, nil)
	s.Heal()
	if s.await(s.nodes, 10*time.Second); back.Stats().Scans > 0 {
		t.Error("it has scanned for its backlog")
	}
}

func TestACarriedRunOutlastsARestart(t *testing.T) {
	t.Parallel()
	s, carrier, fellow, _ := carrying(t)
	saved := fellow.in.unfinished()
	if len(saved) != 1 {
		t.Fatalf("%d runs would be saved", len(saved))
	}
	u := fellow.in.cargo.runs[0]
	fellow.Reset() // as a start does, it keeps only what the disk has
	fellow.in.keep(&remnant{runName: u.runName, pieces: slices.Clone(u.pieces), bytes: u.size})
	s.Run(time.Second)
	before := fellow.Stats().RunBytesIn
	carrier.swap(2, nil)
	fellow.swap(2, nil)
	if s.await(s.nodes, 10*time.Second); fellow.Stats().RunBytesIn-before > uint64(u.size)/4 {
		t.Errorf("%d bytes of %d came again", fellow.Stats().RunBytesIn-before, u.size)
	}
}
