package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

const (
	// requestTimeout is when a request that has had no answer counts as refused.
	requestTimeout = 30 * time.Second
	// staleWithin is how long a node may take to notice that it is cut off.
	staleWithin = 30 * time.Second
)

// write sends edits as one request, and sends it again under the same
// idempotency key until it is answered. So a write is left in doubt only if its
// node stays silent for the run's whole patience, or until its end. The first failure counts as a refusal.
func (d *depot) write(due time.Time, edits ...api.Edit) error {
	return d.writeUntil(d.until.writes, due, edits...)
}

func (d *depot) writeUntil(ctx context.Context, due time.Time, edits ...api.Edit) error {
	key := client.IdempotencyKey(fmt.Sprint("bench-", d.index, "-", d.requests.Add(1)))
	for try := 0; ; try++ {
		err := d.writeOnce(ctx, edits, key)
		if err == nil || api.CodeOf(err) == api.CodePreconditionFailed || try == 0 && turnedDown(err) {
			return err
		}
		if try == 0 && api.CodeOf(err) != api.CodeOutcomeUnknown { // a link has failed under it
			d.refused(due, fmt.Errorf("%s %s: %w", edits[0].Op, edits[0].Key, err))
		}
		problem, answered := errors.AsType[*api.Error](err)
		if answered && problem.Status < http.StatusInternalServerError {
			return err
		}
		if time.Since(due) > d.Patience || !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// writeOnce sends a lone edit the way that an application would, not as a batch.
func (d *depot) writeOnce(ctx context.Context, edits []api.Edit, options ...client.WriteOption) (err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if len(edits) > 1 {
		_, err = d.api.Batch(ctx, edits, options...)
		return err
	}
	e := edits[0]
	if e.IfAbsent {
		options = append(options, client.IfAbsent())
	}
	if e.IfMatch != "" {
		options = append(options, client.IfMatch(string(e.IfMatch)))
	}
	if millis, _ := e.TTL.Millis(e.Op); millis > 0 { // the benchmark's own are well formed
		options = append(options, client.TTL(time.Duration(millis)*time.Millisecond))
	}
	switch e.Op {
	case api.Put:
		_, err = d.api.Put(ctx, e.Key, e.Doc, options...)
	case api.Patch:
		_, err = d.api.Patch(ctx, e.Key, e.Doc, options...)
	case api.Increment:
		_, err = d.api.Increment(ctx, e.Key, e.Doc, options...)
	case api.Delete:
		_, err = d.api.Delete(ctx, e.Key, options...)
	}
	return err
}

// liveWrite is write for the load at its real rate. It notes the wait.
func (d *depot) liveWrite(due time.Time, kind RequestKind, edits ...api.Edit) error {
	planted := d.FalseAckEvery > 0 && d.index == d.Spec.Depots-1
	if planted && d.liveWrites.Add(1)%int64(d.FalseAckEvery) == 0 {
		return nil
	}
	defer d.waited(due, kind)
	return d.write(due, edits...)
}

// waited notes how long a request took from when it was due.
func (d *depot) waited(due time.Time, kind RequestKind) {
	if d.wasDown(due) {
		return
	}
	wait := time.Since(due)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.record.Waits[d.phase][kind].Add(wait)
	if kind == Read || kind == Write {
		d.longestWait = max(d.longestWait, wait)
	}
}

// refused notes a failed request, unless the benchmark brought that about.
func (d *depot) refused(due time.Time, err error) {
	phase := d.phaseNow()
	problem, answered := errors.AsType[*api.Error](err)
	shed := answered && problem.Status == http.StatusServiceUnavailable
	switch {
	case phase == Setup || d.wasDown(due) || errors.Is(err, context.Canceled):
	case phase == Played && shed:
		// Played hours come as fast as the node takes them, so it may ask for less.
		d.note(func(r *Record) { r.Shed++ })
	case errors.Is(err, syscall.EMFILE):
		d.broke(KeepsServing, "the benchmark itself has run out of open files, with so many requests unanswered (see ulimit -Hn): %v", err)
	default:
		d.broke(KeepsServing, "%v", err)
	}
}

// A readStart is what was known when a read began, which its answer must respect.
type readStart struct {
	at    time.Time
	epoch uint64
	turn  turn
}

func (d *depot) beginRead() readStart {
	d.mu.Lock()
	defer d.mu.Unlock()
	return readStart{time.Now(), d.epoch, d.book.now()}
}

// checkView holds the view that an answer names to the earlier ones.
func (d *depot) checkView(start readStart, view api.View) {
	d.mu.Lock()
	d.epoch = max(d.epoch, view.Epoch.Number)
	hash, known := d.record.Epochs[view.Epoch.Number]
	d.record.Epochs[view.Epoch.Number] = view.Epoch.Hash
	longCutOff := !d.cutOffAt.IsZero() && start.at.Sub(d.cutOffAt) > staleWithin
	d.mu.Unlock()

	if view.Epoch.Number < start.epoch {
		d.broke(EpochsAdvance, "it answered from epoch %d after epoch %d", view.Epoch.Number, start.epoch)
	}
	if known && hash != view.Epoch.Hash {
		d.broke(OneSuccessor, "epoch %d was %s, and is now %s", view.Epoch.Number, hash, view.Epoch.Hash)
	}
	if longCutOff && !view.Stale {
		d.broke(StaleMarked, "it has had no majority for over %v, and does not say that it is stale", staleWithin)
	}
}

// page reads one page of a scan, and checks its view and its order.
func (d *depot) page(ctx context.Context, query api.Query) (api.Page, readStart, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := d.beginRead()
	page, err := d.api.ScanPage(ctx, query)
	if err != nil {
		return page, start, fmt.Errorf("scan %s: %w", query.Prefix, err)
	}
	d.checkView(start, page.View)
	previous := query.After
	for _, doc := range page.Docs {
		if doc.Key <= previous {
			d.broke(WellFormed, "a page has %s after %s", doc.Key, previous)
		}
		previous = doc.Key
	}
	return page, start, nil
}

// scan calls each for every page of the documents under a prefix.
func (d *depot) scan(ctx context.Context, prefix string, each func(api.Page, readStart)) error {
	query := api.Query{Prefix: prefix, Limit: api.MaxPageLimit}
	for {
		page, start, err := d.page(ctx, query)
		if err != nil {
			return err
		}
		each(page, start)
		if page.Next == nil {
			return nil
		}
		query.After = *page.Next
	}
}

// status is the part of /v1/status that the benchmark reads.
type status struct {
	State              string    `json:"state"`
	Epoch              api.Epoch `json:"epoch"`
	Voters             []string  `json:"voters"`
	Clock              string    `json:"clock"`
	LongestSwapSeconds float64   `json:"longest_swap_seconds"`
	// A release may lack any of these.
	Stage      string       `json:"stage"`
	LastReturn []stageBegan `json:"last_return"`
	Rejoin     api.Rejoin   `json:"rejoin"`
	Homecoming string       `json:"homecoming"`
}

func (d *depot) status(ctx context.Context) (s status, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err = d.getJSON(ctx, "/v1/status", &s)
	return s, err
}

// quarantine calls each for the entries that a query selects.
func (d *depot) quarantine(query url.Values, each func(api.QuarantineEntry)) error {
	query.Set("limit", fmt.Sprint(api.MaxPageLimit))
	for {
		var page api.QuarantinePage
		if err := d.getJSON(d.ctx, "/v1/quarantine?"+query.Encode(), &page); err != nil {
			return err
		}
		for _, entry := range page.Entries {
			each(entry)
		}
		if page.Next == nil {
			return nil
		}
		query.Set("after", *page.Next)
	}
}

func (d *depot) getJSON(ctx context.Context, path string, answer any) error {
	return d.get(ctx, path, func(body io.Reader) error {
		data, err := io.ReadAll(body)
		if err != nil {
			return err
		}
		return json.Unmarshal(data, answer)
	})
}

func (d *depot) get(ctx context.Context, path string, read func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, d.Patience)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+apiAddr+path, nil)
	if err != nil {
		return err
	}
	response, err := d.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %w", path, &api.Error{Status: response.StatusCode, Detail: response.Status})
	}
	return read(response.Body)
}
