package store_test

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Each write takes 20 ms to stage, by the store's clock. A hundred for one key queue up, and then one for another.
func TestOnASlowCoreGroupsStayShortAndOneKeyHoldsUpNoOther(t *testing.T) {
	const hotWrites = 100
	var ms atomic.Int64
	var groups []int
	d := newDepot(t, 1, func(cfg *store.Config) {
		cfg.Now = func() time.Time { return time.UnixMilli(ms.Load()) }
		cfg.Staged = func(spans []crdt.Span) { groups = append(groups, len(spans)) }
	})
	var served []string
	var clients sync.WaitGroup
	blocked, thawed := make(chan struct{}), make(chan struct{})
	write := func(key string, guard store.Guard) {
		clients.Go(func() {
			edit := api.Edit{Op: api.Increment, Key: key, Doc: []byte(`{"n":1}`)}
			if _, err := d.WriteFor(store.Guarded(t.Context(), guard), []api.Edit{edit}, ""); err != nil {
				t.Error(err)
			}
		})
	}
	write("first", func() error { close(blocked); <-thawed; return nil })
	<-blocked
	for i, key := range append(slices.Repeat([]string{"hot"}, hotWrites), "other") {
		write(key, func() error { ms.Add(20); served = append(served, key); return nil })
		for d.QueuedWrites() <= i {
			runtime.Gosched()
		}
	}
	close(thawed)
	clients.Wait()
	if slices.Max(groups) > 3 || slices.Index(served, "other") > 3 || len(served) != hotWrites+1 {
		t.Errorf("the groups were of %v, and the other key came after %d writes", groups, slices.Index(served, "other"))
	}
}
