package extract

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// More documents expire than there is room for among the ordinary epitaphs, and the ship's come last in key order.
func TestAShipsTimelyEditsAreNotQuarantinedAfterFortyDays(t *testing.T) {
	t.Parallel()
	const crowd = 4200
	for _, isAwaited := range []bool{true, false} {
		w := newWorld(t, 2, snapshot.NewestFormat)
		hub, depot, ship := w.depots[0], w.depots[1], w.newLeaf(in, in)
		expiring := func(key string) api.Edit {
			return api.Edit{Op: api.Put, Key: key, Doc: []byte(`{"state":"held"}`), TTL: "1h"}
		}
		for i := range crowd {
			check(hub.write(expiring(fmt.Sprint("crowd/", i))))
		}
		check(hub.write(expiring("in/ticket"), expiring("slot")))
		depot.hear(hub)
		check(depot.write(api.Edit{Op: api.Patch, Key: "slot", Doc: []byte(`{"by":"depot"}`), IfMatch: api.Matching(depot.get("slot").Version)}))
		hub.hear(depot)
		hub.compact()
		depot.hear(hub)
		if check(ship.pull(hub)); isAwaited {
			w.absent = []epoch.Absence{{Name: "ada", Since: w.now, Until: w.now, Writes: in}, {Name: "depot1", Since: w.now, Until: w.now, Writes: []string{""}}}
		}
		check(ship.write(patch("in/ticket", `{"state":"used"}`)))
		confirm := api.Edit{Op: api.Patch, Key: "slot", Doc: []byte(`{"by":"confirmed"}`), IfMatch: api.Matching(depot.get("slot").Version)}
		check(depot.write(confirm, put("booking", "{}")))
		w.now += time.Minute.Milliseconds()
		check(hub.write(expiring("later"))) // which nobody who is away has seen
		for range 8 {
			w.now += (5 * 24 * time.Hour).Milliseconds()
			hub.compact()
		}
		snap := hub.Snapshot()
		if later := must(snap.Get("later")); isAwaited && len(later) > 0 && later[0].Time != 0 {
			t.Errorf("an absent site is thought to need %v", later)
		}
		snap.Close()
		hub.hear(ship)
		hub.hear(depot)
		hub.compact()
		if listed, booked := hub.get("in/ticket").Quarantined, hub.get("booking").Doc != nil; (len(listed) == 0) != isAwaited || booked != isAwaited {
			t.Errorf("awaited: %v. The ship's edit is listed as %q, and the depot's booking stands: %v", isAwaited, listed, booked)
		}
	}
}
