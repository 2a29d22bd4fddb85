package replica

import (
	"testing"
	"time"
)

func TestAScrubWaitsWhileABacklogComesIn(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	split(c)
	a.writeNoise(2000)
	c.world.Run(time.Minute)
	c.node.Path.DownlinkBytesPerSec = 100_000
	c.world.Heal()
	c.await("it has been catching up for a while", func() bool {
		return c.isRushed() && c.host.Now().Sub(c.rush.began) > minBusy && !c.chores.scrub.running
	})
	isStartedWhenDue := func() bool {
		c.chores.scrub.ended = c.host.Now().Add(-24 * time.Hour)
		c.scrub(1 << 30)
		return c.chores.scrub.running
	}
	if isStartedWhenDue() {
		t.Error("it scrubs while it is catching up")
	}
	if c.await("it has caught up", c.calm); !isStartedWhenDue() {
		t.Error("it does not scrub afterwards")
	}
}
