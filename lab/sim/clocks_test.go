package sim

import (
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// These are the usual histories, with leases in all of them, and with clocks that go wrong often, above all at a reboot.
func TestHistoriesWithWrongClocks(t *testing.T) {
	t.Parallel()
	for i := range max(*histories, usualHistories) / 4 {
		seed := *firstSeed + i
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			history := func(s *swarm) {
				s.found(3 + s.rng.IntN(3))
				s.workload.leases = true
				s.startClients()
				s.startFaults()
				s.repeat(3*time.Second, func() {
					d := pick(s, s.depots...)
					if s.jumpClock(d); s.oneIn(2) {
						d.stop(true, 0)
						s.isolate(d)
					}
				})
				s.world.Run(20 * time.Second)
				s.settle()
			}
			if err := play(seed, nil, history).Err; err != nil {
				if *story {
					play(seed, os.Stdout, history)
				}
				t.Fatal(err)
			}
		})
	}
}

func TestAClockThatStoodStillThroughAPowerCutShortensNoLease(t *testing.T) {
	script(t, func(s *swarm) {
		const off, key = 5 * time.Minute, lease + "00"
		a, _, c := s.three()
		c.stop(true, forGood)
		s.world.Run(off)
		mend := s.partitionFor(forGood, c)
		c.skew, s.wrongClockIn = -off, math.MaxUint64
		c.start()
		c.mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{"a":"held"}`), TTL: "2m"}}})
		due := a.Now().Add(2 * time.Minute)
		mend()
		s.await("the lease does not show with its two minutes", func() bool {
			doc, _, err := a.replica.Front().Get(t.Context(), key)
			return err == nil && doc.Expires.Sub(due).Abs() < 30*time.Second
		})
	})
}
