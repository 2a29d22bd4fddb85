package loop

import (
	"context"
	"errors"
	"sync"
	"testing"
)

func TestRequestsCannotStartJobsWithoutBound(t *testing.T) {
	var running, all sync.WaitGroup
	finish := make(chan struct{})
	running.Add(cap(asides))
	for range cap(asides) {
		all.Go(func() {
			_, _ = Aside(t.Context(), func(context.Context) (int, error) {
				running.Done()
				<-finish
				return 0, nil
			})
		})
	}
	running.Wait()
	one := func(context.Context) (int, error) { return 1, nil }
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if got, err := Aside(impatient, one); got != 0 || !errors.Is(err, context.Canceled) {
		t.Errorf("one job too many gave %d, %v", got, err)
	}
	close(finish)
	all.Wait()
	if got, err := Aside(t.Context(), one); got != 1 || err != nil {
		t.Errorf("once there was room, a job gave %d, %v", got, err)
	}
}
