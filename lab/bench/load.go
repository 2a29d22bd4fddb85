package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/bench/gauge"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	// maxInFlight bounds the unanswered requests of one stream. When it is reached
	// the next ones wait, and that wait counts toward their latency like any other.
	maxInFlight = 500
	// One read in scanEvery is a page of a scan.
	scanEvery = 20
	pageDocs  = 100
)

// The load is open-loop: requests fall due at a fixed rate, whether or not the
// earlier ones have been answered.
//
// A depot may stand for several, to give a few nodes a large swarm's writes. Its
// own clients still make one real depot's requests, a write to each, and the other
// depots' writes go in batches. But clients wait behind those. So some nodes on each
// side take no batches, and it is their clients' waits that the guards judge.

// judgedEvery is how many depots there are for each such node.
const judgedEvery = 5

// takesBatches reports whether a depot makes more than its own clients' writes, at the real rate.
func (s *Scenario) takesBatches(depot int) bool {
	lastOfSide := s.firstAway() - 1
	if s.leaves(depot) {
		lastOfSide = s.Spec.Depots - 1
	}
	return s.Spec.Rate > s.ownRate() && (lastOfSide-depot)%judgedEvery != 0
}

func (s *Scenario) batchTakers() (count int) {
	for depot := range s.Spec.Depots {
		if s.takesBatches(depot) {
			count++
		}
	}
	return count
}

// liveRate returns how many writes a depot makes in a second. Those that take batches make up the swarm's rate.
func (s *Scenario) liveRate(depot int) int {
	if !s.takesBatches(depot) {
		return s.ownRate()
	}
	return s.ownRate() + (s.Spec.Rate-s.ownRate())*s.Spec.Depots/s.batchTakers()
}

// ownRate returns how many writes the depot's own clients make in a second.
func (s *Scenario) ownRate() int { return min(s.Spec.Rate, workload.FullRate) }

// every calls f once a period until ctx ends, skipping the turns that it is too late for.
// Depots are spread over the period. In step, their polls would hold up one another's requests and packets.
func (d *depot) every(ctx context.Context, period time.Duration, f func()) {
	sleep(ctx, period*time.Duration(d.index)/time.Duration(d.Spec.Depots))
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for ctx.Err() == nil {
		f()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// pace starts perSecond requests a second until the activity ends. prepare is
// called for each in turn, and returns what is to be run beside the others.
func (d *depot) pace(a *activity, perSecond int, prepare func(due time.Time) func()) {
	period := time.Second / time.Duration(perSecond)
	// Depots are spread over the period, so that a swarm does not act in step.
	due := time.Now().Add(period * time.Duration(d.index) / time.Duration(d.Spec.Depots))
	slots := make(chan struct{}, maxInFlight)
	a.Go(func() {
		var freedAt time.Time // when it last had to wait for a slot, which is the node's doing
		for ; sleep(a.ctx, time.Until(due)); due = due.Add(period) {
			full := len(slots) == maxInFlight
			if slots <- struct{}{}; full {
				freedAt = time.Now()
			}
			ready := due
			if freedAt.After(due) {
				ready = freedAt
			}
			request := prepare(due)
			a.Go(func() {
				d.gauge.Note(gauge.Late, time.Since(ready))
				request()
				<-slots
			})
		}
	})
}

// startLoad begins the writes at their real rate.
func (d *depot) startLoad(phase Phase) {
	d.takeCPUsBack()
	d.step("start the load", func() error {
		if d.runsAhead {
			return nil
		}
		d.enter(phase)
		d.writers, d.loaded = newActivity(d.until.load), true
		if d.work.Contended() {
			d.pace(d.writers, d.liveRate(d.index), d.nextBookingStep)
		} else {
			d.paceWrites()
		}
		return nil
	})
}

// stopLoad returns once every write has been answered.
func (d *depot) stopLoad() {
	d.writers.end()
	d.loaded = false
	// Played hours need all depots to be at the same write, so those that were slower skip some.
	d.next = d.greatest("stop the load", d.next)
}

// take moves past the depot's next write, and returns its number.
func (d *depot) take() int64 {
	d.next++
	d.note(func(r *Record) { r.Written = d.next })
	return d.next - 1
}

// paceWrites alternates a write of the depot's own clients with a batch of the others'.
func (d *depot) paceWrites() {
	own, all := d.ownRate(), d.liveRate(d.index)
	turn, owed := 0, 0 // owed counts the others' writes, in units of 1/own
	d.pace(d.writers, 2*own, func(due time.Time) func() {
		kind, count := Write, 1
		turn++
		if turn%2 == 0 {
			owed += all - own
			kind, count = Batch, owed/own
			owed %= own
		}
		writes := make([]workload.Write, count)
		for i := range writes {
			writes[i] = d.work.Write(d.index, d.take())
		}
		return func() {
			// A failure is on record as a refusal, and its writes as in doubt.
			_ = d.send(writes, func(edits []api.Edit) error { return d.liveWrite(due, kind, edits...) })
		}
	})
}

// send has the workload's writes made in one request, and keeps account of them.
func (d *depot) send(writes []workload.Write, request func([]api.Edit) error) error {
	if len(writes) == 0 {
		return nil
	}
	edits := make([]api.Edit, len(writes))
	for i, w := range writes {
		edits[i] = api.Edit{Op: api.Op(w.Op), Key: d.work.Key(w.Doc), Doc: d.work.Body(w)}
	}
	d.book.begin(writes)
	sent := time.Now()
	err := request(edits)
	d.book.end(writes, err == nil)
	d.trace(writes, sent, err == nil)
	return err
}

// startReaders begins the reads, the scans and the watch. They last through the
// played hours too.
func (d *depot) startReaders() {
	d.readers = newActivity(d.until.load)
	d.observer.Go(d.watch)
	if d.Apps {
		d.readers.Go(d.keepMirror)
	}
	count := int64(0)
	d.pace(d.readers, d.ownRate(), func(due time.Time) func() {
		count++
		// Reads follow the writes from one hour's busy documents to the next's.
		var index int64
		d.note(func(r *Record) { index = r.Written + count%1000 })
		if count%scanEvery == 0 {
			return func() { d.readPage(due, index) }
		}
		return func() { d.read(due, d.work.Read(d.index, index)) }
	})
}

func (d *depot) read(due time.Time, doc workload.Doc) {
	ctx, cancel := context.WithTimeout(d.until.writes, requestTimeout)
	defer cancel()
	key := d.work.Key(doc)
	start := d.beginRead()
	got, view, err := d.api.Get(ctx, key)
	d.waited(due, Read)
	if err != nil && api.CodeOf(err) != api.CodeNotFound {
		d.refused(due, fmt.Errorf("get %s: %w", key, err))
		return
	}
	d.checkView(start, view)
	d.checkDoc(doc, got.Doc, start)
}

func (d *depot) readPage(due time.Time, index int64) {
	prefix, after := d.work.Scan(d.index, index)
	page, start, err := d.page(d.until.writes, api.Query{Prefix: prefix, After: after, Limit: pageDocs})
	d.waited(due, Scan)
	if err != nil {
		d.refused(due, err)
		return
	}
	d.checkPage(after, page.Docs, start, func(workload.Doc, int64) {})
}

// checkPage checks each document of a page, and that none is missing between
// them. It calls found with each document and its counter.
func (d *depot) checkPage(after string, docs []api.Doc, start readStart, found func(workload.Doc, int64)) {
	previous, known := d.work.ParseKey(after)
	known = known && int(previous.Number) < d.Spec.Docs
	for _, got := range docs {
		doc, ok := d.work.ParseKey(got.Key)
		if !ok {
			d.broke(NothingInvented, "nobody wrote %s", got.Key)
			continue
		}
		found(doc, d.checkDoc(doc, got.Doc, start))
		if int(doc.Number) >= d.Spec.Docs {
			continue // created documents are not numbered in the order of their keys
		}
		for number := previous.Number + 1; known && number < doc.Number; number++ {
			d.checkDoc(workload.Doc{Depot: doc.Depot, Number: number}, nil, start)
		}
		previous, known = doc, true
	}
}

// checkDoc holds a document to the depot's book, and returns its counter.
func (d *depot) checkDoc(doc workload.Doc, body []byte, start readStart) int64 {
	count, flaw := d.book.check(doc, body, start.turn)
	if flaw != nil {
		d.broke(flaw.rule, "%s: %s", d.work.Key(doc), flaw.text)
	}
	return count
}
