package metrics

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// measure runs a meter on a real node.
func measure(t testing.TB, d *nodetest.Depot) *Meter {
	m := New(d.Node, "test", slog.New(slog.NewTextHandler(t.Output(), nil)))
	m.ShowCertificate(time.Now)
	done := make(chan struct{})
	go func() { m.Run(t.Context()); close(done) }()
	t.Cleanup(func() { <-done })
	return m
}

func scrape(t testing.TB, m *Meter) string {
	t.Helper()
	w := httptest.NewRecorder()
	m.Handler().ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
	if w.Code != http.StatusOK {
		t.Fatalf("the scrape got %d: %s", w.Code, w.Body)
	}
	return w.Body.String()
}

func TestAScrapeMayAskForNoCensus(t *testing.T) {
	t.Parallel()
	alpha, _ := nodetest.Raced(t)
	m := New(alpha.Node, "test", slog.New(slog.DiscardHandler))
	m.census.asks = make(chan chan struct{}, 1)
	for want, path := range []string{"/metrics?census=false", "/metrics"} {
		if m.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", path, nil)); len(m.census.asks) != want {
			t.Errorf("%s asked for %d", path, len(m.census.asks))
		}
	}
}

// value is that of one series, or -1 if it is absent.
func value(t *testing.T, m *Meter, series string) float64 {
	t.Helper()
	for line := range strings.Lines(scrape(t, m)) {
		if rest, ok := strings.CutPrefix(line, series+" "); ok {
			v, err := strconv.ParseFloat(strings.TrimSpace(rest), 64)
			if err != nil {
				t.Fatal(err)
			}
			return v
		}
	}
	return -1
}

func await(t *testing.T, m *Meter, series string, want float64) {
	t.Helper()
	nodetest.Eventually(t, series+" is "+strconv.FormatFloat(want, 'g', -1, 64), func() bool { return value(t, m, series) == want })
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var patch = []api.Edit{{Op: api.Patch, Key: "yard", Doc: json.RawMessage(`{"open":true}`)}}

func TestCensusCountsOverlayAndSnapshot(t *testing.T) {
	t.Parallel()
	alpha, _ := nodetest.Raced(t)
	m := measure(t, alpha)
	await(t, m, `tideline_quarantine_entries{reason="deleted"}`, 2)
	await(t, m, `tideline_quarantine_entries{reason="lost-claim"}`, 0)
	await(t, m, "tideline_conflicted_documents", 1)

	nodetest.Eventually(t, "an epoch holds the entries", func() bool {
		_, err := alpha.Node.Compact(t.Context())
		return err == nil
	})
	page, err := alpha.Node.Quarantine(t.Context(), api.Query{Limit: 1})
	must(t, err)
	_, err = alpha.Node.Discard(t.Context(), page.Entries[0].ID, "")
	must(t, err)
	await(t, m, `tideline_quarantine_entries{reason="deleted"}`, 1)
	await(t, m, "tideline_conflicted_documents", 1)
}

func TestAnOutageShows(t *testing.T) {
	t.Parallel()
	alpha := nodetest.Found(t)
	beta := alpha.Join("beta")
	nodetest.Converge(t, alpha, beta)
	m := measure(t, alpha)
	await(t, m, "tideline_members", 2)
	await(t, m, "tideline_members_silent", 0)
	await(t, m, "tideline_changes_unshared", 0)

	beta.Stop()
	await(t, m, `tideline_state{state="offline"}`, 1)
	await(t, m, "tideline_members_silent", 1)
	written, applied := value(t, m, "tideline_changes_written_total"), value(t, m, "tideline_changes_applied_total")
	for range 3 {
		_, err := m.Backend().Write(t.Context(), patch, "")
		must(t, err)
	}
	_, err := m.Backend().Look(nil)
	must(t, err)
	for series, want := range map[string]float64{
		"tideline_stale":                             1,
		"tideline_changes_unsent":                    3,
		"tideline_changes_unshared":                  written + 3,
		"tideline_changes_written_total":             written + 3,
		"tideline_changes_applied_total":             applied + 3,
		`tideline_requests_stale_total{op="write"}`:  3,
		`tideline_request_seconds_count{op="write"}`: 3,
		`tideline_requests_stale_total{op="read"}`:   1,
	} {
		if got := value(t, m, series); got != want {
			t.Errorf("%s is %v, want %v", series, got, want)
		}
	}

	beta.Start()
	await(t, m, "tideline_changes_unshared", 0)
	await(t, m, "tideline_members_silent", 0)
	await(t, m, "tideline_stale", 0)
}

func TestOnlyTheNodesFaultsAreFailures(t *testing.T) {
	t.Parallel()
	alpha := nodetest.Found(t)
	get := func(m *Meter) {
		server := httpapi.New(m.Backend(), httpapi.Options{Refused: m.Refused})
		server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "http://localhost/v1/docs/absent", nil))
	}
	m := measure(t, alpha)
	get(m)
	await(t, m, `tideline_http_errors_total{code="not_found"}`, 1)
	await(t, m, `tideline_requests_failed_total{op="read"}`, 0)

	alpha.Stop()
	m = measure(t, alpha.Join("beta")) // with nobody to join
	get(m)
	await(t, m, `tideline_http_errors_total{code="joining"}`, 1)
	await(t, m, `tideline_requests_failed_total{op="read"}`, 1)
	await(t, m, "tideline_conflicted_documents", -1)
}

type instant struct{ Backend }

func (instant) Write(context.Context, []api.Edit, string) (api.Receipt, error) {
	return api.Receipt{}, nil
}

func BenchmarkMeasuringARequest(b *testing.B) {
	m := measure(b, nodetest.Found(b))
	m.requests.Backend = instant{}
	for b.Loop() {
		_, _ = m.Backend().Write(b.Context(), patch, "")
	}
}

func BenchmarkScrape(b *testing.B) {
	m := measure(b, nodetest.Found(b))
	for b.Loop() {
		scrape(b, m)
	}
}
