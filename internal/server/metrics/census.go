package metrics

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

const (
	// After a count the census rests this many times as long as the count took,
	// so it costs at most 1% of a core however large the node or eager the scraper.
	restFactor = 100
	minRest    = 2 * time.Second
	// maxCount bounds how long a count keeps its view's files from being deleted.
	maxCount = 2 * time.Minute
	// scrapePatience lets a small node answer a scrape with a count made for it.
	scrapePatience = 100 * time.Millisecond
	// lookEvery is how soon a count notices that a rejoin has begun.
	lookEvery = 500 * time.Millisecond
)

// census rations the counting of conflicts and quarantine entries. They are
// derived from the documents and not kept in a list, so counting them is a scan.
type census struct {
	*ration
	count func(context.Context) (view.Census, error)
	log   *slog.Logger
	last  atomic.Pointer[tally] // nil until a count has succeeded
}

type tally struct {
	view.Census
	began time.Time
	took  time.Duration
}

func newCensus(count func(context.Context) (view.Census, error), log *slog.Logger) *census {
	c := &census{count: count, log: log}
	c.ration = newRation(c.take)
	return c
}

// ration makes a count when a scrape asks for one, and then rests.
type ration struct {
	countOnce func(context.Context) (took time.Duration)
	// asks has no buffer: a scrape gets through only while run is idle and rested.
	// The channel that it sends is closed when the count ends.
	asks chan chan struct{}
}

func newRation(countOnce func(context.Context) time.Duration) *ration {
	return &ration{countOnce: countOnce, asks: make(chan chan struct{})}
}

// refresh starts a count if one is due, and waits for it only briefly.
func (c *ration) refresh() {
	done := make(chan struct{})
	select {
	case c.asks <- done:
	default:
		return
	}
	select {
	case <-done:
	case <-time.After(scrapePatience):
	}
}

func (c *ration) run(ctx context.Context) {
	for {
		var took time.Duration
		select {
		case <-ctx.Done():
			return
		case done := <-c.asks:
			took = c.countOnce(ctx)
			close(done)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(max(minRest, restFactor*took)):
		}
	}
}

// take counts once. After a failure the last tally stands, and its age shows.
func (c *census) take(ctx context.Context) (took time.Duration) {
	counting, cancel := context.WithTimeout(ctx, maxCount)
	defer cancel()
	began := time.Now()
	counted, err := c.count(counting)
	took = time.Since(began)
	if err == nil {
		c.last.Store(&tally{counted, began, took})
	} else if ctx.Err() == nil && !errors.Is(err, errRejoining) && api.CodeOf(err) == "" { // a coded one is reported already
		c.log.Warn("could not count conflicts and quarantine entries", "error", err)
	}
	return took
}

var errRejoining = errors.New("the node has begun to rejoin")

// unlessRejoining abandons a count when a rejoin begins. An offline node's count is its
// longest, and would share the processor evenly with building the snapshot.
func unlessRejoining(node Node) func(context.Context) (view.Census, error) {
	return func(ctx context.Context) (view.Census, error) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-time.After(lookEvery):
				}
				if node.PutsOffUpkeep() {
					cancel(errRejoining)
				}
			}
		}()
		counted, err := node.Census(ctx)
		if err != nil && errors.Is(context.Cause(ctx), errRejoining) {
			err = errRejoining
		}
		return counted, err
	}
}
