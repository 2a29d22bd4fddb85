package relay

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const randomKeyCount = 20_000

// withABacklogOfRandomKeys returns three nodes, of which the first has written every key of their snapshot.
func withABacklogOfRandomKeys(t *testing.T, path simnet.Path) *swarm {
	s := newSwarm(t, 1, 3, path, sizes{})
	s.writeRandomKeys(s.nodes[0])
	s.nodes[1].join(s.nodes[0])
	s.nodes[2].join(s.nodes[1])
	return s
}

func (s *swarm) writeRandomKeys(n *node) {
	var rows []byte
	for i := range randomKeyCount {
		s.keys = append(s.keys, fmt.Sprintf("%05d-%016x", i, s.Rand().Uint64()))
		rows = crdt.AppendRow(rows, s.keys[i], &crdt.Entry{Writer: n.writer, Seq: 1, Value: fmt.Sprint(s.Rand().IntN(1000))})
	}
	n.record(crdt.Span{Writer: n.writer, To: 100_000, Rows: string(rows)})
	n.Reset()
}

func TestRandomKeysTravelByTheirPlaces(t *testing.T) {
	s := withABacklogOfRandomKeys(t, simnet.LEO)
	s.await(s.nodes, time.Minute)
	if bytes := s.nodes[2].Stats().RunBytesIn; bytes > 3*randomKeyCount {
		t.Errorf("%d keys and their values took %d bytes", randomKeyCount, bytes)
	}
	if s.Run(2 * runLife); s.nodes[2].holdsKeys {
		t.Error("the keys are still kept in memory")
	}
}

func TestOneSwapDoesNotHaveASmallRunsKeysSpeltOut(t *testing.T) {
	s := withABacklogOfRandomKeys(t, simnet.LEO)
	s.AwaitThat("its packing", time.Minute, func() bool { return s.nodes[0].Stats().RunsPacked > 0 })
	for _, n := range s.nodes {
		n.swap(2, nil)
	}
	s.await(s.nodes, time.Minute)
	if bytes := s.nodes[2].Stats().RunBytesIn; bytes > 3*randomKeyCount {
		t.Errorf("%d keys and their values took %d bytes", randomKeyCount, bytes)
	}
}

func TestARunArrivesThoughEpochsComeFasterThanItTravels(t *testing.T) {
	thin := simnet.LEO
	thin.UplinkBytesPerSec = 5000
	s := withABacklogOfRandomKeys(t, thin)
	for number := uint64(2); !s.nodes[2].clock.Includes(s.all()); number++ {
		if number == 100 {
			t.Fatal("it never came")
		}
		s.Run(3 * time.Second)
		for _, n := range s.nodes {
			n.swap(number, nil)
		}
	}
}

func TestNobodyIsBlamedForASnapshotThatCannotBeRead(t *testing.T) {
	s := withABacklogOfRandomKeys(t, simnet.LEO)
	damaged := s.nodes[1]
	damaged.noKeys = errors.New("damaged")
	s.await(s.nodes[2:], time.Minute)
	s.Run(10 * time.Second)
	if len(damaged.clock) > 0 || damaged.CaughtUp() || damaged.transfer.Suspects.Suspected(s.nodes[0].Name) {
		t.Errorf("it has %v; caught up: %v", damaged.clock, damaged.CaughtUp())
	}
	damaged.noKeys = nil
	s.await(s.nodes, 2*scanRetry)
}
