package store_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Where the store waits for the stalled call, this test never ends.
func TestAStalledScratchFileHoldsUpOnlyItsCaller(t *testing.T) {
	book := func(c claimant, from, batches int) {
		for batch := from; batch < from+batches; batch++ {
			var edits []api.Edit
			for k := range 10 {
				edits = append(edits, putIfFree(fmt.Sprint("berth/", k, "/", batch), `{}`))
			}
			c.make(edits...)
		}
	}
	for _, c := range []struct {
		name       string
		own, reads bool
	}{{"a write for a peer", false, false}, {"a read for a peer", false, true}, {"a write for a client", true, false}} {
		t.Run(c.name, func(t *testing.T) {
			var seconds atomic.Int64
			all := newClaimants(t, 2, func(cfg *store.Config) {
				cfg.Snapshot.ReplayBytes, cfg.Now = 64<<10, func() time.Time { return time.Unix(seconds.Load(), 0) }
			})
			here, other := all[0], all[1]
			here.make(plainEdit(api.Put, "weather", `{"wind":3}`))
			book(other, 0, 100)
			claims, gate := other.TakeOwn(), &here.scratchWrites
			if c.reads {
				gate = &here.scratchReads
			}
			release := gate.stop(t, func() {
				if c.own {
					book(here, 0, 100)
				} else {
					here.take(claims)
				}
			})
			if !c.own {
				here.make(plainEdit(api.Put, "tide", `{}`))
				book(here, 100, 20)
			}
			if got := here.shows("weather"); got != `{"wind":3}` {
				t.Errorf("meanwhile another key shows %s", got)
			}
			for range 12 {
				seconds.Add(1)
				here.RefuseWaiting()
			}
			if _, err := here.Write([]api.Edit{unrelated}, ""); !errors.Is(err, store.ErrDisk) {
				t.Errorf("after twelve seconds of it, a write gives %v", err)
			}
			release()
			noError(t, here.Hung())
			if got := here.shows("berth/0/0", "berth/9/99"); got != "{}|{}" {
				t.Errorf("afterwards the claims show %s", got)
			}
		})
	}
}
