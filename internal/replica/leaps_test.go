package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// holdEnds requires that every depot shows the hold until just before a moment, and none just after.
func holdEnds(swarm []*depot, at time.Time) {
	a := swarm[0]
	a.t.Helper()
	for _, off := range []time.Duration{-time.Second, time.Second} {
		a.world.Run(at.Add(off).Sub(a.node.Now()))
		for _, d := range swarm {
			if d.showsHold() != (off < 0) {
				a.t.Errorf("%v from its end, %s shows the hold: %t", off, d.node.Name, off > 0)
			}
		}
	}
}

func (d *depot) holdFor(ttl time.Duration) (ends time.Time) {
	must(d.t, d.claimHold(api.TTL(ttl.String())))
	d.world.Run(time.Second)
	return d.node.Now().Add(ttl - time.Second)
}

func setClocks(skew time.Duration, depots ...*depot) {
	for _, d := range depots {
		d.skew = skew
		d.world.Run(3 * time.Second)
	}
	depots[0].world.Run(time.Minute)
}

func TestAHoldLastsAsLongAsItWasAskedToWhenClocksAreSet(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		depots, set int
		by          time.Duration
	}{{3, 3, time.Hour}, {3, 2, time.Hour}, {3, 3, 20 * time.Second}, {3, 1, 5 * time.Second}, {2, 1, 5 * time.Second}, {2, 2, time.Hour}, {4, 2, 20 * time.Second}} {
		for _, steps := range [][]time.Duration{{-test.by, 0}, {test.by, 0}, {0, -test.by}, {0, test.by}, {0, -test.by, 0}, {0, test.by, 0}} {
			for _, holder := range []int{0, test.depots - 1} {
				t.Run(fmt.Sprint(test.set, " of ", test.depots, steps, holder), func(t *testing.T) {
					t.Parallel()
					s := newlyFounded(t, []string{"a", "b", "c", "d"}[:test.depots]...)
					for _, d := range s {
						d.clocks.Slept = func() time.Duration { return 0 }
						d.start()
					}
					awaitCurrent(s...)
					s[0].compactNow()
					setClocks(steps[0], s[:test.set]...)
					ends := s[holder].holdFor(4 * time.Minute)
					for _, skew := range steps[1:] {
						setClocks(skew, s[:test.set]...)
						s[0].compactNow()
					}
					holdEnds(s, ends)
				})
			}
		}
	}
}

func TestAHoldFromAClockThatBootedWrongLastsAsLongAsItWasAskedTo(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, 20 * time.Second, -20 * time.Second} {
		for _, mended := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, mended), func(t *testing.T) {
				s := newSwarmOf(t, 3)
				c := s[2]
				c.world.Isolate(c.node)
				c.skew, c.clocks.Slept = skew, func() time.Duration { return 0 }
				c.restartOn(c.disk)
				c.world.Run(10 * time.Second)
				ends := c.holdFor(3 * time.Minute)
				c.world.Heal()
				if awaitCurrent(s...); mended {
					setClocks(0, c)
				}
				holdEnds(s, ends)
			})
		}
	}
}

func TestADepotThatWasAwayWhenTheClocksWereSetPutsOffItsHold(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 3)
	c := s[2]
	ends := c.holdFor(4 * time.Minute)
	c.world.Isolate(c.node)
	setClocks(time.Hour, s[:2]...)
	c.world.Heal()
	holdEnds(s, ends)
}

// Of two clocks, nothing says which is wrong.
func TestASmallClockErrorShortensNoTimeToLive(t *testing.T) {
	s := newSwarm(t, "a", "c")
	a, c := s[0], s[1]
	c.skew = -5 * time.Second
	a.world.Run(10 * time.Second)
	_, err := c.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "pass", Doc: []byte(`{}`), TTL: "4s"}}, "")
	must(t, err)
	a.world.Run(time.Second)
	if _, _, err := a.Front().Get(t.Context(), "pass"); err != nil {
		t.Errorf("a pass for 4 s is absent before its deadline: %v", err)
	}
}

// The client's clock may be right though the depot's is not.
func TestADeadlineThatNamesATimeOfDayIsNeverMadeEarlier(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 3)
	c := s[2]
	c.world.Isolate(c.node)
	c.skew, c.clocks.Slept = time.Hour, func() time.Duration { return 0 }
	c.restartOn(c.disk)
	c.world.Run(10 * time.Second)
	ends := s[0].node.Now().Add(65 * time.Minute)
	hold := &store.Transaction{Steps: []store.Step{{Key: "hold", Op: api.Put, Doc: []byte(`{}`), Until: ends.UnixMilli()}}}
	c.Front().Transact([]*store.Transaction{hold})
	must(t, hold.Err)
	c.world.Heal()
	awaitCurrent(s...)
	setClocks(0, c)
	holdEnds(s, ends)
}
