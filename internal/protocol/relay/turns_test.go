package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// slowJudge is a node whose loop takes a while over each call of Apply. It counts those in each simulated instant.
type slowJudge struct {
	host.Host
	Store
	spent time.Duration
	calls map[time.Time]int
}

func (j *slowJudge) Now() time.Time { return j.Host.Now().Add(j.spent) }

func (j *slowJudge) Apply(spans []crdt.Span) error {
	j.spent += 60 * time.Millisecond
	j.calls[j.Host.Now()]++
	return j.Store.Apply(spans)
}

func TestTheLoopTicksBetweenRunsThatAreSlowToJudge(t *testing.T) {
	s := line(t, 20, simnet.LAN, sizes{SmallGap: 4})
	slow := s.nodes[0]
	judge := &slowJudge{Host: slow.host, Store: slow, calls: map[time.Time]int{}}
	slow.host, slow.store, slow.busy = judge, judge, true
	for _, n := range s.nodes[1:] {
		for range 100 {
			n.write()
		}
	}
	s.await(s.nodes[1:], time.Minute)
	slow.busy = false
	s.await(s.nodes, time.Minute)
	if runs := slow.Stats().RunsIn; runs < 10 {
		t.Fatalf("only %d runs came", runs)
	}
	for _, calls := range judge.calls {
		if calls > 2 {
			t.Errorf("it applied %d runs without a tick", calls)
		}
	}
}
