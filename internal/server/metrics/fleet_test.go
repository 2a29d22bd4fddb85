package metrics

import (
	"context"
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater-freight/tideline/api"
)

var fetchingSite = api.Site{Name: "ada", Kind: api.KindLeaf, State: api.StateRejoining, Unsent: new(uint64), SecondsLeft: 41, MonthBytes: 1e6, ForecastBytes: 2e6}

// seriesOf is what a scrape has of one site.
func seriesOf(t *testing.T, s api.Site) string {
	registry, w := prometheus.NewRegistry(), httptest.NewRecorder()
	must(t, registry.Register(collector(func(_ context.Context, out sink) error {
		out.site(s, api.Fleet{})
		return nil
	})))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
	return w.Body.String()
}

func TestASiteHasNoSeriesForWhatIsNotKnown(t *testing.T) {
	if got := seriesOf(t, api.Site{Name: "ada", Kind: api.KindLeaf, State: api.StateAway}); strings.Count(got, `site="ada"`) != 1 {
		t.Errorf("one that is away has\n%s", got)
	}
	if got := seriesOf(t, fetchingSite); !strings.Contains(got, `unsent{site="ada"} 0`) || !strings.Contains(got, `seconds_left{site="ada"} 41`) {
		t.Errorf("one that fetches has\n%s", got)
	}
}

func TestThreeHubsReportEachSite(t *testing.T) {
	for _, hubs := range []int{1, 3, 30} {
		members := make([]api.Member, 40)
		for i := range members {
			members[i] = api.Member{Name: fmt.Sprint("depot-", i), InTouch: true, Reachable: i < hubs}
		}
		for site := range 50 {
			reporting := slices.DeleteFunc(slices.Clone(members), func(m api.Member) bool {
				return !shareOf(m.Name, slices.Clone(members))(fmt.Sprint("ship-", site))
			})
			if len(reporting) != min(hubs, siteReporters) {
				t.Fatalf("of %d hubs, %d report a site", hubs, len(reporting))
			}
		}
	}
}
