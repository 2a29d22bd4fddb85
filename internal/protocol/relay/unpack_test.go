package relay

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// withBacklogsInPlace returns a swarm in format 9. Its first node is joined to all the others, which have each edited every key.
func withBacklogsInPlace(t *testing.T, writers int) *swarm {
	s := newSwarm(t, 1, 1+writers, simnet.LEO, sizes{})
	s.addBacklogsInPlace()
	for _, n := range s.nodes[1:] {
		s.nodes[0].join(n)
	}
	return s
}

func (s *swarm) addBacklogsInPlace() {
	s.readsInPlace = true
	for i := range 5000 {
		s.keys = append(s.keys, fmt.Sprintf("%05d", i))
	}
	for _, n := range s.nodes[1:] {
		var rows []byte
		for _, key := range s.keys {
			rows = crdt.AppendRow(rows, key, &crdt.Entry{Writer: n.writer, Seq: 1, Path: "\x00n", Kind: crdt.Value, Value: fmt.Sprint(s.Rand().IntN(100_000))})
		}
		n.record(crdt.Span{Writer: n.writer, To: 100_000, Rows: string(rows)})
		n.Reset()
	}
}

func TestSmallRunsInPlaceAreIngestedAFewAtATime(t *testing.T) {
	t.Parallel()
	s := withBacklogsInPlace(t, 6)
	n := s.nodes[0]
	var times []time.Duration
	n.ingests, n.beforeIngest = true, func() { times = append(times, s.Elapsed()) }
	s.await(s.nodes, time.Minute)
	if len(times) == 0 {
		t.Fatal("none was ingested")
	}
	for i := 1; i < len(times); i++ {
		if times[i]-times[i-1] < gatherFor/2 {
			t.Errorf("tables were made at %v", times)
		}
	}
}

func TestARunInPlaceWaitsForASnapshotThatCannotBeRead(t *testing.T) {
	t.Parallel()
	s := withBacklogsInPlace(t, 1)
	damaged := s.nodes[0]
	damaged.noKeys = errors.New("damaged")
	if s.Run(10 * time.Second); len(damaged.clock) > 0 || damaged.transfer.Suspects.Suspected(s.nodes[1].Name) {
		t.Errorf("it has %v, or has blamed the sender", damaged.clock)
	}
	damaged.noKeys = nil
	s.await(s.nodes, 2*scanRetry)
}
