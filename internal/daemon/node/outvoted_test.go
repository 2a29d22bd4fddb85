package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// awaitSureOf waits until the depot is sure of a time that is so far ahead.
func (d *depot) awaitSureOf(ahead time.Duration) {
	d.t.Helper()
	nodetest.Eventually(d.t, "it is sure of the time", func() bool {
		now, sure := d.SureOfTime()
		return sure && (time.Until(now)-ahead).Abs() < time.Minute
	})
}

// newOutvoted has the last of three depots take a booking for half an hour, while its clock is an hour ahead of the others'.
func newOutvoted(t *testing.T, reboots bool) []*depot {
	s := newSwarm(t, 3)
	c := s[2]
	if c.stop(); !reboots {
		c.staysUp()
	}
	c.startAhead(time.Hour)
	c.awaitSureOf(0)
	c.book("over", "1ms")
	c.book("booking", "30m")
	converge(s...)
	return s
}

func (d *depot) hasHalfAnHourLeft(ahead time.Duration) {
	d.t.Helper()
	if left := time.Until(*d.awaitBooking("booking").Expires) - ahead; left > 31*time.Minute || left < 20*time.Minute {
		d.t.Errorf("a booking for half an hour has %v to run", left)
	}
}

// The last depot's clock is the only right one.
func TestASlowMajorityDoesNotShortenTheTimeToLiveOfADepotThatItOutvotes(t *testing.T) {
	for name, away := range map[string]bool{"it is in touch": false, "it is stopped through an epoch": true} {
		t.Run(name, func(t *testing.T) {
			s := newOutvoted(t, false)
			if away {
				s[2].stop()
			}
			for _, d := range s[:2] {
				d.startAhead(time.Hour)
			}
			if away {
				vouch(s[:2]...)
				s[2].start()
			}
			s[0].awaitSureOf(time.Hour)
			s[0].awaitBooking("booking")
			compact(s...)
			for _, d := range s {
				d.awaitSureOf(time.Hour)
				d.hasHalfAnHourLeft(time.Hour)
				d.has("over", "")
			}
		})
	}
}

// Either the others were mended meanwhile, or it was off for an hour and its own clock has been.
func TestAnOutvotedDepotThatRebootsHasItsBookingListed(t *testing.T) {
	s := newOutvoted(t, true)
	stopAll(s)
	for _, d := range s {
		d.startAhead(time.Hour)
	}
	awaitListedBooking(s...)
}

// The last depot's clock is the only wrong one.
func TestAnOutvotedClockThatIsFastChangesNoDeadline(t *testing.T) {
	s := newOutvoted(t, true)
	c := s[2]
	for _, ahead := range []time.Duration{time.Hour, -time.Hour, 0} {
		c.startAhead(ahead)
		c.awaitSureOf(0)
		compact(s...)
		c.hasHalfAnHourLeft(0)
	}
	stopAll(s)
	for _, d := range s {
		d.startAhead(3 * time.Hour)
	}
	c.awaitSureOf(3 * time.Hour)
	compact(s...)
	c.has("booking", "")
	page, err := c.Quarantine(t.Context(), api.Query{Limit: 10})
	if must(t, err); len(page.Entries) > 0 {
		t.Errorf("the quarantine has %+v", page.Entries)
	}
}
