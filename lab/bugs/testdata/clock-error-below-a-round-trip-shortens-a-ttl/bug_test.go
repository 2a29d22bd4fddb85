package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestBugAClockIsSlowByLessThanItsLinksDelay(t *testing.T) {
	s := newSwarmOf(t, 2)
	s[0].node.Path, s[1].node.Path = simnet.GEO, simnet.GEO
	s[0].world.Run(time.Minute) // or a last reading over the quick link would prove the error
	setClocks(-400*time.Millisecond, s[1])
	ends := s[1].holdFor(4 * time.Second)
	s[0].world.Run(ends.Sub(s[0].node.Now()) - 200*time.Millisecond)
	if !s[0].showsHold() {
		t.Error("the hold is absent before its deadline")
	}
}
