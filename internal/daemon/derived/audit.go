package derived

import (
	"cmp"
	"context"
	"iter"
	"strings"
	"time"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// audit is a walk over a table's rows and the documents together, which mends the
// rows that differ. It builds a new table too. It goes in steps, each with a view of
// its own; a key that changes behind it becomes pending in the usual way.
type audit struct {
	state auditState
	from  string // the next key to look at
}

type auditState uint8

const (
	auditNone    auditState = iota // the table's invariant holds
	auditDue                       // changes were missed, and no keys are being collected
	auditRunning                   // the invariant holds for the keys before audit.from
)

// stepAudit moves a running audit on, for a step's time or until that is enough.
func (t *table) stepAudit(ctx context.Context, v *view.View, enough func() bool, commit func(*leveldb.Batch) error) error {
	t.mu.Lock()
	before := t.audit
	t.mu.Unlock()
	if before.state != auditRunning {
		return nil
	}
	var b leveldb.Batch
	after, failure := t.compare(ctx, v, before.from, enough, func(key string, old row, doc []byte, revision uint64) {
		t.update(&b, key, old, doc, revision)
	})
	if err := commit(&b); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if failure == nil && t.audit == before { // or else more was missed meanwhile, and it starts again
		t.audit = after
	}
	return failure
}

func never() bool { return false }

// compare passes on the rows that may be wrong, from a key on, for one step's time or until that is enough. It says how far it got.
func (t *table) compare(ctx context.Context, v *view.View, from string, enough func() bool, doubt func(key string, old row, doc []byte, revision uint64)) (audit, error) {
	deadline := time.Now().Add(stepTime)
	rows := t.db.NewIterator(localdb.Between(t.rowKey(from), t.rowKey(t.prefix+"\xff")), nil)
	defer rows.Release()
	rowsLeft := rows.Next()
	docs := newKeyWalk(ctx, v, t.prefix, from)
	defer docs.close()
	reader := v.Reader(t.pick)
	keyStart := len(t.rowKey(""))

	for looked := 0; rowsLeft || docs.key != ""; looked++ {
		if docs.err != nil || rows.Error() != nil {
			break
		}
		key := docs.key
		var old row
		if rowsLeft && (key == "" || string(rows.Key()[keyStart:]) <= key) {
			key = string(rows.Key()[keyStart:])
			old = decodeRow(rows.Value())
			rowsLeft = rows.Next()
		}
		if enough() || looked%16 == 15 && time.Now().After(deadline) {
			return audit{state: auditRunning, from: key}, nil
		}
		if key != docs.key {
			doubt(key, old, nil, 0) // the view has nothing under this key
			continue
		}
		if docs.revision == 0 || docs.revision != old.revision {
			doc, err := reader.JSONWith(key, docs.changes)
			if err != nil {
				return audit{}, err
			}
			doubt(key, old, doc, docs.revision)
		}
		docs.next()
	}
	if docs.err != nil {
		return audit{}, docs.err
	}
	return audit{state: auditNone}, t.db.Fail(rows.Error())
}

// keyWalk visits the keys that a view holds anything for, without reading their documents.
type keyWalk struct {
	key string // empty at the end
	// revision is the same in two views only if the document is. It is zero if that
	// cannot be told, because the snapshot alone does not decide what shows.
	revision uint64
	changes  []crdt.Entry // the overlay's, if it has any
	err      error

	next  func()
	close func()
}

func newKeyWalk(ctx context.Context, v *view.View, prefix, from string) *keyWalk {
	w := new(keyWalk)
	end := prefix + "\xff" // beyond every client's key with the prefix, and before the swarm's own
	// A refounded swarm may use an epoch's number again, so a stamp alone is not enough.
	genesis := v.Snapshot.Manifest().Genesis
	swarm := xxh3.Hash(genesis[:])
	folded := v.Snapshot.Cursor()
	foldedLeft := folded.Seek(from)
	pullChanged, stop := iter.Pull2(v.Overlay.Docs(ctx, from))
	changed, changedErr, changedLeft := pullChanged()

	pullGranted, stopGranted := iter.Pull2(v.GrantedKeys(ctx, from, end))
	granted, grantedErr, grantedLeft := pullGranted()

	w.close = func() { stop(); stopGranted() }
	w.next = func() {
		if w.changes != nil {
			changed, changedErr, changedLeft = pullChanged()
		}
		w.key, w.revision, w.changes = "", 0, nil
		if w.err = cmp.Or(changedErr, grantedErr); w.err != nil {
			return
		}
		w.err = folded.Err()
		switch {
		case w.err != nil:
		case changedLeft && (!foldedLeft || changed.Key <= folded.Key()):
			w.key, w.changes = strings.Clone(changed.Key), changed.Entries
		case foldedLeft:
			w.key = strings.Clone(folded.Key())
			if stamp, unsettled := folded.Stamp(); !unsettled && len(v.Overlay.SiftsInCut()) == 0 {
				w.revision = swarm + stamp
			}
		}
		if grantedLeft && (w.key == "" || granted < w.key) {
			w.key, w.changes = granted, nil
		}
		if grantedLeft && granted == w.key {
			granted, grantedErr, grantedLeft = pullGranted()
		}
		if api.ZoneOf(w.key) != "" { // a new term changes it, and not its stamp
			w.revision = 0
		}
		if foldedLeft && folded.Key() == w.key {
			foldedLeft = folded.Next()
		}
		if w.key >= end {
			w.key = ""
		}
	}
	w.next()
	return w
}

// progress estimates how much of a prefix lies before a key, from the sizes of the snapshot's ranges.
func progress(v *view.View, prefix, key string) float64 {
	done, all := 0, 1
	for _, r := range v.Snapshot.Manifest().Ranges {
		if r.Last < prefix {
			continue
		}
		all += r.Docs
		if r.Last < key {
			done += r.Docs
		}
		if !strings.HasPrefix(r.Last, prefix) {
			break
		}
	}
	return float64(done) / float64(all)
}
