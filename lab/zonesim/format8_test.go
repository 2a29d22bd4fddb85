package zonesim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// A has B's batch and C's retry of it, but not the claim of D's to which it lost.
func TestInFormat8AValueIsNotRemovedWhileItsRetryCouldBringItBack(t *testing.T) {
	t.Parallel()
	s := foundIn(t, epoch.Format8, 1, 4, simnet.LAN, time.Millisecond)
	a, b, c, d := s.depots[0], s.depots[1], s.depots[2], s.depots[3]
	hand := func(spans []crdt.Span, to ...*depot) {
		for _, d := range to {
			s.must(d.r.Store().Apply(spans))
		}
	}
	a.expect("", "", put("plain", `{"b":1}`))
	s.converge(s.depots...)
	d.expect("", "", take("contested", `{"by":"d"}`))
	claim := d.r.Store().TakeOwn()
	s.skew += time.Millisecond
	b.expect("", "", put("plain", `{"b":2}`), take("contested", `{"by":"b"}`))
	batch := b.r.Store().TakeOwn()
	hand(batch, a, c)
	hand(claim, c)
	_, err := c.r.Front().Retry(ctx, c.get("plain").Quarantined[0], "")
	s.must(err)
	retry := c.r.Store().TakeOwn()
	hand(retry, a)

	_, err = a.write("", put("plain", `{}`))
	if hand(claim, a); api.CodeOf(err) != api.CodeConflict {
		t.Fatalf("the removal got %v, and the document is then %s", err, a.get("plain").Doc)
	}
	a.expect("", "", put("plain", `{}`))
	a.shows("plain", `{}`)

	hand(batch, d)
	hand(claim, b)
	hand(retry, b, d)
	for _, each := range s.depots[1:] { // their relays were never given those changes, and would publish no later one
		each.stop(false)
	}
	s.converge(s.depots...)
	s.compact(a)
	s.converge(s.depots...)
	for _, each := range s.depots {
		each.shows("plain", `{}`)
		each.shows("contested", `{"by":"d"}`)
	}
}
