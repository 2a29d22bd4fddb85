package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// maxInFlight bounds a depot's unanswered requests. When it is reached the next
// ones wait, and that wait counts toward their latency like any other.
const maxInFlight = 1000

// LoadConfig says how a depot's load is run.
type LoadConfig struct {
	// Start is when the load begins. It must be the same for all depots.
	Start time.Time
	// Away says that this depot is one of those cut off.
	Away bool
	// Batch is how many writes go in each request, with one read for each request;
	// 0 means 1. A depot that stands for several can thus give the swarm all their
	// writes, and its own node only one depot's requests.
	Batch int
	// Poll is how often the depot writes its beacon and reads the others'.
	// Lags and times to converge are overstated by up to twice this.
	Poll time.Duration
	// Traffic returns the bytes that the node has exchanged with its peers.
	Traffic func() (received, sent int64)
}

// A Load is a depot's reads and writes, arriving at the real rate whether or
// not earlier ones have been answered. It must be stopped.
type Load struct {
	*Depot
	cfg            LoadConfig
	slots          chan struct{}
	writes, others activity
	announced      role // in the last beacon that was acknowledged

	mu    sync.Mutex
	part  *Part
	docs  map[workload.Doc]expectation
	queue map[workload.Doc]chan struct{} // closed when the document's last pending write ends
	turns map[workload.Doc]int           // counts the writes begun on each document
	epoch uint64                         // the newest that any read has come from
}

// An activity is a set of goroutines that stop together.
type activity struct {
	sync.WaitGroup
	stop context.CancelFunc
}

func (a *activity) end() {
	a.stop()
	a.Wait()
}

// Start begins the load. Requests that are under way end early only if ctx does.
func (d *Depot) Start(ctx context.Context, cfg LoadConfig) *Load {
	cfg.Batch = max(1, cfg.Batch)
	l := &Load{
		Depot: d, cfg: cfg, part: d.newPart(), slots: make(chan struct{}, maxInFlight),
		docs: d.bookmark.expectations(d.work), queue: map[workload.Doc]chan struct{}{}, turns: map[workload.Doc]int{},
	}
	first := d.bookmark.Next
	l.part.Run = &Run{Start: cfg.Start.UnixMilli(), Away: cfg.Away, Batch: cfg.Batch, Since: d.bookmark.Audited, From: first, WindowMs: 1000}

	var writing, running context.Context
	writing, l.writes.stop = context.WithCancel(ctx)
	running, l.others.stop = context.WithCancel(ctx)
	period := time.Duration(cfg.Batch) * time.Second / time.Duration(d.work.Rate)
	l.writes.Go(func() {
		l.pace(writing, period, 0, func(due time.Time) { l.beginWrite(ctx, due) })
	})
	l.others.Go(func() {
		index := first
		l.pace(running, period, period/2, func(due time.Time) {
			doc := d.work.Read(d.bookmark.Depot, index)
			index++
			l.request(ctx, &l.others, func(ctx context.Context) { l.read(ctx, doc, due) })
		})
	})
	l.writes.Go(func() { l.every(writing, 0, func() { l.shine(ctx, false) }) })
	l.others.Go(func() { l.every(running, cfg.Poll/2, func() { l.observe(ctx) }) })
	return l
}

// Quiet stops the writes, and returns once all have been answered and the last
// beacon says so. Reads go on.
func (l *Load) Quiet(ctx context.Context) {
	l.writes.end()
	l.shine(ctx, true)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.part.Run.QuietMs = l.since(time.Now())
}

// Stop ends the load and returns its record.
func (l *Load) Stop() *Part {
	l.writes.end()
	l.others.end()
	l.part.Run.To = l.bookmark.Next
	return l.part
}

// pace calls f once a period until ctx ends, catching up if it falls behind.
// Depots are spread over the period, so that a swarm does not act in step.
func (l *Load) pace(ctx context.Context, period, offset time.Duration, f func(due time.Time)) {
	due := l.cfg.Start.Add(offset + period*time.Duration(l.bookmark.Depot)/time.Duration(l.work.Depots))
	if late := time.Since(due); late > 0 {
		due = due.Add(late.Truncate(period) + period) // our own late start is not the node's doing
	}
	for ; sleepUntil(ctx, due) == nil; due = due.Add(period) {
		f(due)
	}
}

// every calls f once a poll, skipping the turns that it is too late for.
func (l *Load) every(ctx context.Context, offset time.Duration, f func()) {
	l.pace(ctx, l.cfg.Poll, offset, func(due time.Time) {
		if time.Since(due) < l.cfg.Poll {
			f()
		}
	})
}

func (l *Load) request(ctx context.Context, a *activity, f func(context.Context)) {
	l.slots <- struct{}{}
	a.Go(func() {
		defer func() { <-l.slots }()
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		f(ctx)
	})
}

// beginWrite sends the next request's writes once earlier ones to their documents
// have been answered. Otherwise nobody could say which value ought to show.
func (l *Load) beginWrite(ctx context.Context, due time.Time) {
	done := make(chan struct{})
	writes := make([]workload.Write, l.cfg.Batch)
	var earlier []chan struct{}
	l.mu.Lock()
	for i := range writes {
		w := l.work.Write(l.bookmark.Depot, l.bookmark.Next)
		l.bookmark.Next++
		if pending := l.queue[w.Doc]; pending != nil && pending != done {
			earlier = append(earlier, pending)
		}
		writes[i], l.queue[w.Doc] = w, done
		l.turns[w.Doc]++
	}
	l.mu.Unlock()

	l.request(ctx, &l.writes, func(ctx context.Context) {
		defer close(done)
		for _, pending := range earlier {
			<-pending
		}
		err := l.send(ctx, writes)
		took := time.Since(due)

		l.mu.Lock()
		defer l.mu.Unlock()
		l.window(due).Writes.add(took)
		if err != nil {
			l.bookmark.Doubtful = append(l.bookmark.Doubtful, writes...)
			l.refuse(due, err)
		}
		for _, w := range writes {
			if l.queue[w.Doc] == done {
				delete(l.queue, w.Doc)
			}
			e := l.docs[w.Doc]
			e.apply(w)
			e.doubtful = e.doubtful || err != nil
			l.docs[w.Doc] = e
		}
	})
}

// send makes one request of writes.
func (l *Load) send(ctx context.Context, writes []workload.Write) error {
	if len(writes) == 1 {
		return l.write(ctx, l.edit(writes[0]))
	}
	edits := make([]api.Edit, len(writes))
	for i, w := range writes {
		edits[i] = l.edit(w)
	}
	if _, err := l.node.Batch(ctx, edits); err != nil {
		return fmt.Errorf("batch: %w", err)
	}
	return nil
}

func (l *Load) read(ctx context.Context, doc workload.Doc, due time.Time) {
	l.mu.Lock()
	want, turn, idle, epoch := l.docs[doc], l.turns[doc], l.queue[doc] == nil, l.epoch
	l.mu.Unlock()

	key := l.work.Key(doc)
	got, view, err := l.node.Get(ctx, key)
	took := time.Since(due)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.window(due).Reads.add(took)
	var body json.RawMessage
	var backward error
	switch {
	case err == nil:
		body, l.epoch = got.Doc, max(l.epoch, view.Epoch.Number)
		if view.Epoch.Number < epoch {
			backward = fmt.Errorf("answered from epoch %d after epoch %d", view.Epoch.Number, epoch)
		}
	case api.CodeOf(err) != api.CodeNotFound:
		l.refuse(due, fmt.Errorf("get %s: %w", key, err))
		return
	}
	_, err = l.check(doc, body, want, idle && turn == l.turns[doc])
	if err := errors.Join(err, backward); err != nil {
		l.part.Wrong.add(fmt.Errorf("get %s at %s: %w", key, due.Format(time.TimeOnly), err))
	}
}

// refuse notes a failed request. The caller holds mu.
func (l *Load) refuse(due time.Time, err error) {
	l.window(due).Refused++
	l.part.Refused.add(err)
}

// window returns the record of the second that t falls in. The caller holds mu.
func (l *Load) window(t time.Time) *Window {
	run := l.part.Run
	at := int(max(0, l.since(t)) / run.WindowMs)
	for len(run.Windows) <= at {
		run.Windows = append(run.Windows, Window{})
	}
	return &run.Windows[at]
}

// since returns t in milliseconds after the start.
func (l *Load) since(t time.Time) int64 { return t.UnixMilli() - l.cfg.Start.UnixMilli() }
