package derived

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// The tests require that queries use their indexes, however busy the machine is.
func init() { publishPatience = time.Minute }

// Age makes the tables older, as if the node had run for that long.
func (t *Tables) Age(ctx context.Context, d time.Duration) error {
	t.mu.Lock() // keeps Run out, whose work this is
	defer t.mu.Unlock()
	return t.open.grow(ctx, int64(d/ageStep))
}

// Keys counts what the database holds for all its tables.
func (t *Tables) Keys() (n int) {
	t.ifOpen(func(open *tables) {
		_ = open.db.Each(open.db, localdb.WithPrefix(tablePrefix), func(_, _ []byte) bool { n++; return true })
	})
	return n
}

// TryTheDiskAgain does now what Run does once a disk that was full has had room for some seconds.
func (t *Tables) TryTheDiskAgain() { t.close() }

// SaveAndForget moves the spare commits to a disk that has room again, and loses the rest as a restart would.
func (t *Tables) SaveAndForget() (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == nil { // Run is trying the disk already
		return nil
	}
	t.open.close()
	t.open, err = openTables(&t.cfg, t.spare, false)
	return err
}

// Bypasses reports whether some feed has yet to record what it gave on a full disk.
func (t *Tables) Bypasses() (some bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.bypassing) > 0 || t.open != nil && slices.ContainsFunc(t.open.allFeeds(), func(f *feed) bool { return f.bypassing.Load() })
}

// MissChanges does to the feeds what a rejoin does.
func (t *Tables) MissChanges() {
	t.cfg.Front.Watch().Reset()
}

// Hang blocks every commit, as a disk may.
func (t *Tables) Hang() (thaw func(), err error) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	blocker, err := t.open.db.OpenTransaction()
	if err != nil {
		return nil, err
	}
	return blocker.Discard, nil
}

// TendLate does now what Run does some seconds after an opening, and reports whether the tables were opened again.
func (t *Tables) TendLate() (reopened bool, err error) {
	t.mu.RLock()
	before := t.open
	t.mu.RUnlock()
	t.tryTheDisk(before)
	err = t.use(func(open *tables) error { reopened = open != before; return nil })
	return reopened, err
}

// Forked reports whether the tables are kept off the disk.
func (t *Tables) Forked() (forked bool) {
	return t.use(func(open *tables) error { forked = open.db.Forked(); return nil }) != nil || forked
}

// Fail does what an error from the database's files does.
func (t *Tables) Fail(err error) error {
	return t.use(func(open *tables) error { _ = open.db.Fail(err); return nil })
}

// Failure is the error that keeps the tables out of use.
func (t *Tables) Failure() error {
	return t.use(func(open *tables) error { return open.db.Failure() })
}
