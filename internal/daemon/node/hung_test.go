package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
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
