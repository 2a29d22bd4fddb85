package zonesim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestBugAWriteAfterARetryIsTakenInFormat8(t *testing.T) {
	s := foundIn(t, epoch.Format8, 1, 4, simnet.LAN, time.Millisecond)
	a, b, c, d := s.depots[0], s.depots[1], s.depots[2], s.depots[3]
	a.expect("", "", put("plain", `{"b":1}`))
	s.converge(s.depots...)
	d.expect("", "", take("contested", `{"by":"d"}`))
	s.skew += time.Millisecond
	b.expect("", "", put("plain", `{"b":2}`), take("contested", `{"by":"b"}`))
	batch := b.r.Store().TakeOwn()
	s.must(a.r.Store().Apply(batch))
	s.must(c.r.Store().Apply(batch))
	s.must(c.r.Store().Apply(d.r.Store().TakeOwn()))
	_, err := c.r.Front().Retry(ctx, c.get("plain").Quarantined[0], "")
	s.must(err)
	s.must(a.r.Store().Apply(c.r.Store().TakeOwn()))

	if _, err = a.write("", put("plain", `{}`)); err != nil {
		t.Fatalf("a sound write was refused: %v", err)
	}
}
