package crdt

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// If the retry stands, its copy does for the original. If not, the original must be listed when the operator's depot brings it back.
func TestARetriedValueOutlivesAnOriginalThatIsGivenUp(t *testing.T) {
	for _, op := range []Op{Patch, Delete} {
		s := newSwarm(t, 1, 3)
		rival, damaged, operator := s.replicas[0], s.replicas[1], s.replicas[2]
		s.must(rival, Put, `{}`)
		s.heal()
		s.mustClaim(rival, op, `{"by":"rival"}`)
		s.mustClaim(damaged, Patch, `{"by":"damaged"}`)
		s.overhear(rival, operator)
		s.overhear(damaged, operator)
		s.settle(operator, "k", &operator.state().Quarantine()[0], true)
		rival.clock[damaged.writer] = damaged.clock[damaged.writer] // as its marks would leave it
		s.overhear(operator, rival)
		for range 3 {
			got := describe(rival.state())
			for _, e := range rival.state().Recoverable(s.changes[clock.Dot{Writer: damaged.writer, Seq: damaged.clock[damaged.writer]}]["k"]) {
				got += e.Value
			}
			if !strings.Contains(got, `"damaged"`) {
				t.Errorf("after a rival %v, epoch %d has only %s", op, s.newest.number, got)
			}
			s.compactUnchecked(rival)
		}
	}
}

func TestAGivenUpValueIsRecoveredFromBehindAClaim(t *testing.T) {
	o := newOutage(t, `{"berth":0}`, false, 0)
	lost := o.changes[o.must(o.away, Patch, `{"berth":4}`).Dot]["k"]
	o.sync(o.away, o.home)
	o.mustClaim(o.home, Patch, `{"berth":5}`)
	o.home.overlay = o.home.overlay.without(func(e Entry) bool { return e.Writer == o.away.writer })
	if left := o.home.state().Recoverable(lost); len(left) != 1 || left[0].Value != "4" {
		t.Errorf("it recovers %+v", left)
	}
}
