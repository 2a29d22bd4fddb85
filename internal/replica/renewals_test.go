package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

func (d *depot) writeFor(op api.Op, key string, ttl api.TTL) {
	d.t.Helper()
	_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: op, Key: key, Doc: []byte(`{}`), TTL: ttl}}, "")
	must(d.t, err)
}

func TestAnEpochFromADepotThatIsBehindExpiresNoRenewedHold(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 4, 5, 12} {
		swarm := newSwarmOf(t, size)
		holder, away := swarm[0], swarm[size-1]
		before := holder.epoch
		holder.writeFor(api.Put, "crane", "5s")
		renewFor := func(seconds int) {
			for range seconds {
				holder.world.Run(time.Second)
				if doc, _ := holder.get("crane"); doc == "" {
					t.Fatalf("of %d depots: the hold has gone a second after its renewal, in epoch %v", size, holder.epoch)
				}
				holder.writeFor(api.Patch, "crane", "5s")
			}
		}
		renewFor(2)
		away.node.Path.DownlinkBytesPerSec = 300_000
		away.world.Isolate(away.node)
		holder.putPhotos(8000, 128)
		renewFor(30)
		if size == 4 { // it finds the key free, so its cut has a new document there
			away.writeFor(api.Patch, "crane", "")
		}
		away.world.Heal()
		away.Compact(func(_ epoch.ID, err error) { must(t, err) })
		renewFor(40)
		page, err := holder.Front().Quarantine(t.Context(), api.Query{Limit: 100})
		must(t, err)
		if slices.ContainsFunc(page.Entries, func(e api.QuarantineEntry) bool { return e.Node == holder.node.Name }) {
			t.Errorf("of %d depots: renewals are quarantined: %+v", size, page.Entries)
		}
		if holder.epoch == before {
			t.Errorf("of %d depots: no epoch came", size)
		}
	}
}

func TestAnEpochAmidRenewalsKeepsItsTime(t *testing.T) {
	t.Parallel()
	swarm := newSwarmOf(t, 5)
	holder, proposer := swarm[0], swarm[4]
	before := proposer.epoch
	holder.writeFor(api.Put, "crane", "3s")
	var asked time.Time
	for step := range 500 {
		if step == 300 {
			asked = proposer.wall()
			proposer.Compact(func(_ epoch.ID, err error) { must(t, err) })
		}
		holder.writeFor(api.Patch, "crane", "3s")
		holder.world.Run(20 * time.Millisecond)
	}
	if m := proposer.manifest; proposer.epoch == before || m.Time < asked.UnixMilli() {
		t.Errorf("epoch %v has the time %d, and one was asked for at %d", proposer.epoch, m.Time, asked.UnixMilli())
	}
}
