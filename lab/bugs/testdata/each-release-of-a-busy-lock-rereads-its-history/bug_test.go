package store_test

import (
	"runtime"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

func TestBugALocksReleaseCostsNoMoreAsItsHistoryGrows(t *testing.T) {
	here := newClaimants(t, 1)[0]
	here.make(plainEdit(api.Put, "unrelated", `{"kept":0,"n":1}`))
	here.make(plainEdit(api.Put, "unrelated", `{"kept":0,"n":2}`)) // a restart would do as well
	hold := func() {
		here.make(api.Edit{Op: api.Put, Key: "lock", Doc: []byte(`{"ship":1}`), IfAbsent: true, TTL: "1h"})
		here.make(api.Edit{Op: api.Patch, Key: "lock", Doc: []byte(`{}`), IfMatch: "*", TTL: "1h"})
		here.make(ifPresent(api.Delete, "lock", ""))
	}
	bytesAfter := func(holds int) uint64 {
		for range holds {
			hold()
		}
		noError(t, here.Restate(t.Context()))
		hold()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		noError(t, here.Restate(t.Context()))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if first, last := bytesAfter(100), bytesAfter(700); last > 2*first+16<<10 {
		t.Errorf("the look after one release took %d bytes at 100 holds, and %d at 800", first, last)
	}
}
