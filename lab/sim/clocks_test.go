package sim

import (
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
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

// The lease is said to have been asked for a minute more than it was, so that its depot's right correction cuts it short.
func TestADeadlineThatIsBroughtTooFarForwardIsRefused(t *testing.T) {
	t.Parallel()
	for _, owed := range []time.Duration{0, time.Minute} {
		err := play(1, nil, func(s *swarm) {
			s.path, s.compactEvery = simnet.LAN, 0
			_, _, c := s.three()
			c.stop(true, forGood)
			mend := s.partitionFor(forGood, c)
			c.skew, s.wrongClockIn = 5*time.Minute, math.MaxUint64
			c.start()
			c.mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: lease + "00", Doc: []byte(`{"a":"held"}`), TTL: "2m"}}})
			s.clients.deadlines[0].trueEnd += owed.Milliseconds()
			mend()
			s.world.Run(time.Minute)
		}).Err
		if isRefused := strings.Contains(fmt.Sprint(err), "too far"); isRefused != (owed > 0) || !isRefused && err != nil {
			t.Errorf("with %v more owed: %v", owed, err)
		}
	}
}
