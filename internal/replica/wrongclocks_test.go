package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func (d *depot) claimHold(ttl api.TTL) error {
	_, err := d.Front().Write(d.t.Context(), []api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), IfAbsent: true, TTL: ttl}}, "")
	return err
}

func (d *depot) showsHold() bool {
	_, _, err := d.Front().Get(d.t.Context(), "hold")
	return err == nil
}

// Two of five clocks are an hour fast. Two right depots then leave, so that the fast clocks are most of those in touch.
func TestTwoFastClocksOfFiveFreeNoLiveHold(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		meanwhile func(c, d, e *depot)
		knowing   int // how many of the three must show the hold
	}{
		"all stay up":              {func(_, _, _ *depot) {}, 3},
		"the right one restarts":   {func(c, _, _ *depot) { c.restartOn(c.disk) }, 3},
		"a fast one restarts":      {func(_, _, e *depot) { e.restartOn(e.disk) }, 3},
		"a fast one's box reboots": {func(_, _, e *depot) { e.clocks.Uptime = nil; e.restartOn(e.disk) }, 2},
		"the fast ones are alone for a while": {func(c, d, e *depot) {
			c.world.Isolate(c.node)
			c.world.Run(time.Minute)
			split(c, d, e)
		}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, "a", "b", "c", "d", "e")
			a, c, d, e := s[0], s[2], s[3], s[4]
			d.skew, e.skew = time.Hour, time.Hour
			for _, each := range s[2:] {
				each.staysUp()
				each.restartOn(each.disk)
				a.world.Run(30 * time.Second)
			}
			must(t, a.claimHold("30m"))
			a.compactNow()
			awaitCurrent(s...)
			split(c, d, e)
			a.world.Run(30 * time.Second)
			test.meanwhile(c, d, e)
			for range 2 {
				a.world.Run(time.Minute)
				for _, each := range s[2 : 2+test.knowing] {
					if !each.showsHold() || api.CodeOf(each.claimHold("30m")) != api.CodePreconditionFailed {
						t.Fatalf("%s takes a live hold for free, by a time that is off by %v", each.node.Name, each.TimeOfDay().Sub(a.node.Now()))
					}
				}
				if c.compact.Status().Stall == "" && len(c.compact.Status().Unsure) == 0 {
					c.compactNow()
				}
			}
			if !c.hasAlarm("clock") || !d.hasAlarm("clock") {
				t.Errorf("their alarms are %q and %q", c.Status(false).Alarms, d.Status(false).Alarms)
			}
		})
	}
}

// No depot has most of the voters for neighbours. To its own steady clock, a machine that was paused is in the same plight as the last.
func TestALargeSwarmWhoseClocksAreAllSetAheadFollowsThemAfterAnEpoch(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 36)
	s[0].world.Run(30 * time.Second)
	for _, d := range s[1:] {
		d.skew = time.Hour
	}
	s[0].world.Run(30 * time.Second)
	if !s[1].hasAlarm("tideline compact") {
		t.Errorf("its alarms are %q", s[1].Status(false).Alarms)
	}
	s[1].compactNow()
	s[0].world.Run(time.Minute)
	for _, d := range s {
		if off := d.TimeOfDay().Sub(d.node.Now()) - time.Hour; off.Abs() > time.Second || !d.sureOfTime() {
			t.Errorf("%s is off by %v, and sure: %t", d.node.Name, off, d.sureOfTime())
		}
	}
}

// All are off for an hour, in which a hold runs out, and one's clock stands still. That one hears the time, and then reboots alone.
func TestASlowDepotThatRebootsAloneShowsNoExpiredHold(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	must(t, a.claimHold("30m"))
	a.compactNow()
	awaitCurrent(s...)
	for _, d := range s {
		d.node.Crash()
	}
	a.world.Run(time.Hour)
	c.skew = -time.Hour
	for _, d := range s {
		d.start()
	}
	a.world.Run(time.Minute)
	c.world.Isolate(c.node)
	for reboots := range 3 {
		if c.showsHold() {
			t.Fatalf("after %d reboots it shows the hold", reboots)
		}
		c.restartOn(c.disk)
	}
}

// On quick links, an error of a second or two can be told from a delay.
func TestAClockThatIsAFewSecondsWrongShortensNoTimeToLive(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-5 * time.Second, -1500 * time.Millisecond, 1500 * time.Millisecond} {
		s := newSwarm(t, "a", "b", "c")
		a, c := s[0], s[2]
		c.skew = skew
		a.world.Run(10 * time.Second)
		must(t, c.claimHold("4s"))
		if a.world.Run(3500 * time.Millisecond); !a.showsHold() {
			t.Errorf("with a clock off by %v, a hold is absent before its deadline", skew)
		}
		if a.world.Run(time.Second); a.showsHold() {
			t.Errorf("with a clock off by %v, a hold shows after its deadline", skew)
		}
	}
}
