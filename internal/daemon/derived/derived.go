// Package derived answers queries, totals and change feeds, from tables that each node
// derives from its own documents. The tables are no part of any epoch: they can be
// deleted at any time, at the cost of rebuilding indexes and restarting feeds.
//
// Both kinds of table are materialised views, kept up to date in the manner of
// CouchDB's view indexes and its by-sequence index
// (https://docs.couchdb.org/en/stable/ddocs/views/intro.html). Ours differ in never
// being written with the document, since a write or a swap may not wait for them:
//
//   - A table has a row for each document under its prefix (table.go).
//   - The watch hub names the keys that change. They are pending until their rows
//     have been worked out again, in the background or when a client asks.
//   - When keys may have been missed, as after a restart or a rejoin, an audit walks
//     the rows and the documents side by side, and mends whatever differs (audit.go).
//
// So a table needs no log of its own, and no crash can leave it wrong for good.
// An index (index.go) only proposes keys: a query (query.go) reads each of them,
// and each pending key, from one view. So do a sort (sort.go) and totals.
// A feed (feed.go) numbers the rows in the order in which they changed,
// and keeps those of documents that have gone.
//
// Lock order: Tables.mu, feed.turn, tables.mu, table.mu, database.mu.
package derived

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// Config is what the tables need of their node.
type Config struct {
	// Dir is made when the first table is.
	Dir   string
	Front *front.Front
	// Rejoining reports whether the node is catching up, which then comes first.
	Rejoining func(context.Context) bool
	// HasRoom returns an error if the disk is too full for anything but clients' writes.
	HasRoom func() error
	// Damaged raises an alarm.
	Damaged func(api.Alarm)
	Log     *slog.Logger

	calls *fileCalls
}

// Tables is all of one node's indexes and feeds. It is safe for concurrent use.
type Tables struct {
	cfg  Config
	wake chan struct{}
	// sorts and tallies admit the reads that may take many turns.
	sorts, tallies *semaphore.Weighted

	// mu is held for reading while open is in use, and for writing to replace it.
	mu    sync.RWMutex
	open  *tables // nil until a table is needed, and if they will not open
	spare *localdb.Spare
	// bypassing has the feeds that go on from one opening to the next.
	bypassing []*feed
}

// New returns a node's tables. The caller must keep [Tables.Run] going while it uses them.
func New(cfg Config) *Tables {
	cfg.calls = new(fileCalls)
	return &Tables{
		cfg: cfg, spare: localdb.OpenSpare(cfg.Dir), wake: make(chan struct{}, 1),
		sorts: semaphore.NewWeighted(maxLongReads), tallies: semaphore.NewWeighted(maxLongReads),
	}
}

// Run looks after the tables until ctx ends, and then closes them.
func (t *Tables) Run(ctx context.Context) {
	defer t.stop()
	for {
		rest := tendEvery
		if err := t.tend(ctx); err != nil && ctx.Err() == nil {
			t.cfg.Log.Warn("indexes and change feeds are out of use for now; queries scan meanwhile", "error", err)
			rest = retryAfter
		}
		select {
		case <-ctx.Done():
			return
		case <-t.wake:
		case <-time.After(rest):
		}
	}
}

// tend makes the indexes agree with the swarm's declarations, and frees what has lapsed.
func (t *Tables) tend(ctx context.Context) error {
	declared, err := t.declared()
	if err != nil {
		return nil // the node has no data yet, or is repairing it, and says so itself
	}
	t.mu.RLock()
	open := t.open
	t.mu.RUnlock()
	if open == nil && len(declared) == 0 && !localdb.Exists(t.cfg.Dir) {
		return nil
	}
	if open != nil && time.Since(open.openedAt) >= retryAfter {
		t.tryTheDisk(open)
	}
	if err := t.purgeIfDue(); err != nil {
		return err
	}
	return t.use(func(open *tables) error {
		if time.Since(open.db.verifiedAt) >= verifyEvery {
			open.db.verifiedAt = time.Now()
			if err := open.db.Verify(ctx); err != nil {
				return err
			}
		}
		if err := open.tendBypasses(ctx); err != nil {
			return err
		}
		if open.db.hasRoom() != nil {
			return nil // the node says so itself
		}
		return errors.Join(open.declare(declared), open.tidy(ctx))
	})
}

// tryTheDisk closes a fork if the disk takes writes again. It looks first, because every feed
// compares all its rows after an opening, and might never finish between two.
// A fork that has failed, as for want of file descriptors, has nothing to lose, and is forked again.
func (t *Tables) tryTheDisk(open *tables) {
	if open == nil || !open.db.Forked() {
		return
	}
	if t.cfg.HasRoom() == nil && takesWrites(t.cfg.Dir) {
		t.close()
	} else if err := open.db.Failure(); err != nil && !errors.Is(err, syscall.ENOSPC) {
		open.db.mayHaveMended.Store(true)
	}
}

// takesWrites tries a small file in dir, or where dir would be made.
func takesWrites(dir string) bool {
	if !localdb.Exists(dir) {
		dir = filepath.Dir(dir)
	}
	name := filepath.Join(dir, "PROBE") // one name, so that crashes leave no litter
	file, err := os.Create(name)
	if err != nil {
		return false
	}
	removed := os.Remove(name)
	_, err = file.WriteString(name)
	return errors.Join(removed, err, file.Sync(), file.Close()) == nil
}

// use runs f on the open tables, opening them first if they are closed or have failed.
func (t *Tables) use(f func(*tables) error) error {
	t.mu.RLock()
	if t.open == nil || t.open.mustReopen() {
		t.mu.RUnlock()
		if err := t.reopen(); err != nil {
			return err
		}
		t.mu.RLock()
	}
	defer t.mu.RUnlock()
	if t.open == nil {
		return api.Errorf(api.CodeUnavailable, "this node's indexes and feeds are closed")
	}
	return f(t.open)
}

// ifOpen runs f if the tables can be had without waiting.
func (t *Tables) ifOpen(f func(*tables)) {
	if !t.mu.TryRLock() {
		return
	}
	defer t.mu.RUnlock()
	if t.open != nil {
		f(t.open)
	}
}

func (t *Tables) reopen() (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fork := false
	if t.open != nil && t.open.mustReopen() {
		fork = !localdb.IsDamage(t.open.db.Failure())
		t.cfg.Log.Warn("the files of the indexes and change feeds have failed; opening them again", "error", t.open.db.Failure())
		t.closeLocked()
	}
	if t.open == nil {
		t.open, err = openTables(&t.cfg, t.spare, fork || !localdb.Exists(t.cfg.Dir) && t.cfg.HasRoom() != nil)
	}
	if err != nil {
		return err
	}
	for _, f := range t.bypassing {
		t.open.takeOver(f)
	}
	t.bypassing = nil
	return nil
}

// mustReopen is false for a fork that is out of memory, which only room on the disk can help.
func (ts *tables) mustReopen() bool {
	err := ts.db.Failure()
	return err != nil && (!ts.db.Forked() || localdb.IsDamage(err) || ts.db.mayHaveMended.Load())
}

func (t *Tables) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeLocked()
}

func (t *Tables) closeLocked() {
	if t.open != nil {
		t.bypassing = t.open.spareBypassing()
		t.open.close()
		t.open = nil
	}
}

// stop closes the tables for good.
func (t *Tables) stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeLocked()
	for _, f := range t.bypassing {
		f.stop()
	}
	t.bypassing = nil
}

// sleep waits for d, or until ctx ends.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
