package store_test

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// Each such delete may yet fall, so the next one ends all of the key's earlier documents again.
func TestDeletesInBatchesDoNotDoubleInSize(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		all := newClaimants(t, 2)
		for i := range 40 {
			here, other := all[i%2], all[1-i%2]
			here.make(plainEdit(api.Put, "job", `{}`))
			here.make(putIfFree(fmt.Sprint("done/", i), `{}`), plainEdit(api.Delete, "job", ""))
			spans, sent := here.TakeOwn(), 0
			for _, span := range spans {
				sent += len(span.Rows)
			}
			if most := 500 + 150*i; sent > most {
				t.Fatalf("round %d sent %d bytes; want at most %d", i, sent, most)
			}
			other.take(spans)
		}
	})
}
