package budget

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/memory"
)

// capacity is how many batches the node in these tests makes in a second.
const capacity = 200

// node makes one batch at a time, by a simulated clock.
type node struct {
	*Budget
	disk                  chan struct{}
	clients               sync.WaitGroup
	timely, refused, late atomic.Int64 // since the last offer
	everRefused           atomic.Bool
}

func newNode() *node { return &node{Budget: New(memory.Least), disk: make(chan struct{}, 1)} }

var batch = Write{Fields: 200, Bytes: 2700}

func (n *node) write(w Write, patience time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	done, err := n.AwaitWrite(ctx, w)
	if err == nil {
		n.disk <- struct{}{}
		time.Sleep(time.Second / capacity)
		<-n.disk
		err = ctx.Err()
		done()
	}
	switch {
	case err == nil:
		n.timely.Add(1)
	case errors.Is(err, ErrOverloaded):
		n.refused.Add(1)
		n.everRefused.Store(true)
	default:
		n.late.Add(1)
	}
}

// offer sends batches at a fixed rate, and returns what became of those that ended meanwhile.
func (n *node) offer(load float64, seconds int) (timely, refused, late int64) {
	for range int(load * capacity * float64(seconds)) {
		n.clients.Go(func() { n.write(batch, 3*time.Second) })
		time.Sleep(time.Duration(float64(time.Second) / capacity / load))
	}
	return n.timely.Swap(0), n.refused.Swap(0), n.late.Swap(0)
}

func TestAnOverloadedNodeDoesAllThatItCanAndRecovers(t *testing.T) {
	for _, load := range []float64{1.03, 1.2, 2, 10} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode()
			defer n.clients.Wait()
			if timely, _, _ := n.offer(load, 200); timely < 200*capacity*95/100 {
				t.Errorf("at %v times its capacity it answered %d a second in time", load, timely/200)
			}
			n.offer(0.5, 2)
			if timely, refused, late := n.offer(0.5, 5); refused+late > 0 {
				t.Errorf("2 s after a load of %v: %d in time, %d refused, %d late", load, timely, refused, late)
			}
		})
	}
}

func TestALoadWithinCapacityIsNeverRefused(t *testing.T) {
	for name, load := range map[string]func(n *node){
		"steady": func(n *node) { n.offer(0.95, 60) },
		"a burst": func(n *node) {
			for range 7 * capacity {
				n.clients.Go(func() { n.write(batch, time.Minute) })
			}
			n.offer(0.2, 20)
		},
		"clients that wait for their answers": func(n *node) {
			for range 5 * capacity {
				n.clients.Go(func() {
					for range 10 {
						n.write(batch, time.Minute)
					}
				})
			}
		},
		"a disk that pauses": func(n *node) {
			n.disk <- struct{}{}
			time.AfterFunc(10*time.Second, func() { <-n.disk })
			n.offer(0.5, 30)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode()
			load(n)
			n.clients.Wait()
			if n.everRefused.Load() {
				t.Errorf("%s: some were refused", name)
			}
		})
	}
}

func TestAFloodOfBatchesShutsOutNoSingleWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode()
		defer n.clients.Wait()
		n.offer(10, 5)
		for _, w := range []Write{{Fields: 2, Bytes: 40}, {Fields: 200, Patient: true}} {
			done, err := n.AwaitWrite(t.Context(), w)
			if err != nil {
				t.Fatalf("%+v: %v", w, err)
			}
			done()
		}
	})
}

// Such clients would be served in full, but while they are refused they send many times as much.
func TestClientsThatRetryAtOnceDoNotKeepANodeOverloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode()
		defer n.clients.Wait()
		n.offer(2, 6)
		for range 2 * capacity {
			n.clients.Go(func() {
				for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
					n.write(batch, time.Minute)
				}
			})
		}
		time.Sleep(3 * time.Second)
		n.refused.Store(0)
		if n.clients.Wait(); n.refused.Load() > 0 {
			t.Errorf("%d were refused long after the overload", n.refused.Load())
		}
	})
}
