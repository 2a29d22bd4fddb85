package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestABacklogThatIsHandedInGoesBeforeTheRunsThatWaitToBePacked(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 11, simnet.Path{Delay: 10 * time.Millisecond}, sizes{})
	taker, neighbour, giver, absent := s.nodes[0], s.nodes[1], s.nodes[2], s.nodes[3:]
	for _, n := range absent {
		taker.clock[n.writer] = n.blob(100_000, packBytes).To
	}
	taker.Reset()
	taker.jobTime = time.Second
	neighbour.join(taker)
	if !s.RunUntil(func() bool { return taker.stats.RunsPacked > 0 }, time.Minute) {
		t.Fatal("nothing is packed")
	}

	backlog, before := giver.blob(100_000, 1000), taker.stats.RunsPacked
	taker.clock.Raise(clock.Dot{Writer: backlog.Writer, Seq: backlog.To})
	taker.NoteHeld()
	taker.PassOn(backlog)
	s.RunUntil(func() bool { return neighbour.clock[giver.writer] > 0 }, time.Minute)
	if packed := taker.stats.RunsPacked - before; packed > 3 {
		t.Errorf("it came after %d runs had been packed", packed)
	}
	s.await(s.nodes[:2], time.Minute)
}
