package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// stoodStill has a depot start cut off, with a clock that has missed the time for which its machine was off.
func (d *depot) stoodStill(off time.Duration) {
	d.world.Run(time.Minute)
	d.world.Isolate(d.node)
	d.node.Crash()
	d.world.Run(off)
	d.skew = -off
	d.start()
	d.world.Run(10 * time.Second)
}

func (d *depot) awaitTrueTime() {
	d.world.Heal()
	d.await("it knows the time", func() bool { return d.TimeOfDay().Sub(d.node.Now()).Abs() < time.Second })
}

func TestADepotShowsItsHoldsFromTheMomentThatItsSlowClockIsMended(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	c := s[2]
	c.stoodStill(20 * time.Minute)
	_, err := c.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: "brief", Doc: []byte(`{}`), TTL: "5s"}}, "")
	must(t, err)
	must(t, c.claimHold("5m"))
	c.world.Run(10 * time.Second)
	c.skew = 0 // no tick comes before the requests
	if err := c.claimHold("5m"); !c.showsHold() || api.CodeOf(err) != api.CodePreconditionFailed {
		t.Fatalf("a claim on a live hold is answered: %v", err)
	}
	if _, _, err := c.Front().Get(t.Context(), "brief"); err == nil {
		t.Error("a document that had expired is back")
	}
	c.awaitTrueTime()
	c.world.Run(5 * time.Minute)
	for _, d := range s {
		if d.showsHold() {
			t.Errorf("%s shows the hold beyond its time to live", d.node.Name)
		}
	}
}
