package compact

import (
	"context"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// slowSaves is a host whose urgent jobs take longer than a quorum is waited for.
type slowSaves struct{ *simnet.Node }

func (h slowSaves) GoUrgently(work func(context.Context), done func()) {
	h.After(8*time.Second, func() { h.Node.GoUrgently(work, done) })
}

func TestASoleVoterWhoseDiskStallsDoesNotLackAQuorum(t *testing.T) {
	s := newSwarm(t, 1, 1, simnet.LAN, 0)
	d := s.Members[0]
	usual := d.compact.host
	d.compact.host = slowSaves{d.Node}
	asked := d.request()
	s.Run(time.Second)
	d.compact.host = usual
	if s.AwaitThat("it is answered", time.Minute, asked.given); asked.err != nil {
		t.Error(asked.err)
	}
}
