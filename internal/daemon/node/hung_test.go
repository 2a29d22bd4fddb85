package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestFiguresOutliveALoopThatAHungDiskHasStopped(t *testing.T) {
	var last atomic.Pointer[int]
	errHung := errors.New("hung")
	works := func(_ context.Context, f func()) error { f(); return nil }
	stuck := func(ctx context.Context, _ func()) error { <-ctx.Done(); return ctx.Err() }
	if got, hung, err := figures(t.Context(), works, func() error { return nil }, &last, func() int { return 7 }); got != 7 || hung != nil || err != nil {
		t.Fatalf("a loop that works gives %d, %v, %v", got, hung, err)
	}
	if got, hung, err := figures(t.Context(), stuck, func() error { return errHung }, &last, func() int { return 8 }); got != 7 || hung == nil || err != nil {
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
		if got, hung, err := figures(ctx, behind, func() error { return nil }, &last, func() int { return 8 }); got != 8 || hung != nil || err != nil || calls != 1 {
			t.Errorf("%d calls gave %d, %v, %v", calls, got, hung, err)
		}
	})
}

func TestFiguresComeFromBeforeIfTheDiskHangsWhileTheyWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errHung, began := errors.New("hung"), time.Now()
		hangs := func() error {
			if time.Since(began) > 5*watchDiskEvery {
				return errHung
			}
			return nil
		}
		stuck := func(ctx context.Context, _ func()) error { <-ctx.Done(); return ctx.Err() }
		var last atomic.Pointer[int]
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		last.Store(new(7))
		if got, hung, err := figures(ctx, stuck, hangs, &last, func() int { return 8 }); got != 7 || !errors.Is(hung, errHung) || err != nil {
			t.Errorf("it gave %d, %v, %v", got, hung, err)
		}
		last.Store(nil)
		if _, hung, err := figures(ctx, stuck, hangs, &last, func() int { return 8 }); hung != nil || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with no earlier figures it gave %v, %v", hung, err)
		}
	})
}
