package metrics

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// hubWithAnAlarmedDepot measures alpha, once it has heard that beta has found damage.
func hubWithAnAlarmedDepot(t *testing.T) (hub *Meter, beta *nodetest.Depot) {
	t.Helper()
	alpha := nodetest.Found(t)
	beta = alpha.Join("beta")
	nodetest.Converge(t, alpha, beta)
	hub = measure(t, alpha)
	await(t, hub, `tideline_depot_alarms_known{depot="beta"}`, 1)
	beta.Stop()
	must(t, os.WriteFile(filepath.Join(beta.DataDir(), "traffic"), []byte("damaged"), 0o600))
	beta.Start()
	await(t, hub, `tideline_depot_alarm{code="damage_found",depot="beta"}`, 1)
	await(t, hub, `tideline_depot_state{depot="beta",state="current"}`, 1)
	return hub, beta
}

func TestAHubShowsEachDepot(t *testing.T) {
	t.Parallel()
	hub, beta := hubWithAnAlarmedDepot(t)
	await(t, hub, `tideline_alarm{code="damage_found"}`, 0)
	await(t, hub, `tideline_depot_lag_seconds{depot="beta"}`, 0)
	w := httptest.NewRecorder()
	hub.Handler().ServeHTTP(w, httptest.NewRequest("GET", "/metrics?depots=false", nil))
	if own := w.Body.String(); strings.Contains(own, "tideline_depot_") || !strings.Contains(own, "tideline_stale") {
		t.Errorf("without the depots, it gives\n%s", own)
	}

	beta.Stop()
	await(t, hub, `tideline_depot_state{depot="beta",state="out_of_touch"}`, 1)
	nodetest.Eventually(t, "its word ages", func() bool { return value(t, hub, `tideline_depot_silence_seconds{depot="beta"}`) > 1 })
	if n := strings.Count(scrape(t, hub), `depot="beta"`); n != 2 {
		t.Errorf("a depot that is out of touch has %d series", n)
	}
}

func TestSeriesForEachDepotAreBounded(t *testing.T) {
	t.Parallel()
	const depots, seriesEach = 200, 4
	for _, hubs := range []int{3, reporters, depots} {
		members := make([]api.Member, depots)
		for i := range members {
			members[i] = api.Member{Name: fmt.Sprint("depot-", i), State: api.StateCurrent, InTouch: true, LastHeard: time.Now(), Reachable: i < hubs}
		}
		all := 0
		for _, m := range members {
			out := make(chan prometheus.Metric, depots*seriesEach)
			sink(out).depots(m.Name, members)
			all += len(out)
			if !m.Reachable && len(out) > 0 || m.Reachable && hubs <= reporters && len(out) != depots*seriesEach {
				t.Errorf("with %d hubs, %s gives %d series", hubs, m.Name, len(out))
			}
		}
		if want := min(hubs, reporters) * depots * seriesEach; all < want*9/10 || all > want*11/10 {
			t.Errorf("%d hubs give %d series, want about %d", hubs, all, want)
		}
	}
}
