package replica

import (
	"testing"
	"time"
)

// A lone depot's folder is moved to a new disk, and has forgotten nothing. The plain restart is the control.
func TestBugASoleVoterOnACopyCompacts(t *testing.T) {
	d := newSwarm(t, "a")[0]
	d.restartOn(d.disk)
	d.increment("first")
	d.world.Run(time.Minute)
	must(t, d.tryToCompact())

	d.node.Crash()
	d.restartOnCopy(d.disk.Clone())
	d.increment("second")
	d.world.Run(time.Minute)
	if err := d.tryToCompact(); err != nil {
		t.Errorf("with every voter in touch, it cannot compact: %v", err)
	}
}
