// Package metrics shows a node to Prometheus: a figure for each promise, and for
// each guard that keeps one. They are described in docs/monitoring.md.
//
// Only clients' requests are measured as they happen (requests.go). The rest is
// read at a scrape from what the node counts anyway (figures.go), except for the
// counts that take a scan, which are rationed (census.go, rules.go). A node that nobody
// scrapes pays for neither. No label names a writer or a key. Only a hub's
// series grow with the swarm, by a few for each site (depots.go, fleet.go).
//
// The caller must keep [Meter.Run] going while it serves [Meter.Handler].
package metrics

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/resp"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// maxScrapes bounds the scrapes in progress. A further one is answered 503.
const maxScrapes = 8

// Backend is a node as its clients' protocols see it.
type Backend interface {
	httpapi.Backend
	httpapi.Partial
	resp.Backend
}

// Node is what is measured.
type Node interface {
	Backend
	Name() string
	Stats(context.Context) (replica.Stats, transport.Stats, error)
	Census(context.Context) (view.Census, error)
	Sites(context.Context) (api.Fleet, error)
	PutsOffUpkeep() bool
}

// Meter measures one node. It is safe for concurrent use.
type Meter struct {
	node     Node
	registry *prometheus.Registry
	depots   *prometheus.Registry // apart, so that a scrape can leave them out
	requests *requests
	census   *census
	rules    *ruleCensus
	refused  *prometheus.CounterVec
}

// New returns the meter of a node that runs the given version of the program.
func New(node Node, version string, log *slog.Logger) *Meter {
	registry := prometheus.NewRegistry()
	auto := promauto.With(registry)
	m := &Meter{
		node:     node,
		registry: registry,
		depots:   prometheus.NewRegistry(),
		requests: newRequests(node, auto),
		census:   newCensus(unlessRejoining(node), log),
		rules:    newRuleCensus(node),
		refused: auto.NewCounterVec(prometheus.CounterOpts{
			Name: "tideline_http_errors_total", Help: "HTTP requests answered with a problem document.",
		}, []string{"code"}),
	}
	// A series that first appears at 1 shows no increase, and so fires no alert.
	for _, code := range []api.Code{api.CodeInternal, api.CodeUnauthorized, api.CodeForbidden, api.CodeRuleBroken} {
		m.refused.WithLabelValues(string(code))
	}
	auto.NewGauge(prometheus.GaugeOpts{
		Name: "tideline_build_info", Help: "The program's version.", ConstLabels: prometheus.Labels{"version": version},
	}).Set(1)
	s := scraper{node, m.census}
	m.depots.MustRegister(collector(s.readDepots), collector(s.readFleet))
	registry.MustRegister(
		collector(s.readNode),
		collector(m.rules.read),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collectors.NewGoCollector(),
	)
	return m
}

// Backend is the node, with its clients' reads and writes measured.
func (m *Meter) Backend() Backend { return m.requests }

// Refused counts a problem document.
func (m *Meter) Refused(code api.Code) { m.refused.WithLabelValues(string(code)).Inc() }

// ShowCertificate adds the time at which the API's certificate expires.
func (m *Meter) ShowCertificate(ends func() time.Time) {
	promauto.With(m.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tideline_api_certificate_expiry_timestamp_seconds", Help: "When the API's certificate expires.",
	}, func() float64 { return float64(ends().Unix()) })
}

// Handler answers scrapes. One with ?depots=false is given only the node's own figures, and one with ?census=false starts no census.
func (m *Meter) Handler() http.Handler {
	opts := promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}
	own, all := promhttp.HandlerFor(m.registry, opts), promhttp.HandlerFor(m.all(), opts)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("census") != "false" && !m.node.PutsOffUpkeep() {
			m.census.refresh()
			m.rules.refresh()
		}
		if r.URL.Query().Get("depots") == "false" {
			own.ServeHTTP(w, r)
		} else {
			all.ServeHTTP(w, r)
		}
	})
}

func (m *Meter) all() prometheus.Gatherer {
	return prometheus.Gatherers{m.registry, m.depots}
}

// Run does the counting that scrapes ask for, until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	var counting sync.WaitGroup
	counting.Go(func() { m.rules.run(ctx) })
	m.census.run(ctx)
	counting.Wait()
}
