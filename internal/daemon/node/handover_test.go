package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func (d *depot) confirms(wait time.Duration) bool {
	d.t.Helper()
	confirmed, err := d.ConfirmHandover(d.t.Context(), wait)
	must(d.t, err)
	return confirmed
}

// The founder is the sole voter, so it stays current when the only other depot goes.
func TestAHandoverDoesNotCountADiskThatHasGone(t *testing.T) {
	for _, where := range []string{"overlay", "epoch"} {
		t.Run(where, func(t *testing.T) {
			a := newSwarm(t, 1)[0]
			b := a.recruit("b")
			b.cfg.NoVote = true
			a.write(api.Put, "crane", `{"state":"held"}`)
			converge(a, b.start())
			if where == "epoch" {
				compact(a, b)
			}
			a.handOver()

			b.loseDisk([]*depot{a})
			if a.confirms(time.Second) {
				t.Errorf("it confirms a handover to a disk that has gone: %+v", a.status().Unshared)
			}
			made := a.Store().Clock()
			b.start()
			a.handOver()
			if held := b.Store().Clock(); !held.Includes(made) {
				t.Errorf("it confirms %v, and the new disk has %v", made, held)
			}
		})
	}
}

func TestAnEpochThatOnlyItsSoleVoterHasIsNoCopy(t *testing.T) {
	a := newSwarm(t, 1)[0]
	b := a.recruit("b")
	b.cfg.NoVote = true
	converge(a, b.start())
	b.stop()
	a.write(api.Put, "crane", `{"state":"held"}`)
	compact(a)
	if u := a.status().Unshared; u.Changes == 0 {
		t.Errorf("it says %+v", u)
	}
}
