package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Open recovers the store from its disk, which may be empty. Damage is not an
// error, unless it has taken all that names the epoch: the store opens with what is sound,
// raises an alarm, and is [Store.Behind] if it lacks changes that it had.
func Open(ctx context.Context, cfg Config) (_ *Store, err error) {
	s := &Store{cfg: cfg, aside: newAside(), watch: stopwatch{began: map[uint64]time.Duration{}}}
	s.recent.Eager = cfg.AbridgeEagerly
	if err := s.openSuperblock(); err != nil {
		return nil, err
	}
	if err := s.checkKind(); err != nil {
		return nil, err
	}
	s.skips.list = s.files.skips
	sparing, opts := vfs.SparingReserve(cfg.FS), cfg.Snapshot
	opts.Scratch = timedDisk{sparing, &s.watch}
	s.shelf, err = snapshot.OpenShelf(sparing, snapshotDir, opts)
	if err != nil {
		return nil, err
	}
	s.slices, err = bundle.Open(sparing, slicesDir, func() uint64 { id, _ := s.Epoch(); return id.Number })
	if err != nil {
		return nil, err
	}
	var tables overlay.Recovered
	cfg.Overlay.Epochs = shelfKeys{s.shelf}
	s.overlay, tables, err = overlay.Open(cfg.FS, overlayDir, s.shown.cut(), cfg.Overlay)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = s.Close() // the first error is the one to report
		}
	}()
	s.overlay.SetFolder(s.files.folder)
	s.overlay.SetEpoch(s.shown.id)
	if err := errors.Join(s.openSnapshot(), s.openReceipts(), s.openVote()); err != nil {
		return nil, err
	}
	if err := s.recover(tables); err != nil {
		return nil, err
	}

	// A replayed segment may end in a write whose fsync failed. So the store
	// starts as if its log had just failed, and a checkpoint brings it back.
	s.failure = fmt.Errorf("%w yet", ErrDisk)
	s.failedIn = s.lastSegment
	if err := s.Checkpoint(ctx); err != nil {
		s.failure = fmt.Errorf("%w: %w", ErrDisk, err)
		cfg.Log.Error("serving reads only, until the disk can be written", "error", err)
	}
	s.mergeSmallTables(ctx)
	return s, nil
}

// mergeSmallTables is for a node that is restarted over and over. Each start flushes a
// small table, and it stops before its owner gets round to merging them.
func (s *Store) mergeSmallTables(ctx context.Context) {
	const manyTables, smallTableBytes = 16, 1 << 20
	stats := s.overlay.Stats()
	if stats.Tables < manyTables || stats.DiskBytes > int64(stats.Tables)*smallTableBytes {
		return
	}
	if err := s.Merge(ctx); err != nil {
		s.cfg.Log.Warn("could not merge the overlay; will try again", "error", err)
	}
}

// openSuperblock reads the superblock, and notes this start in it. The first checkpoint saves that.
func (s *Store) openSuperblock() error {
	disk := s.cfg.FS
	saved, damage, err := loadSuperblock(disk, s.cfg.Name)
	if err == nil && saved.manifest == nil {
		err = startAfresh(disk)
	} else if err == nil {
		err = disk.SyncDir(".") // a killed process may have left the superblock's rename in the cache
	}
	if errors.Is(err, vfs.ErrDamaged) {
		if rebuilt, ok := s.rebuildSuperblock(); ok {
			s.damageAlarm("both superblocks", err)
			saved, err = rebuilt, nil
		}
	}
	if err != nil {
		return err
	}
	if damage != nil {
		s.damageAlarm("one of the two superblocks", damage)
	}
	if s.savedAdoption, damage = saved.checkAdoption(disk); errors.Is(damage, vfs.ErrDamaged) {
		s.damageAlarm("the file that names the epoch", damage)
	} else if damage != nil {
		return damage
	}
	s.shown, s.files = saved.superblock, saved.inventory

	if b := &s.shown; b.name != s.cfg.Name {
		// The disk is new, or a copy of another depot's, or has been lent another's
		// superblock. In the last case the inventory is of other files, so take them as found.
		b.name = s.cfg.Name
		b.losses = nil
		s.files = inventory{saves: s.files.saves}
	}
	return errors.Join(disk.MkdirAll(logDir), disk.MkdirAll(ownDir))
}

func (s *Store) openSnapshot() (err error) {
	if s.shown.manifest == nil {
		return nil
	}
	s.snapshot, err = s.shelf.Open(s.shown.id)
	if missingOrDamaged(err) {
		s.Raise(api.Alarmf(api.AlarmDamageFound, "the snapshot of epoch %s will not open (%v); it will be fetched from peers. Check this depot's disk", s.shown.id, err))
		return nil
	}
	if err == nil {
		s.shown.manifest = s.snapshot.Manifest()
		s.oversized.Include(s.snapshot.Manifest().Oversized)
	}
	return err
}

func (s *Store) openReceipts() (err error) {
	s.receipts, err = receipt.Open(s.cfg.FS, s.cfg.Now, s.files.receipts)
	switch {
	case errors.Is(err, receipt.ErrLost):
		s.loseReceipts(err)
	case errors.Is(err, vfs.ErrDamaged):
		s.damageAlarm("one copy of the receipts", err)
	case err != nil:
		return err
	}
	return nil
}

// loseReceipts is for damage that may have taken every copy of some. See [stage.add].
func (s *Store) loseReceipts(damage error) {
	s.receipts.NoteLoss()
	s.Raise(api.Alarmf(api.AlarmKeysLost, "%v. For ten minutes this node refuses writes with an Idempotency-Key that it does not know, "+
		"since they may have taken effect already. It takes writes that have no key", damage))
}

// openVote puts an empty file in place of a vote that has gone. Package compact would take
// no file to mean that the node has never voted, but knows what to do about a damaged one.
func (s *Store) openVote() error {
	damage := s.files.checkVote(s.cfg.FS)
	if !errors.Is(damage, fs.ErrNotExist) {
		return nil
	}
	s.damageAlarm("this node's vote", damage)
	f, err := s.cfg.FS.Create(voteFile)
	if err != nil {
		return err
	}
	return f.Close()
}
