package check

import (
	"context"
	"fmt"
	"net/http"

	"github.com/tidewater-freight/tideline/lab/check/history"
)

const (
	// slotsPerHotKey keeps a Hot key busy through whole outages.
	slotsPerHotKey = 30
	// slotsPerChurnKey gives a Churn key dozens of lives, yet keeps its list of entries short.
	slotsPerChurnKey = 5
)

// hammer writes the field, or the counter, that every node is writing.
func (w *writer) hammer(ctx context.Context) {
	key := w.slotKey(history.Hot, w.slot()/slotsPerHotKey)
	if n := 1 + w.rand.IntN(1000); w.rand.IntN(3) == 0 {
		w.write(ctx, http.MethodPost, "/v1/increment/"+key, object{"total": n, w.name: object{"sum": n}}, nil)
	} else {
		n = w.sent + 1
		w.write(ctx, http.MethodPatch, "/v1/docs/"+key, object{"v": fmt.Sprint(w.name, "/", n), w.name: object{"n": n}}, nil)
	}
	w.read(ctx, key)
}

// churn edits, deletes or replaces a key, or creates it again.
func (w *writer) churn(ctx context.Context) {
	key := w.slotKey(history.Churn, max(0, w.slot()/slotsPerChurnKey-w.rand.IntN(2)))
	field := object{fmt.Sprint(w.name, "/", w.sent): 1}
	r := w.read(ctx, key)
	pinned := map[string]string{"If-Match": r.Version}
	switch n := w.rand.IntN(12); {
	case r.ok() && n < 2:
		w.write(ctx, http.MethodDelete, "/v1/docs/"+key, nil, pinned)
	case r.ok() && n == 2:
		w.write(ctx, http.MethodPut, "/v1/docs/"+key, field, pinned)
	case !r.ok() && n < 3:
		w.write(ctx, http.MethodPut, "/v1/docs/"+key, field, map[string]string{"If-None-Match": "*"})
	case n%2 == 0:
		w.write(ctx, http.MethodPatch, "/v1/docs/"+key, field, nil)
	default:
		w.write(ctx, http.MethodPost, "/v1/increment/"+key, field, nil)
	}
}
