package front

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

func TestEveryReadThatStillWaitsHasItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patient = 5000
		l := New(epoch.Voter{}, nil, nil, nil).pages
		outcomes := make(chan error, patient+1)
		wait := func(ctx context.Context) {
			leave, err := l.enter(ctx)
			if err == nil {
				leave()
			}
			outcomes <- err
		}
		for range cap(l) {
			_, _ = l.enter(t.Context()) // a slot is free
		}
		impatient, giveUp := context.WithCancel(t.Context())
		go wait(impatient)
		for range patient {
			go wait(t.Context())
		}
		synctest.Wait()
		if len(outcomes) > 0 {
			t.Fatalf("a read got %v while every slot was taken", <-outcomes)
		}

		giveUp()
		if err := <-outcomes; !errors.Is(err, context.Canceled) {
			t.Fatalf("the read whose client left got %v", err)
		}
		for range cap(l) {
			l.leave()
		}
		for range patient {
			if err := <-outcomes; err != nil {
				t.Fatalf("a read that waited got %v", err)
			}
		}
		if len(l) != 0 {
			t.Errorf("%d slots are still taken", len(l))
		}
	})
}

func TestMoreCoresDoNotMultiplyTheMemoryOfReads(t *testing.T) {
	if few, many := documentSlots(4), documentSlots(128); many > few {
		t.Errorf("4 cores resolve %d documents at once, and 128 cores %d", few, many)
	}
}
