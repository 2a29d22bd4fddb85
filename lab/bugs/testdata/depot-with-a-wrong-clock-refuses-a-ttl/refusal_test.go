package nodetest_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// Gamma starts alone, with a clock that has been reset.
func TestACutOffDepotTakesEveryWrite(t *testing.T) {
	alpha, beta, gamma := nodetest.Three(t)
	must(t, gamma, "PUT", "/v1/docs/berth/4?ttl=24h", `{"ship":"Ada"}`)
	converge(t, alpha, beta, gamma)
	must(t, alpha, "POST", "/v1/epochs", "")
	converge(t, alpha, beta, gamma)
	for _, d := range []*nodetest.Depot{alpha, beta, gamma} {
		d.Stop()
	}
	gamma.SetClock(-20 * 365 * 24 * time.Hour)
	gamma.Start()
	must(t, gamma, "PUT", "/v1/docs/note", `{"text":"a write with no ttl is taken"}`)
	if status, answer := ask(t, gamma, "PUT", "/v1/docs/booking/9?ttl=2h", `{"ship":"Bea"}`); status != 200 {
		bug(t, "a depot that is cut off refused a write with a ttl: %d %v", status, answer["detail"])
	}
}
