package node_test

import (
	"testing"
	"time"
)

func TestBugAClockThatNobodyCanCheckEndsNoTimeToLiveEarly(t *testing.T) {
	const off = 3 * time.Hour
	// A postponement may take a moment.
	stillShows := func(d *depot) {
		for range 30 {
			if _, _, err := d.Get(d.t.Context(), "booking"); err == nil {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		d.t.Errorf("a booking for two hours is absent before its deadline, and the alarms are %q", d.status().Alarms)
	}
	t.Run("a lone depot's clock has missed three hours, and is set", func(t *testing.T) {
		d := newSwarm(t, 1)[0]
		set := d.startAhead(0)
		d.book("booking", "2h")
		d.awaitBooking("booking")
		set(off)
		stillShows(d)
	})
	t.Run("a lone depot's clock is set while its machine is off", func(t *testing.T) {
		d := newSwarm(t, 1)[0]
		d.book("booking", "2h")
		d.startAhead(off)
		stillShows(d)
	})
	t.Run("a depot's machine boots cut off, with a fast clock", func(t *testing.T) {
		s := newSwarm(t, 3)
		s[2].book("booking", "2h")
		stopAll(s)
		s[2].startAhead(off)
		stillShows(s[2])
	})
}
