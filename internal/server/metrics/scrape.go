package metrics

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// scrapeTimeout bounds the wait for the node's loop. A stuck loop fails the
// scrape, which Prometheus reports as the node being down.
const scrapeTimeout = 5 * time.Second

// collector reads some figures afresh for each scrape.
type collector func(context.Context, sink) error

// Describe promises nothing, so that each figure is written down in one place.
// The registry still checks every scrape for consistency.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (read collector) Collect(out chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	if err := read(ctx, out); err != nil {
		out <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), fmt.Errorf("read the node's figures: %w", err))
	}
}

// scraper has the collectors of a node.
type scraper struct {
	node   Node
	census *census
}

func (s scraper) readNode(ctx context.Context, out sink) error {
	status, err := s.node.Status(ctx, false)
	if err != nil {
		return err
	}
	members, err := s.node.Members(ctx)
	if err != nil {
		return err
	}
	stats, links, err := s.node.Stats(ctx)
	if err != nil {
		return err
	}
	out.place(status, members)
	out.changes(stats, s.census.last.Load())
	out.epochs(status, stats)
	out.stages(status)
	out.rejoin(status.Rejoin, stats)
	out.disk(stats)
	out.links(links, stats)
	out.leaves(status.Leaf, stats)
	out.traffic(status.Traffic)
	return nil
}

// sink takes the figures of one scrape. Labels are given as name, value, name, value.
type sink chan<- prometheus.Metric

func (out sink) gauge(name, help string, value float64, labels ...string) {
	out.emit(prometheus.GaugeValue, name, help, value, labels)
}

func (out sink) counter(name, help string, value float64, labels ...string) {
	out.emit(prometheus.CounterValue, name, help, value, labels)
}

func (out sink) flag(name, help string, set bool, labels ...string) {
	value := 0.0
	if set {
		value = 1
	}
	out.gauge(name, help, value, labels...)
}

func (out sink) emit(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	named := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, named), kind, value)
}
