package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The node learns the time just after a write has read the clock, and asks which changes went by the old one.
func TestTheLastWrittenChangeIsNoOlderThanOneThatHasReadTheClock(t *testing.T) {
	var d *depot
	var armed atomic.Bool
	last := make(chan clock.Dot, 1)
	d = newDepot(t, 1, func(cfg *store.Config) {
		cfg.UnsureOfTime = func() bool {
			if armed.Swap(false) {
				go func() { last <- d.LastWritten() }()
				time.Sleep(50 * time.Millisecond) // which only gives a wrong answer its chance
			}
			return true
		}
	})
	armed.Store(true)
	receipt, err := d.Write([]api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1h"}}, "")
	noError(t, err)
	if got := <-last; got != receipt.Change {
		t.Errorf("the last change is %v, and it said %v", receipt.Change, got)
	}
}
