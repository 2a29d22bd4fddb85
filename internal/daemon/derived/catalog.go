package derived

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// tables is one opening of the database, with the indexes and feeds in it.
type tables struct {
	cfg *Config
	db  *database
	// session tells this opening's cursors from those of any other, or of a copy of the disk.
	session      string
	pendingBytes atomic.Int64
	age          atomic.Int64 // how long the database has been open in all, in steps of ageStep
	openedAt     time.Time
	agedAt       time.Time
	purgedIn     int64 // see [Tables.purgeIfDue]

	mu      sync.Mutex
	indexes map[string]*index // by [specText], so that equal declarations share one
	feeds   map[string]*feed  // by prefix
	dropped []string          // the ids of tables whose rows are still being deleted
}

// about is the stored description of a table. One with neither field has been dropped.
type about struct {
	// Index was named "index" while sort keys were coarser. So a release with either kind drops the other's, and keeps the feeds.
	Index *api.IndexSpec `json:"ordered,omitempty"`
	Feed  *feedState     `json:"feed,omitempty"`
}

// newID names a table or a session. All ids have the same length.
func newID() string { return rand.Text()[:12] }

func putAbout(b *leveldb.Batch, id string, a about) {
	text, _ := json.Marshal(a) // none of its fields can fail
	b.Put([]byte(aboutPrefix+id), text)
}

func openTables(cfg *Config, spare *localdb.Spare, fork bool) (*tables, error) {
	db, err := openDatabase(cfg, spare, fork)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", cfg.Dir, err)
	}
	ts := &tables{cfg: cfg, db: db, session: newID(), openedAt: time.Now(), agedAt: time.Now(), indexes: map[string]*index{}, feeds: map[string]*feed{}}
	if err := ts.load(); err != nil {
		ts.close()
		return nil, fmt.Errorf("read %s: %w", cfg.Dir, err)
	}
	return ts, nil
}

func (ts *tables) load() error {
	stored, err := ts.db.Find(ageKey)
	if err != nil {
		return err
	}
	age, _ := binary.Varint(stored)
	ts.age.Store(age)
	ts.purgedIn = age / int64(purgeEvery/ageStep)
	return ts.db.Each(ts.db, localdb.WithPrefix(aboutPrefix), func(key, value []byte) bool {
		id := string(key[len(aboutPrefix):])
		var a about
		switch err := json.Unmarshal(value, &a); {
		case err == nil && a.Index != nil:
			ts.indexes[specText(*a.Index)] = startIndex(ts, id, *a.Index)
		case err == nil && a.Feed != nil:
			ts.feeds[a.Feed.Prefix] = newFeed(ts, id, *a.Feed)
		default:
			ts.dropped = append(ts.dropped, id)
		}
		return true
	})
}

// close may be called only once nobody is using the tables.
func (ts *tables) close() {
	for _, x := range ts.indexes {
		x.stop()
	}
	for _, f := range ts.feeds {
		f.stop()
	}
	ts.db.close()
}

func (ts *tables) allFeeds() []*feed {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return slices.Collect(maps.Values(ts.feeds))
}

func (ts *tables) today() int64 { return ts.age.Load() / int64(24*time.Hour/ageStep) }

// declare starts the indexes that are declared, and drops the others.
func (ts *tables) declare(declared map[string]api.IndexSpec) error {
	wanted := map[string]api.IndexSpec{}
	for _, spec := range declared {
		wanted[specText(spec)] = spec
	}
	ts.mu.Lock()
	held := maps.Clone(ts.indexes) // only this goroutine changes them
	ts.mu.Unlock()

	for text, x := range held {
		if _, ok := wanted[text]; ok {
			continue
		}
		ts.mu.Lock()
		delete(ts.indexes, text)
		ts.mu.Unlock()
		if err := ts.drop(&x.table); err != nil {
			return err
		}
	}
	for text, spec := range wanted {
		if held[text] != nil {
			continue
		}
		id := newID()
		var b leveldb.Batch
		putAbout(&b, id, about{Index: &spec})
		if err := ts.db.Commit(&b); err != nil {
			return err
		}
		x := startIndex(ts, id, spec)
		ts.mu.Lock()
		ts.indexes[text] = x
		ts.mu.Unlock()
	}
	return nil
}

// drop stops a table that can no longer be found. Its rows are deleted bit by bit.
func (ts *tables) drop(t *table) error {
	t.stop()
	ts.mu.Lock()
	ts.dropped = append(ts.dropped, t.id)
	ts.mu.Unlock()
	var b leveldb.Batch
	putAbout(&b, t.id, about{})
	return ts.db.Commit(&b)
}

// tidy does a little of the work of freeing space.
func (ts *tables) tidy(ctx context.Context) error {
	if time.Since(ts.agedAt) >= ageStep {
		ts.agedAt = time.Now()
		if err := ts.grow(ctx, 1); err != nil {
			return err
		}
	}
	ts.mu.Lock()
	dropped := ts.dropped
	ts.mu.Unlock()
	if len(dropped) == 0 {
		return nil
	}
	const keysAtOnce = 20_000
	id := dropped[0]
	var b leveldb.Batch
	err := ts.db.Each(ts.db, localdb.WithPrefix(tablePrefix+id), func(key, _ []byte) bool {
		b.Delete(key)
		return b.Len() < keysAtOnce
	})
	if err != nil {
		return err
	}
	if b.Len() < keysAtOnce {
		b.Delete([]byte(aboutPrefix + id))
		ts.mu.Lock()
		ts.dropped = ts.dropped[1:]
		ts.mu.Unlock()
	}
	return ts.db.Commit(&b)
}

// grow makes the database older by some steps, and lets go of what only lapsed cursors needed.
func (ts *tables) grow(ctx context.Context, steps int64) error {
	var b leveldb.Batch
	b.Put([]byte(ageKey), binary.AppendVarint(nil, ts.age.Add(steps)))
	if err := ts.db.Commit(&b); err != nil {
		return err
	}
	for _, f := range ts.allFeeds() {
		if err := f.lapse(ctx); err != nil {
			return err
		}
	}
	return nil
}
