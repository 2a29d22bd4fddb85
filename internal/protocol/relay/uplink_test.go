package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// share plays a busy uplink, on which fetches take all that they may and snapshots
// take what is left, up to their demand. It returns each one's share of the last second.
func share(u *uplink, demand float64, d time.Duration) (fetches, snapshots float64) {
	perTick := u.capacity * host.TickEvery.Seconds()
	for left := d; left > 0; left -= host.TickEvery {
		u.tick(u.tickedAt.Add(host.TickEvery), false)
		fetched := int(u.credit)
		u.spend(fetched)
		bulk := max(0, min(demand*perTick, 0.9*perTick-float64(fetched)))
		if u.bulk.add(int(bulk)); left <= time.Second {
			fetches, snapshots = fetches+float64(fetched)/u.capacity, snapshots+bulk/u.capacity
		}
	}
	return fetches, snapshots
}

func TestSnapshotsGoBeforeFetchesAndLeaveThemTheRest(t *testing.T) {
	u := &uplink{capacity: typicalCapacity}
	for _, step := range []struct{ demand, leastFetches, leastSnapshots float64 }{
		{0, 0.84, 0},
		{1, 0.09, 0.75},
		{0.3, 0.39, 0.29},
		{0, 0.8, 0},
	} {
		if fetches, snapshots := share(u, step.demand, 6*time.Second); fetches < step.leastFetches || snapshots < step.leastSnapshots {
			t.Errorf("%+v: fetches got %.2f and snapshots %.2f", step, fetches, snapshots)
		}
	}
}
