package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The slow depot hears one neighbour before the other, and so is sure of its own time for a while.
func TestADepotThatIsOnlyCorrectedProlongsNoHold(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 3)
	a, b, slow := s[0], s[1], s[2]
	ends := a.holdFor(4 * time.Minute)
	a.world.Run(time.Minute)
	split(b)
	a.world.Run(30 * time.Second)
	slow.skew = -25 * time.Second
	slow.restartOn(slow.disk)
	a.world.Run(40 * time.Second)
	if !slow.sureOfTime() {
		t.Fatal("its one neighbour has not borne its clock out")
	}
	a.world.Heal()
	a.world.Run(20 * time.Second)
	b.restartOn(b.disk)
	holdEnds(s, ends)
}

// Its clock makes the majority, and it has known no neighbour for long enough to tell that from a pause.
func TestADepotThatRestartsAsTheClocksLeapSparesAHold(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 5)
	restarted, away := s[2], s[4]
	restarted.staysUp()
	restarted.restartOn(restarted.disk)
	ends := away.holdFor(6 * time.Minute)
	away.world.Isolate(away.node)
	setClocks(time.Hour, s[:2]...)
	restarted.skew = time.Hour
	restarted.restartOn(restarted.disk)
	holdEnds(s[:4], ends)
}

// With two spokes, half of the clocks around the hub are slow.
func TestASpokeWithASlowClockGoesByItsHub(t *testing.T) {
	t.Parallel()
	for spokes := 1; spokes <= 2; spokes++ {
		t.Run(fmt.Sprint(spokes), func(t *testing.T) {
			t.Parallel()
			s := overSatellites(t, 4)
			hub, slow := s[0], s[len(s)-spokes:]
			for _, d := range slow {
				for _, other := range s[1:] {
					hub.world.Partition([]*simnet.Node{d.node}, []*simnet.Node{other.node})
				}
			}
			hub.world.Run(time.Minute)
			for _, d := range slow {
				d.skew = -25 * time.Second
			}
			hub.world.Run(time.Minute)
			for range 20 {
				hub.world.Run(700 * time.Millisecond)
				for _, d := range slow {
					if off := d.TimeOfDay().Sub(hub.TimeOfDay()); off.Abs() > time.Second {
						t.Fatalf("%s is %v off its hub's time", d.node.Name, off)
					}
				}
			}
		})
	}
}

// No clock that the spoke can read has shown the time that it goes by, so it cannot tell the leap from its own correction.
func TestASpokeSparesAHoldThoughItsHubsClockWasOff(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 5)
	hub, spoke, away := s[0], s[3], s[4]
	setClocks(-5*time.Second, hub)
	hub.world.Partition([]*simnet.Node{spoke.node}, []*simnet.Node{s[1].node, s[2].node, away.node})
	spoke.restartOn(spoke.disk)
	hub.world.Run(2 * time.Minute)
	ends := away.holdFor(6 * time.Minute)
	away.world.Isolate(away.node)
	setClocks(time.Hour, s[:3]...)
	holdEnds(s[:4], ends)
}

func TestACutOffDepotsOutvotedClockThatIsNudgedEndsNoHold(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 3)
	c := s[2]
	c.clocks.Slept = func() time.Duration { return 0 }
	c.restartOn(c.disk)
	c.world.Run(time.Minute)
	setClocks(25*time.Second, c)
	c.world.Run(3 * time.Minute)
	ends := s[0].holdFor(3 * time.Minute)
	c.world.Isolate(c.node)
	c.world.Run(time.Minute)
	setClocks(26500*time.Millisecond, c)
	holdEnds(s, ends)
}

func TestACutOffDepotsClockThatIsSetALittleAheadEndsNoHold(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 3)
	c := s[2]
	c.clocks.Slept = func() time.Duration { return 0 }
	c.restartOn(c.disk)
	c.world.Run(time.Minute)
	ends := s[0].holdFor(3 * time.Minute)
	c.world.Isolate(c.node)
	c.world.Run(time.Minute)
	setClocks(25*time.Second, c)
	holdEnds(s, ends)
}

// The hold's depot brings its deadline forward with the clocks, and may miss the leaps that undo that.
func TestAHoldKeepsItsLengthWhenALeapBackIsUndone(t *testing.T) {
	t.Parallel()
	for _, back := range []time.Duration{5 * time.Minute, time.Hour} {
		for _, steps := range [][]time.Duration{{0}, {-back / 2}, {back}, {-back / 2, 0}, {0, -back}} {
			for _, wait := range []time.Duration{20 * time.Second, 2 * time.Minute} {
				for _, away := range []bool{false, true} {
					t.Run(fmt.Sprint(back, steps, wait, away), func(t *testing.T) {
						t.Parallel()
						s := newSwarmOf(t, 5)
						holder, present := s[4], s
						ends := holder.holdFor(10 * time.Minute)
						for _, d := range s {
							d.skew = -back
						}
						if holder.world.Run(wait); away {
							holder.world.Isolate(holder.node)
							present = s[:4]
						}
						for _, skew := range steps {
							setClocks(skew, present...)
						}
						s[0].compactNow()
						holdEnds(present, ends)
					})
				}
			}
		}
	}
}

func TestANodeThatMissedTheUndoingOfALeapBackLearnsOfIt(t *testing.T) {
	t.Parallel()
	s := newSwarmOf(t, 5)
	off, away := s[3], s[4]
	ends := away.holdFor(8 * time.Minute)
	setClocks(-time.Hour, s...)
	away.world.Run(time.Minute)
	away.world.Isolate(away.node)
	off.node.Crash()
	setClocks(0, s[:4]...)
	off.start()
	holdEnds(s[:4], ends)
	off.world.Run(5 * time.Minute)
	for _, d := range s[:4] {
		if grace := d.clock.Grace(); len(grace) > 0 {
			t.Errorf("a grace of %v is left", grace)
		}
	}
}
