package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAHoldKeepsItsLengthWhenClocksAreSetWhileItsDepotIsAway(t *testing.T) {
	t.Parallel()
	const step = 25 * time.Second // too small for an epoch to doubt
	for _, steps := range [][]time.Duration{{time.Hour}, {time.Hour, 0}, {step, 2 * step, 3 * step}} {
		for _, reboots := range []bool{false, true} {
			t.Run(fmt.Sprint(steps, reboots), func(t *testing.T) {
				t.Parallel()
				s := newSwarmOf(t, 5)
				a, present := s[0], s[:4]
				ends := s[4].holdFor(6 * time.Minute)
				a.world.Isolate(s[4].node)
				for _, skew := range steps {
					setClocks(skew, s...)
					a.compactNow()
				}
				if reboots {
					a.restartOn(a.disk)
				}
				a.world.Run(ends.Sub(a.node.Now()) - 20*time.Second)
				a.compactNow()
				if err := a.claimHold("1m"); api.CodeOf(err) != api.CodePreconditionFailed {
					t.Errorf("a claim on the live hold is answered: %v", err)
				}
				if alarm := a.clock.GraceAlarm(); alarm.Text != "" != (a.skew != 0) {
					t.Errorf("its alarm is %q", alarm.Text)
				}
				holdEnds(present, ends)

				a.world.Run(2 * time.Minute)
				a.compactNow()
				if lag := a.TimeOfDay().Sub(time.UnixMilli(a.manifest.Time)); lag > time.Minute || len(a.clock.Grace()) > 0 {
					t.Errorf("the epoch's time is %v behind, and the grace is %v", lag, a.clock.Grace())
				}
			})
		}
	}
}

func TestANodeThatMissedALeapLearnsOfIt(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint(wiped), func(t *testing.T) {
			t.Parallel()
			s := newSwarmOf(t, 5)
			off, away := s[3], s[4]
			ends := away.holdFor(6 * time.Minute)
			away.world.Isolate(away.node)
			if off.node.Crash(); wiped {
				off.disk = memfs.New(1)
			}
			setClocks(time.Hour, s...)
			off.start()
			off.world.Run(time.Minute)
			if !wiped {
				off.compactNow()
			}
			holdEnds(s[:4], ends)
			off.world.Run(5 * time.Minute)
			for _, d := range s[:4] {
				if grace := d.clock.Grace(); len(grace) > 0 {
					t.Errorf("a grace of %v is left", grace)
				}
			}
		})
	}
}

func overSatellites(t *testing.T, size int) []*depot {
	s := newSwarmOf(t, size)
	for _, d := range s {
		d.node.Path = simnet.GEO
	}
	return s
}

func TestAClockThatIsOffByUnderARoundTripShortensNoHold(t *testing.T) {
	t.Parallel()
	for size := 2; size <= 4; size++ {
		for wrong, skew := range []time.Duration{-900 * time.Millisecond, 1200 * time.Millisecond} {
			t.Run(fmt.Sprint(size, skew), func(t *testing.T) {
				s := overSatellites(t, size)
				setClocks(skew, s[wrong])
				ends := s[0].holdFor(4 * time.Second)
				s[0].world.Run(ends.Sub(s[0].node.Now()) - 200*time.Millisecond)
				for _, d := range s {
					if !d.showsHold() {
						t.Errorf("at %s the hold is absent before its deadline", d.node.Name)
					}
				}
				setClocks(0, s[wrong])
				for _, d := range s {
					if off := d.TimeOfDay().Sub(d.node.Now()); off != 0 {
						t.Errorf("all clocks are right again, and the time at %s is off by %v", d.node.Name, off)
					}
				}
			})
		}
	}
}

func TestNoClaimIsAnsweredWithinTheUncertaintyOfADeadline(t *testing.T) {
	t.Parallel()
	// A reading that is sent twice is less certain by a round trip.
	for loss, longestWait := range map[float64]time.Duration{0: time.Second, simnet.GEO.Loss: time.Second + 2*simnet.GEO.Delay} {
		t.Run(fmt.Sprint(loss), func(t *testing.T) {
			s := overSatellites(t, 2)
			a := s[0]
			s[0].node.Path.Loss, s[1].node.Path.Loss = loss, loss
			var slept time.Duration
			a.sleep = func(d time.Duration) { slept += max(d, 0) }
			a.restartOn(a.disk)
			setClocks(-200*time.Millisecond, s[1]) // which no reading can prove
			ends := s[1].holdFor(4 * time.Second)
			a.world.Run(ends.Sub(a.node.Now()) - 150*time.Millisecond)
			must(t, a.claimHold("1m"))
			if answered := a.node.Now().Add(slept); answered.Before(ends) || slept > longestWait {
				t.Errorf("the claim waits %v, and is answered %v before the hold's end", slept, ends.Sub(answered))
			}
		})
	}
}
