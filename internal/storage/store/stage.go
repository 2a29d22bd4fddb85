package store

import (
	"maps"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// maxBatchRowBytes refuses the rest of a batch whose rows have grown this far.
// A few kilobytes of JSON can make 32 MiB of them, and a batch has 1,000 edits.
const maxBatchRowBytes = 128 << 20

// stage turns a group of writes into a record. Each write sees the view, and
// the writes before it; nobody else sees any of them until they are durable.
type stage struct {
	record
	store  *Store
	view   *view.View
	behind error
	now    int64
	seq    clock.Seq
	bytes  int // of rows
	// made is what the group has written. Whole documents would cost a gigabyte
	// for a batch of small edits to large ones.
	made map[string][]crdt.Entry
}

// scratch is the space that a write's steps use in turn. A crowded document needs a megabyte.
type scratch struct {
	before, after crdt.State
	written       []crdt.Entry
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *Store) newStage(v *view.View) *stage {
	return &stage{
		record: record{own: true}, store: s, view: v, behind: s.superblock().behind.err(),
		now: s.cfg.Wall().UnixMilli(), seq: s.seq, made: map[string][]crdt.Entry{},
	}
}

// Covers implements [crdt.Known].
func (st *stage) Covers(d clock.Dot) bool {
	return d.Writer == st.store.cfg.Writer || st.view.Overlay.Covers(d)
}

// add stages all of a write, or leaves no trace of it.
func (st *stage) add(w *write) error {
	if st.behind != nil && !w.system {
		return st.behind
	}
	w.receipt.Epoch = st.view.Epoch()
	keyed := w.key != receipt.Key{}
	if keyed {
		if earlier, ok := st.find(w.key); ok {
			if earlier.Request != uint32(w.request) {
				return api.Errorf(api.CodeIdempotencyMismatch, "this Idempotency-Key was used for a different request")
			}
			// An earlier start's write may have been in doubt, with a record that could rot
			// unnoticed. Only this start's first checkpoint makes it safe to acknowledge.
			if failure := st.store.failed(); failure != nil && earlier.Change.Writer != st.store.cfg.Writer {
				return failure
			}
			w.receipt.Change, w.receipt.Version = earlier.Change, earlier.Version
			return nil
		}
		if st.store.receipts.Full() {
			return api.Errorf(api.CodeUnavailable, "this node cannot remember more idempotency keys just now")
		}
	}
	if st.seq == 0 {
		if err := st.introduce(); err != nil {
			return err
		}
	}
	if err := st.addSpan(w); err != nil {
		return err
	}
	if keyed {
		outcome := receipt.Outcome{Request: uint32(w.request), Change: w.receipt.Change, Version: w.receipt.Version}
		st.receipts = append(st.receipts, receipt.Receipt{Key: w.key, Outcome: outcome})
	}
	return nil
}

// introduce stages the writer's first change. It names the node, and needs all
// of the node's earlier writers, so that no replica shows its writes out of order.
func (st *stage) introduce() error {
	cfg := &st.store.cfg
	earlier, err := st.view.WritersOf(cfg.Name)
	if err != nil {
		return err
	}
	intro, err := systemWrite(view.Introduction(cfg.Writer, cfg.Name))
	if err != nil {
		return err
	}
	create := intro.steps[0].make
	intro.steps[0].make = func(s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		entries, err := create(s, by)
		return crdt.Squash(append(entries, crdt.After(by, earlier))), err
	}
	return st.addSpan(intro)
}

func (st *stage) find(key receipt.Key) (receipt.Outcome, bool) {
	for i := range st.receipts {
		if st.receipts[i].Key == key {
			return st.receipts[i].Outcome, true
		}
	}
	return st.store.receipts.Find(key)
}

func (st *stage) addSpan(w *write) error {
	by := crdt.Author{Dot: clock.Dot{Writer: st.store.cfg.Writer, Seq: st.seq}, Epoch: st.view.Epoch().Number, Time: st.now}
	touched := make(map[string][]crdt.Entry, len(w.steps))
	room := scratches.Get().(*scratch)
	defer scratches.Put(room)
	var rows []byte
	var after *crdt.State
	for _, step := range w.steps {
		if len(rows) > maxBatchRowBytes {
			return api.Errorf(api.CodeTooLarge, "this batch changes too many fields, or their keys and names are too long; split it")
		}
		stored, err := st.store.recent.Entries(st.view, step.key)
		if err != nil {
			return err
		}
		staged, ok := touched[step.key]
		if !ok {
			staged = st.made[step.key]
		}
		entries := joined(stored, staged)
		before := room.before.Resolve(entries, st)
		if proceed, err := step.look(before); err != nil {
			return err
		} else if !proceed {
			continue
		}
		by.Seq++
		made, err := step.make(before, by)
		if err != nil {
			return err
		}
		touched[step.key] = joined(staged, made)
		room.written = crdt.Join(room.written[:0], entries, made)
		after = room.after.Resolve(room.written, st)
		// Concurrent patches can make a document too large; it must still be
		// possible to edit it, so only growth is refused.
		if !step.replaces && after.Exceeds(crdt.MaxDocBytes) && len(after.JSON()) > len(before.JSON()) {
			return api.Errorf(api.CodeTooLarge, "%q would pass %d bytes", step.key, crdt.MaxDocBytes)
		}
		for i := range made {
			rows = crdt.AppendRow(rows, step.key, &made[i])
		}
	}
	if after == nil {
		return nil // every step only looked
	}
	maps.Copy(st.made, touched)
	st.spans = append(st.spans, crdt.Span{Writer: by.Writer, From: st.seq, To: by.Seq, Rows: string(rows)})
	st.seq, st.bytes = by.Seq, st.bytes+len(rows)
	w.receipt.Change, w.receipt.Version = by.Dot, after.Version()
	return nil
}

// joined is [crdt.Join], but may return one of its arguments.
func joined(a, b []crdt.Entry) []crdt.Entry {
	switch {
	case len(a) == 0:
		return b
	case len(b) == 0:
		return a
	}
	return crdt.Join(nil, a, b)
}
