package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestBugAMajorityWithARestartedVoterBecomesFresh(t *testing.T) {
	s := votersAndNewcomers(t, 3, "a", "b", "c", "d", "e")
	a, b := s[0], s[1]
	s[2].node.Crash()
	s[3].node.Crash()
	s[4].node.Crash()
	b.restartOn(b.disk)
	a.world.Run(5 * time.Minute)
	if len(a.mesh.Neighbours()) != 1 || a.store.Clock().Fingerprint() != b.store.Clock().Fingerprint() {
		t.Fatal("could not stage it: the two are not level")
	}
	if a.state != api.StateCurrent {
		t.Errorf("two of three voters are level and in touch, and a is %s", a.state)
	}
}
