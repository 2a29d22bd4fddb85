package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/ledger"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
)

const (
	snapshotDir = "snapshots"
	overlayDir  = "overlay"

	// maxUnnamed bounds the anchor of a node that is never made a voter.
	maxUnnamed = 64
)

// Open recovers the store from its disk, which may be empty. Damage is not an
// error, unless it has taken both anchors: the store opens with what is sound,
// and is [Store.Behind].
func Open(ctx context.Context, cfg Config) (_ *Store, err error) {
	s := &Store{cfg: cfg}
	var intact bool
	if s.anchor, intact, err = loadAnchor(cfg.FS); err != nil {
		return nil, err
	}
	if s.anchor.manifest == nil {
		err = startAfresh(cfg.FS)
	} else {
		err = cfg.FS.SyncDir(".") // a killed process may have left the anchor's rename in the cache
	}
	if err != nil {
		return nil, err
	}
	if s.shelf, err = snapshot.OpenShelf(vfs.SparingReserve(cfg.FS), snapshotDir, cfg.Snapshot); err != nil {
		return nil, err
	}
	var found overlay.Recovered
	if s.overlay, found, err = overlay.Open(cfg.FS, overlayDir, s.anchor.cut(), cfg.Overlay); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = s.Close() // the first error is the one to report
		}
	}()
	if err := s.openSnapshot(); err != nil {
		return nil, err
	}
	logDamaged, err := s.recover(found)
	if err != nil {
		return nil, err
	}

	a := &s.anchor
	if found.Damaged {
		s.alarm("part of the overlay was damaged on disk; it will be fetched from peers. Check this depot's disk")
	}
	if logDamaged {
		found.Floor = nil
		s.alarm("acknowledged writes are damaged in the log. Those that had reached a peer will be fetched back; " +
			"any that had not are LOST. Check this depot's disk")
	}
	if found.Damaged || logDamaged {
		a.fallBehind(found.Floor)
		intact = false
	}
	if a.name != cfg.Name { // a new disk, or one carried over from another depot
		a.name, a.unnamed = cfg.Name, []clock.WriterID{cfg.Writer}
		intact = false
	} else if len(a.unnamed) > 0 {
		a.unnamed = append(a.unnamed[max(0, len(a.unnamed)-maxUnnamed):], cfg.Writer)
		intact = false
	}
	s.anchorStale = !intact && a.manifest != nil

	// A replayed segment may end in a write whose fsync failed. So the store
	// starts as if its log had just failed, and a checkpoint brings it back.
	s.failure, s.failedIn = fmt.Errorf("%w yet", ErrDisk), s.segment
	if err := s.Checkpoint(ctx); err != nil {
		s.failure = fmt.Errorf("%w: %w", ErrDisk, err)
		cfg.Log.Error("serving reads only, until the disk can be written", "error", err)
	}
	return s, nil
}

func (s *Store) openSnapshot() (err error) {
	if s.anchor.manifest == nil {
		return nil
	}
	s.snapshot, err = s.shelf.Open(s.anchor.id)
	if errors.Is(err, vfs.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		s.alarm(fmt.Sprintf("the snapshot of epoch %s will not open (%v); it will be fetched from peers. Check this depot's disk", s.anchor.id, err))
		return nil
	}
	return err
}

// recover applies the ledger, and then the log beyond the overlay's tables. It
// raises a known floor by what the log held, as local writes may build on that.
func (s *Store) recover(found overlay.Recovered) (logDamaged bool, err error) {
	s.receipts, err = receipt.Open(s.cfg.FS, s.cfg.Now)
	if errors.Is(err, vfs.ErrDamaged) {
		s.alarm(fmt.Sprintf("%v: a write from before this start may take effect twice if it is sent again", err))
	} else if err != nil {
		return false, err
	}
	if err := s.replayLedger(); err != nil {
		return false, err
	}
	segments, err := listSegments(s.cfg.FS)
	if err != nil {
		return false, err
	}
	s.segment = found.LogPos
	for _, segment := range segments {
		if segment <= found.LogPos {
			continue
		}
		s.segment = segment
		report, err := wal.Read(s.cfg.FS, segmentName(segment), func(text string) error {
			rec, err := decodeRecord(text)
			if err != nil {
				return err
			}
			for i := 0; found.Floor != nil && i < len(rec.spans); i++ {
				found.Floor.Raise(clock.Dot{Writer: rec.spans[i].Writer, Seq: rec.spans[i].To})
			}
			if rec.own {
				s.own = append(s.own, rec.spans...)
				s.receipts.Add(rec.receipts)
			}
			return s.replay(rec.spans)
		})
		if err != nil {
			return false, fmt.Errorf("replay %s: %w", segmentName(segment), err)
		}
		if report.Mended && !report.Damaged {
			s.alarm("part of the log was damaged on disk, and has been mended. Check this depot's disk")
		}
		logDamaged = logDamaged || report.Damaged
	}
	return logDamaged, nil
}

func (s *Store) replayLedger() error {
	held := s.overlay.View()
	defer held.Close()
	err := ledger.Replay(s.cfg.FS, held, s.replay)
	if errors.Is(err, vfs.ErrDamaged) {
		s.alarm(fmt.Sprintf("%v: if this node's writes in it are in no other file and on no peer, they are LOST", err))
		return nil
	}
	return err
}

// replay applies those spans that follow on from what is held. The others come
// after something that a crash tore or damage took, and peers will resend them.
func (s *Store) replay(spans []crdt.Span) error {
	err := s.overlay.Apply(spans)
	for i := 0; errors.Is(err, overlay.ErrGap) && i < len(spans); i++ {
		if err := s.overlay.Apply(spans[i : i+1]); err != nil && !errors.Is(err, overlay.ErrGap) {
			return err
		}
	}
	if errors.Is(err, overlay.ErrGap) {
		return nil
	}
	return err
}
