package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Every clock is right. One depot restarts cut off and takes a booking, and then all their machines are off for three hours.
func TestBugARightClockHasNothingQuarantined(t *testing.T) {
	s := newSwarm(t, 3)
	stopAll(s)
	s[2].startAhead(0)
	s[2].book("booking", "2h")
	for _, d := range slices.Backward(s) {
		d.startAhead(3 * time.Hour)
	}
	for range 10 { // the depot contests its deadline a moment after its clock is checked
		compact(s...)
		page, err := s[0].Quarantine(t.Context(), api.Query{Limit: 10})
		must(t, err)
		if len(page.Entries) > 0 {
			t.Fatalf("a booking that raced nothing is listed as %s", page.Entries[0].Reason)
		}
		time.Sleep(time.Second)
	}
}
