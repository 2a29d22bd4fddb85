package check

import (
	"context"
	"net/http"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

const (
	// A new Tally key comes every two seconds, and is in use for ten: through several epochs, or a whole cut.
	slotsPerTallyKey = 5
	liveTallyKeys    = 5
)

// tally increments a counter that every node does, or deletes its document, or retries one of its entries.
func (w *writer) tally(ctx context.Context) {
	age := w.rand.IntN(liveTallyKeys)
	number := max(0, w.slot()/slotsPerTallyKey-age)
	key := w.slotKey(history.Tally, number)
	r := w.read(ctx, key)
	// A delete from a stale node is the one that epochs lack, and they pool what it did not see.
	due := age == liveTallyKeys-2 || age > 0 && r.Stale != nil && *r.Stale
	switch {
	case r.Value["base"] != nil && due && w.rand.IntN(4) == 0 && w.mayDelete(key):
		if w.write(ctx, http.MethodDelete, "/v1/docs/"+key, nil, map[string]string{"If-Match": r.Version}).Status == http.StatusPreconditionFailed {
			w.deleting.Delete(key)
		}
	case len(r.Quarantined) > 0 && number%2 == 1 && w.rand.IntN(4) == 0:
		id := r.Quarantined[w.rand.IntN(len(r.Quarantined))]
		w.do(context.WithoutCancel(ctx), history.Call{Node: w.node, Method: http.MethodPost, Path: "/v1/quarantine/" + id + "/retry"})
	default:
		n := 1 + w.rand.IntN(1000)
		w.write(ctx, http.MethodPost, "/v1/increment/"+key, object{"total": n, w.name: n}, nil)
		w.read(ctx, key)
	}
}
