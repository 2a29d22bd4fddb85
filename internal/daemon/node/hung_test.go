package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

var errHung = store.ErrDisk

func gateWith(hung error) *gate {
	g := new(gate)
	g.set(hung)
	return g
}

func TestAWaitEndsIfTheDiskHangsAfterTheLoopHasTakenItUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := gateWith(nil), time.Now()
		time.AfterFunc(10*time.Second, func() { g.set(errHung) })
		onLoop := func(ctx context.Context, _ func()) error {
			return g.pass(ctx, func(ctx context.Context) error {
				if time.Since(began) > 0 {
					<-ctx.Done()
				}
				return ctx.Err()
			})
		}
		for range 10 { // the rest do not wait at all
			if _, err := loop.Await(t.Context(), onLoop, nil, func(func(int, error)) {}); !errors.Is(err, errHung) || time.Since(began) != 10*time.Second {
				t.Fatalf("after %v it gave %v", time.Since(began), err)
			}
		}
	})
}

func TestFiguresOutliveALoopThatAHungDiskHasStopped(t *testing.T) {
	var last atomic.Pointer[int]
	works := func(_ context.Context, f func()) error { f(); return nil }
	stuck := func(ctx context.Context, _ func()) error { <-ctx.Done(); return ctx.Err() }
	if got, hung, err := figures(t.Context(), works, gateWith(nil), &last, func() int { return 7 }); got != 7 || hung != nil || err != nil {
		t.Fatalf("a loop that works gives %d, %v, %v", got, hung, err)
	}
	if got, hung, err := figures(t.Context(), stuck, gateWith(errHung), &last, func() int { return 8 }); got != 7 || hung == nil || err != nil {
		t.Errorf("a loop that is stuck gives %d, %v, %v", got, hung, err)
	}
}

// A call that gave up its place each second, to look at the disk, never reached a loop that was further behind than that.
func TestFiguresComeFromALoopThatIsSecondsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := 0
		behind := func(ctx context.Context, f func()) error {
			calls++
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(3 * watchDiskEvery):
				f()
				return nil
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var last atomic.Pointer[int]
		last.Store(new(7))
		if got, hung, err := figures(ctx, behind, gateWith(nil), &last, func() int { return 8 }); got != 8 || hung != nil || err != nil || calls != 1 {
			t.Errorf("%d calls gave %d, %v, %v", calls, got, hung, err)
		}
	})
}

func TestFiguresComeFromBeforeIfTheDiskHangsWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hangs := gateWith(nil)
		time.AfterFunc(5*watchDiskEvery, func() { hangs.set(errHung) })
		stuck := func(ctx context.Context, _ func()) error { <-ctx.Done(); return ctx.Err() }
		var last atomic.Pointer[int]
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		last.Store(new(7))
		if got, hung, err := figures(ctx, stuck, hangs, &last, func() int { return 8 }); got != 7 || !errors.Is(hung, errHung) || err != nil {
			t.Errorf("it gave %d, %v, %v", got, hung, err)
		}
		last.Store(nil)
		if _, hung, err := figures(ctx, stuck, hangs, &last, func() int { return 8 }); hung != nil || err == nil || ctx.Err() != nil {
			t.Errorf("with no earlier figures it gave %v, %v", hung, err)
		}
	})
}
