package store

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// recover brings the overlay from its tables to all that the disk holds.
func (s *Store) recover(tables overlay.Recovered) error {
	floor := s.files.Flushed.Clone()
	tables.Damaged = tables.Damaged || !s.Includes(floor)
	floor.Merge(tables.Floor)

	recordDamage := sync.OnceValue(func() error {
		if !tables.Damaged {
			return nil
		}
		s.files.NoteEndsAhead()
		return s.amendSuperblock(func(b *commitlog.Superblock) { b.FallBehind(floor.Clone()) })
	})
	found, err := s.files.Recover(s.target(recordDamage), s.shown.Cut(), tables, floor)
	if err != nil {
		return err
	}
	s.files.Folder = cmp.Or(s.files.Folder, uint64(s.cfg.Writer))
	s.overlay.SetFolder(s.files.Folder)

	if tables.Damaged {
		s.Raise(api.Alarm{Code: api.AlarmDamageFound, Text: "part of the overlay was damaged on disk; it will be fetched from peers. Check this depot's disk"})
		s.files.Flushed = nil
	} else if s.files.LacksTableList(tables) {
		s.damageAlarm("the overlay's list of tables", vfs.ErrDamaged)
	}
	switch {
	case found.LogDamaged:
		s.shown.FallBehind(nil) // nobody knows which of the peers' changes it held
	case tables.Damaged:
		s.shown.FallBehind(floor)
	}
	s.own = found.Unsaved
	s.records.Resume(s.Seq)
	s.showLosses(found.Losses)
	s.ownChanges = andAllOf(found.Made.Beyond(s.shown.Cut()), s.cfg.Writer)
	s.noteEarlierReliance()
	s.files.CountGivenUp()
	return nil
}

// target is the store as a recovery sees it. RecordDamage saves any damage of which a flush would wipe the signs.
func (s *Store) target(recordDamage func() error) commitlog.Target {
	makeRoom := func() {
		if s.overlay.Full() && recordDamage() == nil {
			s.spill()
		}
	}
	return commitlog.Target{Clock: s.Clock, Show: s.show, MakeRoom: makeRoom, AddReceipts: s.receipts.Add, Records: s.records, LoseReceipts: s.loseReceipts}
}

// spill moves the overlay's memtables to tables, while nothing is being applied. On a disk that
// takes no tables they stay in memory, for the next checkpoint.
func (s *Store) spill() {
	if err := s.overlay.Spill(context.Background()); err != nil {
		s.cfg.Log.Warn("could not flush the overlay during a repair", "error", err)
	}
}

// showLosses puts losses in force, and withholds the documents of their stranded changes.
func (s *Store) showLosses(losses []commitlog.Loss) {
	var keys view.Withheld
	var entry crdt.Entry
	for _, l := range losses {
		for _, span := range l.Stranded {
			for r := wire.NewReader(span.Rows); r.Len() > 0 && r.Err() == nil; {
				if key := crdt.ReadRow(r, &entry); !strings.HasPrefix(key, crdt.SystemPrefix) {
					keys = append(keys, key)
				}
			}
		}
	}
	slices.Sort(keys)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shown.Losses = losses
	s.withheld = slices.Compact(keys)
}

// checkWithheld refuses a write that would be judged without the client's earlier ones.
func (w *write) checkWithheld(withheld view.Withheld) error {
	for i := range w.steps {
		if err := withheld.Check(w.steps[i].key); err != nil {
			return err
		}
	}
	return nil
}
