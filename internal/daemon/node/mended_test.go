package node_test

import (
	"testing"
	"time"
)

func TestSlowClocksThatAreMendedShortenNoTimeToLive(t *testing.T) {
	isKept := func(s []*depot) {
		t := s[0].t
		for _, d := range s {
			d.awaitSureOf(time.Hour)
		}
		time.Sleep(2 * time.Second) // for a postponement
		compact(s...)
		if _, _, err := s[0].Get(t.Context(), "booking"); err != nil {
			t.Error("a new booking for half an hour is absent before its deadline")
		}
	}
	t.Run("all the clocks are slow, and are then set", func(t *testing.T) {
		s := newSwarm(t, 3)
		var sets []func(time.Duration)
		for _, d := range s {
			sets = append(sets, d.startAhead(0))
			d.awaitSureOf(0)
		}
		s[0].book("booking", "30m")
		for _, set := range sets {
			set(time.Hour)
		}
		isKept(s)
	})
	t.Run("the right depot is away from a slow epoch until after a right one", func(t *testing.T) {
		s := newOutvoted(t, false)
		compact(s...)
		s[2].stop()
		for _, d := range s[:2] {
			d.startAhead(time.Hour)
		}
		vouch(s[:2]...)
		s[2].start()
		isKept(s)
	})
}

// One depot starts alone and an hour ahead, takes a booking, and then meets the others and has its clock mended.
func TestADeadlineFromAFastClockDoesNoLastingHarm(t *testing.T) {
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
