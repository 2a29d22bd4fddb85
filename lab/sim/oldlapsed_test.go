package sim

import (
	"testing"
	"time"
)

func TestAnOldDepotsLapsedValuesCanBeListed(t *testing.T) {
	t.Parallel()
	r := play(1, nil, func(s *swarm) {
		s.beginOnThePreviousRelease(2)
		s.found(3)
		s.world.Run(30 * time.Second)
		s.awaitList(s.depots[2], lapsedOf("a"))
	})
	if r.Err != nil {
		t.Fatal(r.Err)
	}
}
