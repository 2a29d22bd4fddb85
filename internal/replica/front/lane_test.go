package front

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tidewater-freight/tideline/api"
)

func TestAFullLaneRefusesAndThenRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLane(1, 2)
		outcomes := make(chan error, 2)
		wait := func(ctx context.Context) {
			leave, err := l.enter(ctx)
			if err == nil {
				leave()
			}
			outcomes <- err
		}
		leave, _ := l.enter(t.Context())
		impatient, giveUp := context.WithCancel(t.Context())
		go wait(t.Context())
		go wait(impatient)
		synctest.Wait()
		if len(outcomes) > 0 {
			t.Fatal("a read ran while the only slot was taken")
		}
		if _, err := l.enter(t.Context()); api.CodeOf(err) != api.CodeUnavailable {
			t.Fatalf("a read that found the queue full got %v", err)
		}

		giveUp()
		if err := <-outcomes; !errors.Is(err, context.Canceled) {
			t.Fatalf("the read whose client left got %v", err)
		}
		leave()
		if err := <-outcomes; err != nil || l.entered.Load() != 0 {
			t.Fatalf("the read that waited got %v, and %d are still counted", err, l.entered.Load())
		}
	})
}
