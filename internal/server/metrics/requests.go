package metrics

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

var latencyBuckets = []float64{.0001, .00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10}

// requests measures what clients ask of a backend, whatever protocol they speak.
type requests struct {
	Backend
	read, write, scan, sort, totals, forward operation
}

// operation holds its series, so that a request looks up no labels.
type operation struct {
	seconds       prometheus.Observer
	stale, failed prometheus.Counter
}

func newRequests(backend Backend, auto promauto.Factory) *requests {
	byOp := []string{"op"}
	seconds := auto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tideline_request_seconds", Help: "Time to answer a client. A write's includes making it durable.", Buckets: latencyBuckets,
	}, byOp)
	stale := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "tideline_requests_stale_total", Help: "Answers marked stale.",
	}, byOp)
	failed := auto.NewCounterVec(prometheus.CounterOpts{
		Name: "tideline_requests_failed_total", Help: "Requests refused through no fault of the client's.",
	}, byOp)
	op := func(name string) operation {
		return operation{seconds.WithLabelValues(name), stale.WithLabelValues(name), failed.WithLabelValues(name)}
	}
	return &requests{backend, op("read"), op("write"), op("scan"), op("sort"), op("totals"), op("forward")}
}

func (o *operation) note(began time.Time, view api.View, err error) {
	o.seconds.Observe(time.Since(began).Seconds())
	// An error without a code counts as a 500, unless the client just left.
	if err != nil && api.CodeOf(err).Status() >= http.StatusInternalServerError && !errors.Is(err, context.Canceled) {
		o.failed.Inc()
	} else if view.Stale {
		o.stale.Inc()
	}
}

func (r *requests) Get(ctx context.Context, key string) (api.Doc, api.View, error) {
	began := time.Now()
	doc, view, err := r.Backend.Get(ctx, key)
	r.read.note(began, view, err)
	return doc, view, err
}

func (r *requests) Scan(ctx context.Context, q api.Query) (api.Page, error) {
	began := time.Now()
	page, err := r.Backend.Scan(ctx, q)
	r.scan.note(began, page.View, err)
	return page, err
}

func (r *requests) Query(ctx context.Context, q api.Search) (api.Page, error) {
	began := time.Now()
	page, err := r.Backend.Query(ctx, q)
	op := &r.scan
	if len(q.Sort) > 0 {
		op = &r.sort
	}
	op.note(began, page.View, err)
	return page, err
}

func (r *requests) Totals(ctx context.Context, q api.TotalsQuery) (api.Totals, error) {
	began := time.Now()
	totals, err := r.Backend.Totals(ctx, q)
	r.totals.note(began, totals.View, err)
	return totals, err
}

func (r *requests) Write(ctx context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error) {
	began := time.Now()
	receipt, err := r.Backend.Write(ctx, edits, idempotencyKey)
	if _, elsewhere := errors.AsType[*home.Elsewhere](err); !elsewhere {
		r.write.note(began, receipt.View, err)
	}
	return receipt, err
}

func (r *requests) Forward(ctx context.Context, to *home.Elsewhere, edits []api.Edit, idempotencyKey string, wait time.Duration) (api.Receipt, bool, error) {
	began := time.Now()
	receipt, shown, err := r.Backend.Forward(ctx, to, edits, idempotencyKey, wait)
	r.forward.note(began, receipt.View, err)
	return receipt, shown, err
}

func (r *requests) Look(steps []store.Step) (api.View, error) {
	began := time.Now()
	view, err := r.Backend.Look(steps)
	r.read.note(began, view, nodesOwn(err))
	return view, err
}

func (r *requests) Transact(transactions []*store.Transaction) []api.View {
	began := time.Now()
	views := r.Backend.Transact(transactions)
	for i, t := range transactions {
		r.write.note(began, views[i], nodesOwn(t.Err))
	}
	return views
}

// nodesOwn leaves out an error without a code: that is how a step refuses a command.
func nodesOwn(err error) error {
	if api.CodeOf(err) == "" {
		return nil
	}
	return err
}
