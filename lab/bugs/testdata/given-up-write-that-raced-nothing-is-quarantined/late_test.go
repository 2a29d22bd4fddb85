package replica

import (
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// Damage takes a write from its depot. The one other depot that has it is away until an epoch has done without it.
func TestBugAWriteThatTurnsUpLateLands(t *testing.T) {
	c := newConvoy(t, func(*depot) {})
	c.tug.node.Kill()
	c.doomed(add(7))
	c.hurt.sendEdit(api.Put, "sound", `{}`)
	c.leaves(c.ship)
	c.giveUp()
	c.returns(c.ship)
	c.returns(c.tug)
	if listed := c.home.quarantine(); len(listed) > 0 {
		t.Errorf("a write that raced nothing is quarantined as %s", listed[0].Reason)
	} else {
		c.wantCount(7)
	}
}
