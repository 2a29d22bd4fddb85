package node_test

import (
	"testing"
	"time"
)

// One depot starts alone and an hour ahead, takes a booking, and then meets the others and has its clock mended.
func TestBugADeadlineFromAFastClockDoesNoLastingHarm(t *testing.T) {
	s := newSwarm(t, 3)
	stopAll(s)
	set := s[2].startAhead(time.Hour)
	s[2].book("booking", "2h")
	s[0].startAhead(0)
	s[1].startAhead(0)
	s[0].awaitBooking("booking")
	compact(s...)
	set(0)
	var left time.Duration
	for range 5 { // a correction may take a moment
		compact(s...)
		if left = time.Until(*s[0].awaitBooking("booking").Expires); left < 2*time.Hour+time.Minute {
			return
		}
		time.Sleep(time.Second)
	}
	t.Errorf("a booking for two hours has %v to run", left.Round(time.Minute))
}
