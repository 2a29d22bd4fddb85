package node_test

import (
	"testing"
	"time"
)

func TestBugASlowMajorityShortensNoTimeToLive(t *testing.T) {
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
