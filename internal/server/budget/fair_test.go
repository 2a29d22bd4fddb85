package budget

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/memory"
)

// One source asks for five times what the node can do, by a simulated clock, while another asks for a little.
func TestOnlyTheSourceOfAFloodIsRefused(t *testing.T) {
	const perSecond = 1000
	write := func(b *Budget, from Source) (func(), error) {
		return b.AwaitWrite(context.Background(), Write{Source: from, Fields: 1})
	}
	read := func(b *Budget, from Source) (func(), error) { return b.AwaitRead(context.Background(), from, false) }
	oneKey := func(int) Source { return Source{"a", "hot"} }
	oneClient := func(i int) Source { return Source{"b", fmt.Sprint(i)} }
	for name, test := range map[string]struct {
		await   func(*Budget, Source) (func(), error)
		flood   func(int) Source
		longest time.Duration
	}{
		"writes of one key":    {write, oneKey, 600 * time.Millisecond},
		"writes of one client": {write, oneClient, 1600 * time.Millisecond},
		"reads of one key":     {read, oneKey, 10 * time.Millisecond},
		"reads of one client":  {read, oneClient, 100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, core := New(memory.Standard), make(chan struct{}, 1)
			ask := func(from Source) error {
				done, err := test.await(b, from)
				if err == nil {
					core <- struct{}{}
					time.Sleep(time.Second / perSecond)
					<-core
					done()
				}
				return err
			}
			var clients sync.WaitGroup
			var refused atomic.Int64
			const requests = 10 * 5 * perSecond
			for i := range requests {
				clients.Go(func() {
					if errors.Is(ask(test.flood(i)), ErrOverloaded) {
						refused.Add(1)
					}
				})
				if time.Sleep(time.Second / perSecond / 5); i%500 == 0 {
					clients.Go(func() {
						began := time.Now()
						if err := ask(Source{"a", "other"}); err != nil || time.Since(began) > test.longest {
							t.Errorf("%s: another request got %v after %v", name, err, time.Since(began))
						}
					})
				}
			}
			if clients.Wait(); refused.Load() < requests/2 || refused.Load() > requests*4/5 {
				t.Errorf("%s: %d of %d were refused", name, refused.Load(), requests)
			}
			for _, q := range []*fairQueue{b.short, b.reads} {
				if len(q.keys.inUse)+len(q.clients.inUse) > 0 || q.all.room.held.Load() != 0 {
					t.Errorf("%s: the queues keep memory after the flood", name)
				}
			}
		})
	}
}
