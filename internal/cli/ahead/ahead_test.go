package ahead

import (
	"context"
	"iter"
	"testing"
	"testing/synctest"
)

func TestItKeepsOneItemAheadAndEndsWithItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made := make(chan int, 100)
		counting := func(ctx context.Context) iter.Seq2[int, error] {
			return func(yield func(int, error) bool) {
				defer close(made)
				for i := 0; i < 4 && yield(i, nil); i++ {
					made <- i
				}
				<-ctx.Done() // as a request that hangs would
			}
		}
		want := 0
		for got := range Of(t.Context(), counting) {
			if synctest.Wait(); got != want || len(made) != want+1 {
				t.Errorf("item %d is %d, and %d have been handed over", want, got, len(made))
			}
			if want++; want == 4 {
				break
			}
		}
		for range made { //nolint:revive // this ends only if the sequence has
		}
	})
}
