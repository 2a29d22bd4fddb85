package node_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestARebootEndsNoTimeToLiveUntilTheClockIsConfirmed(t *testing.T) {
	const off = 3 * time.Hour
	for name, size := range map[string]int{"by an operator": 1, "by neighbours": 3} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, size)
			d := s[0]
			d.book("booking", "2h")
			stopAll(s)
			for range 2 {
				d.startAhead(off)
				if left := time.Until(*d.awaitBooking("booking").Expires) - off; left < time.Hour || left > 3*time.Hour {
					t.Errorf("a booking for two hours has %v to run", left)
				}
				nodetest.Eventually(t, "it raises an alarm", d.hasClockAlarm)
			}
			cursor, copied := "", false
			feedHas := func(want bool) func() bool {
				return func() bool {
					if page, err := d.Changes(t.Context(), api.Query{Prefix: "booking", After: cursor, Limit: 10}); err == nil {
						for _, change := range page.Changes {
							copied = !change.Deleted
						}
						cursor = page.Next
					}
					return copied == want
				}
			}
			nodetest.Eventually(t, "the feed has the booking", feedHas(true))
			if size == 1 {
				must(t, d.Vouch(t.Context(), "a"))
			}
			for _, other := range s[1:] {
				other.startAhead(off)
			}
			nodetest.Eventually(t, "the feed says that it has gone", feedHas(false))
			d.has("booking", "")
		})
	}
}
