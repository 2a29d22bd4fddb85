package budget

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestABurstIsAnsweredOrRefusedWithin30s(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := New(0), time.Now()
		var clients sync.WaitGroup
		var late atomic.Int32
		for range 600 {
			clients.Go(func() {
				if done, err := b.AwaitWrite(t.Context(), Write{Fields: 10_000, Bytes: 100_000}); err == nil {
					time.Sleep(400 * time.Millisecond)
					done()
				}
				if time.Since(began) > 30*time.Second {
					late.Add(1)
				}
			})
		}
		if clients.Wait(); late.Load() > 0 {
			t.Errorf("%d requests waited over 30 s with no answer", late.Load())
		}
	})
}
