package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestAnOutageThatEndsAsTheMajorityFadesLeavesADepotCurrent(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
	region := s[4:]
	d := region[0]
	d.world.Run(time.Minute)
	split(region...)
	d.await("it has seen its majority fade", func() bool { return d.mesh.MajorityFading() && !d.catchup.HandsOnProof() })
	d.world.Heal()
	lackedProof := false
	d.await("it has a new proof", func() bool {
		if d.state != api.StateCurrent {
			t.Fatalf("it is %s, and in the majority: %v", d.state, d.inMajority())
		}
		lackedProof = lackedProof || !d.catchup.Proved()
		return lackedProof && d.catchup.Proved()
	})
}
