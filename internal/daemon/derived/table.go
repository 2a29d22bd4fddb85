package derived

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// table keeps a row for each document under a prefix.
//
// Invariant: unless an audit is due or under way, every key whose row differs from
// what its document now gives is pending, or has yet to be published by the hub.
// A key stops being pending only after its row was worked out, and committed, from
// a view that was opened after the key was taken.
type table struct {
	*tables
	id, prefix string
	// These both have the fields on which a row depends.
	reads watch.Fields
	pick  *crdt.Pick
	// derive returns a key's row, given its present row and document. Either may be
	// nil. It adds to the batch whatever else must change along with the row.
	derive func(b *leveldb.Batch, key string, row, doc []byte) []byte

	changed chan struct{} // signals that there may be work
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	watcher *watch.Watcher // nil until the table is first used
	// The pending keys are those in named, and those in taken beyond doneUpTo.
	named      map[string]struct{}
	namedBytes int64
	taken      map[string]struct{} // never changed, only replaced
	doneUpTo   string
	audit      audit
	viewedAt   int64 // the time of day in the last view

	// queue is the rest of taken, sorted. It belongs to whoever is doing a step.
	queue []string
}

// row is what a table stores for one key.
type row struct {
	// revision, if not zero, names a version of the document in a snapshot that
	// gives this data. It lets an audit pass over the document without reading it.
	revision uint64
	data     []byte // nil if there is no row
}

func decodeRow(b []byte) row {
	if len(b) < 8 {
		return row{}
	}
	return row{binary.BigEndian.Uint64(b), bytes.Clone(b[8:])}
}

func (t *table) init(ts *tables, id, prefix string) {
	t.tables = ts
	t.id = id
	t.prefix = prefix
	t.reads = watch.AllFields
	t.changed = make(chan struct{}, 1)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.named = map[string]struct{}{}
	t.audit.state = auditDue
}

// section starts the database's keys for one part of the table.
func (t *table) section(part string) string { return tablePrefix + t.id + part }

func (t *table) rowKey(key string) string { return t.section("r") + key }

// follow starts collecting the keys that change, unless it has already.
func (t *table) follow() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.watcher != nil {
		return nil
	}
	watcher, err := t.cfg.Front.Watch().SubscribeToFields(t.prefix, t.reads)
	if err != nil {
		return api.Errorf(api.CodeUnavailable, "follow the changes: %v", err)
	}
	t.watcher = watcher
	t.running.Go(func() {
		for t.ctx.Err() == nil {
			select {
			case <-t.ctx.Done():
			case <-watcher.Woken():
			}
			t.mu.Lock()
			t.collect()
			t.mu.Unlock()
			sleep(t.ctx, gatherTime)
		}
	})
	return nil
}

func (t *table) stop() {
	t.cancel()
	t.running.Wait()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.watcher != nil {
		t.watcher.Close()
		t.watcher = nil
	}
	t.miss() // for any query that still has hold of the table
}

// collect makes pending all that the hub has published. The caller holds t.mu.
func (t *table) collect() {
	for t.watcher != nil {
		event, ok := t.watcher.Poll()
		if !ok {
			return
		}
		if event.Type == api.EventReset {
			t.miss()
		}
		t.name(event.Keys)
		select {
		case t.changed <- struct{}{}:
		default:
		}
	}
}

// name makes keys pending. The caller holds t.mu.
func (t *table) name(keys []string) {
	if t.audit.state == auditDue {
		return // it will look at every key
	}
	const overheadBytes = 48 // of a key in a map
	before := t.namedBytes
	for _, key := range keys {
		if _, ok := t.named[key]; !ok {
			t.named[key] = struct{}{}
			t.namedBytes += int64(len(key)) + overheadBytes
		}
	}
	all := t.pendingBytes.Add(t.namedBytes - before)
	overShare := all > maxAllPendingBytes && t.namedBytes > maxAllPendingBytes/api.MaxFeeds
	if t.namedBytes > maxPendingBytes || overShare {
		t.miss()
	}
}

// miss notes that any row may be wrong. The caller holds t.mu.
func (t *table) miss() {
	t.takeNamed()
	t.audit = audit{state: auditDue}
}

// openView returns the view from which to work out rows, or to answer by them.
func (t *table) openView() (*view.View, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.openViewLocked()
}

func (t *table) openViewLocked() (*view.View, error) {
	v, err := t.cfg.Front.View()
	if err != nil {
		return nil, err
	}
	if v.Now < t.viewedAt {
		t.miss() // the clock was put back, so documents that had expired show again
	}
	t.viewedAt = v.Now
	return v, nil
}

func (t *table) takeNamed() map[string]struct{} {
	named := t.named
	t.pendingBytes.Add(-t.namedBytes)
	t.named = map[string]struct{}{}
	t.namedBytes = 0
	return named
}

// pending returns the pending keys, in no order, and some perhaps twice. The caller holds t.mu.
func (t *table) pending() []string {
	keys := slices.Collect(maps.Keys(t.named))
	for key := range t.taken {
		if key > t.doneUpTo {
			keys = append(keys, key)
		}
	}
	return keys
}

// prepare decides what the next step will do. The step's view must be opened afterwards.
func (t *table) prepare() (hasWork bool) {
	t.mu.Lock()
	t.collect()
	if t.audit.state == auditDue {
		t.audit = audit{state: auditRunning, from: t.prefix}
	}
	auditing := t.audit.state == auditRunning
	if len(t.queue) > 0 || len(t.named) == 0 {
		t.mu.Unlock()
		return auditing || len(t.queue) > 0
	}
	taken := t.takeNamed()
	t.taken = taken
	t.doneUpTo = ""
	t.mu.Unlock()
	t.queue = slices.Sorted(maps.Keys(taken)) // neighbouring keys share the snapshot's blocks
	return true
}

// step brings some pending keys up to date, and moves any audit on. Only one
// goroutine at a time may prepare and step. commit must make the batch durable.
// It returns the time that the pending keys took.
func (t *table) step(ctx context.Context, v *view.View, commit func(*leveldb.Batch) error) (upkeep time.Duration, err error) {
	began := time.Now()
	if err := t.stepPending(v, commit); err != nil {
		return 0, err
	}
	upkeep = time.Since(began)
	return upkeep, t.stepAudit(ctx, v, never, commit)
}

func (t *table) stepPending(v *view.View, commit func(*leveldb.Batch) error) error {
	began, docs := time.Now(), v.Reader(t.pick)
	var b leveldb.Batch
	done := 0
	var failure error
	for ; done < len(t.queue) && time.Since(began) < stepTime; done++ {
		_, failure = t.refresh(&b, docs, t.queue[done])
		if failure != nil {
			break
		}
	}
	if err := commit(&b); err != nil {
		return err
	}
	t.finish(done)
	return failure
}

// finish notes that the first so many keys of the queue are no longer pending.
func (t *table) finish(done int) {
	if done == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.doneUpTo = t.queue[done-1]
	t.queue = t.queue[done:]
	if len(t.queue) == 0 {
		t.taken = nil
		t.queue = nil
	}
}

// refresh reads a key's document, and brings its row up to date. A batch may take each key only once.
func (t *table) refresh(b *leveldb.Batch, docs *view.Reader, key string) (doc []byte, err error) {
	stored, err := t.db.Find(t.rowKey(key))
	if err != nil {
		return nil, err
	}
	doc, err = docs.JSON(key)
	if err == nil {
		t.update(b, key, decodeRow(stored), doc, 0)
	}
	return doc, err
}

func (t *table) update(b *leveldb.Batch, key string, old row, doc []byte, revision uint64) {
	data := t.derive(b, key, old.data, doc)
	switch {
	case data == nil && old.data == nil:
	case data == nil:
		b.Delete([]byte(t.rowKey(key)))
	case old.data != nil && bytes.Equal(data, old.data) && (revision == 0 || revision == old.revision):
		// The old revision still gives this data, so the row stays as it is.
	default:
		b.Put([]byte(t.rowKey(key)), append(binary.BigEndian.AppendUint64(nil, revision), data...))
	}
}

// awaitPublished waits a moment for the hub to name the keys of all that v shows.
func (t *table) awaitPublished(v *view.View) bool {
	hub := t.cfg.Front.Watch()
	changes := v.Overlay.Clock()
	for deadline := time.Now().Add(publishPatience); !hub.HasPublished(v.Epoch().Number, changes); time.Sleep(100 * time.Microsecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// restAfter is how long to rest after a step: for the part of it that was upkeep, or for all of it during a rejoin.
// An audit earns none, since it comes to an end, and queries must scan until then.
func (t *table) restAfter(ctx context.Context, took, upkeep time.Duration) time.Duration {
	const most = 4 * stepTime // any more was spent waiting for the processor
	if t.cfg.Rejoining(ctx) {
		return rejoinRest * min(took, most)
	}
	return upkeepRest * min(upkeep, most)
}
