package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

const overlayDir = "overlay"

// Open recovers the store from its disk, which may be empty. Damage is not an
// error, unless it has taken all that names the epoch: the store opens with what is sound,
// raises an alarm, and is [Store.Behind] if it lacks changes that it had.
func Open(ctx context.Context, cfg Config) (_ *Store, err error) {
	s := &Store{cfg: cfg, aside: newAside()}
	s.recent.Eager, s.recent.MaxBytes = cfg.AbridgeEagerly, cfg.RecentBytes
	s.files = commitlog.New(cfg.FS, commitlog.Owner{
		Losses:  func() commitlog.Losses { return s.superblock().Losses },
		Changes: s.OwnChanges, Alarm: s.damageAlarm, Draw: s.draw, Wall: cfg.Wall, Log: cfg.Log,
	})
	s.Repairs = &Repairs{store: s, files: s.files}
	if s.shown, err = s.files.Load(cfg.Name, cfg.Snapshot, startAfresh); err != nil {
		return nil, err
	}
	if err := s.checkKind(); err != nil {
		return nil, err
	}
	sparing, opts := vfs.SparingReserve(cfg.FS), cfg.Snapshot
	opts.Scratch = scratchDisk{timedDisk{sparing, &s.watch}}
	s.shelf, err = snapshot.OpenShelf(timedReads{sparing, &s.readWatch}, commitlog.SnapshotDir, opts)
	if err != nil {
		return nil, err
	}
	s.slices, err = bundle.Open(sparing, slicesDir, func() uint64 { id, _ := s.Epoch(); return id.Number })
	if err != nil {
		return nil, err
	}
	var tables overlay.Recovered
	cfg.Overlay.Epochs = shelfKeys{s.shelf}
	s.overlay, tables, err = overlay.Open(timedReads{cfg.FS, &s.readWatch}, overlayDir, s.shown.Cut(), cfg.Overlay)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = s.Close() // the first error is the one to report
		}
	}()
	s.overlay.SetFolder(s.files.Folder)
	s.overlay.SetEpoch(s.shown.ID)
	if err := errors.Join(s.openSnapshot(), s.openReceipts(), s.openRecords(), s.files.OpenVote()); err != nil {
		return nil, err
	}
	if err := s.recover(tables); err != nil {
		return nil, err
	}

	s.loadVerdicts()

	if s.EndUnrecorded() { // a checkpoint needs more room, and may use up what there is
		_ = s.RecordEnd() // after an error it stays due
	}

	// A replayed segment may end in a write whose fsync failed. So the store
	// starts as if its log had just failed, and a checkpoint brings it back.
	s.failure = fmt.Errorf("%w yet", ErrDisk)
	s.failedIn = s.files.LastSegment
	if err := s.Checkpoint(ctx); err != nil {
		s.failure = fmt.Errorf("%w: %w", ErrDisk, err)
		cfg.Log.Error("serving reads only, until the disk can be written", "error", err)
	}
	s.loadSurplus()
	s.lookForRules()
	s.loadRestatements()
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

func (s *Store) openSnapshot() (err error) {
	if s.shown.Manifest == nil {
		return nil
	}
	s.snapshot, err = s.shelf.Open(s.shown.ID)
	if vfs.MissingOrDamaged(err) {
		s.Raise(api.Alarmf(api.AlarmDamageFound, "the snapshot of epoch %s will not open (%v); it will be fetched from peers. Check this depot's disk", s.shown.ID, err))
		return nil
	}
	if err == nil {
		s.shown.Manifest = s.snapshot.Manifest()
		s.oversized.Include(s.snapshot.Manifest().Oversized)
	}
	return err
}

func (s *Store) openReceipts() (err error) {
	s.receipts, err = receipt.Open(s.cfg.FS, s.cfg.Now, s.files.Receipts)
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
