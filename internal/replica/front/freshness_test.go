package front

import (
	"testing"
	"time"
)

func TestFreshnessMustBeRenewed(t *testing.T) {
	now := time.Unix(0, 0)
	f := NewFreshness(func() time.Time { return now })
	expect := func(when string, epoch uint64, stale bool) {
		t.Helper()
		if got := f.stale(epoch); got != stale {
			t.Errorf("%s, a view of epoch %d has stale=%v", when, epoch, got)
		}
	}
	expect("at the start", 7, true)

	f.Renew(7)
	expect("once current", 7, false)
	expect("opened before the last swap", 6, true)
	expect("just after the next swap", 8, false)

	now = now.Add(freshFor + time.Nanosecond)
	expect("after a pause", 7, true)

	f.Renew(7)
	f.Revoke()
	expect("once revoked", 7, true)
}
