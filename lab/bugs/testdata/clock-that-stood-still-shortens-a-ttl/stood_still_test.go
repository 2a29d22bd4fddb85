package nodetest_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// Gamma is off for three hours, and starts again out of touch. Its clock may have stood still meanwhile.
func stoodStill(t *testing.T, lost time.Duration) {
	alpha, beta, gamma := nodetest.Three(t)
	for _, d := range []*nodetest.Depot{alpha, beta, gamma} {
		d.Stop()
		d.SetClock(3 * time.Hour)
	}
	gamma.SetClock(3*time.Hour - lost)
	gamma.Start()
	created, _ := ask(t, gamma, "PUT", "/v1/docs/booking/9?ttl=2h", `{"ship":"Bea"}`)

	alpha.Start()
	beta.Start()
	converge(t, alpha, beta, gamma)
	must(t, alpha, "POST", "/v1/epochs", "")
	converge(t, alpha, beta, gamma)
	if created == 200 && !strings.Contains(kept(t, "booking/9", alpha, beta, gamma), "Bea") {
		bug(t, "a booking that was acknowledged seconds ago with ttl=2h is on no depot and in no list")
	}
}

func TestControlWithAClockThatRan(t *testing.T) { stoodStill(t, 0) }

func TestAClockThatStoodStillLosesNoWrite(t *testing.T) { stoodStill(t, 3*time.Hour) }
