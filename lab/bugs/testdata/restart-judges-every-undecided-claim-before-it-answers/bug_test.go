package store_test

import (
	"fmt"
	"testing"
)

// The work is counted in allocations. A checkpoint leaves no log to replay.
func TestBugTheFirstReadOfAnOrdinaryKeyWaitsForNoClaims(t *testing.T) {
	workAfter := func(claims int) float64 {
		here := newClaimants(t, 1)[0]
		for i := range claims {
			here.make(putIfFree(fmt.Sprint("booking/", i), `{}`))
		}
		noError(t, here.Checkpoint(t.Context()))
		return testing.AllocsPerRun(1, func() {
			here.crash()
			here.shows("ordinary")
		})
	}
	if few, many := workAfter(2000), workAfter(20_000); many > 3*few {
		t.Errorf("the first read takes %.0f allocations after 2,000 claims, and %.0f after 20,000", few, many)
	}
}
