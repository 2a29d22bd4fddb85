package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

// A write that was never acknowledged may lie whole in the log, and so in a copy of the data folder. If this disk
// forgot it, and the copy handed it to the swarm, then a repeat under its idempotency key would count as well.
// So a disk never forgets such a write if a copy may use it:
//
//   - While the node runs, it logs a refused write again if that has reached the disk after all. A restart would keep it too.
//   - What has not reached the disk can get only into a copy that is made through the file system. Such a copy
//     knows itself for one, and leaves the write out.
//
// Nobody can repeat a write that has no key. If it is refused, only its number is never used again.

// refusedGroup is a record with receipts that the log has failed to make durable.
type refusedGroup struct {
	*commitlog.Record
	segment uint64    // the first that it was sent to
	sought  clock.Dot // the end of a record there. If that is on the disk, all of this one is logged again
}

// noteRefused is for a record that may be whole in the log. The caller is as for [Store.showOwn].
func (s *Store) noteRefused(rec *commitlog.Record) {
	s.numberSpent.Store(true)
	if len(rec.Receipts) > 0 && s.refused.Load() == nil {
		s.refused.Store(&refusedGroup{rec, s.log.Number, rec.Last()})
	}
}

// noteRefusedBehind is for one that builds on another, which the main file has and the mirror has refused. They go on as one.
func (s *Store) noteRefusedBehind(ahead, rec *commitlog.Record) {
	if len(rec.Receipts) > 0 {
		both := &commitlog.Record{Own: true, Spans: slices.Concat(ahead.Spans, rec.Spans), Receipts: slices.Concat(ahead.Receipts, rec.Receipts)}
		both.History = slices.Concat(ahead.History, rec.History)
		s.refused.Store(&refusedGroup{both, s.log.Number, ahead.Last()})
	}
}

// keepRepeatsInDoubt is for writes that have been staged. A repeat of one that may yet be logged again must not be
// told that its condition has failed, or given any other answer that says that it did not happen.
func (s *Store) keepRepeatsInDoubt(writes []*write) {
	group := s.refused.Load()
	if group == nil {
		return
	}
	for _, w := range writes {
		_, isRefusal := errors.AsType[*api.Error](w.err)
		if isRefusal && slices.ContainsFunc(group.Receipts, func(r receipt.Receipt) bool { return r.Key == w.key }) {
			w.err = cmp.Or(s.failed(), ErrDisk)
		}
	}
}

// awaitsSegment reports that a refused write has nowhere to go until the present segment has been replaced.
// The caller holds checkpointMu.
func (s *Store) awaitsSegment() bool {
	return s.refused.Load() != nil && s.log.Err() != nil
}

// logRefusedAgain must succeed before a flush drops its segments. All that the writes build on
// is durable by then. The caller holds checkpointMu.
func (s *Store) logRefusedAgain() error {
	group := s.refused.Load()
	if group == nil {
		return nil
	}
	if s.awaitsSegment() {
		return cmp.Or(s.failed(), ErrDisk)
	}
	onDisk := s.files.MayBeOnDisk(group.segment, group.sought)
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	switch first := group.Spans[0]; {
	case !onDisk:
	case s.Seq(first.Writer) < first.From: // damage has left a hole before them, so a repeat is told that they are lost
		s.receipts.Add(group.Receipts)
	default:
		if s.cfg.Staged != nil {
			s.cfg.Staged(group.Spans)
		}
		if err := s.appendOwn(group.Record, nil, func() {}); err != nil {
			return err
		}
		if first.Writer == s.cfg.Writer {
			s.seq = group.Last().Seq
		}
		s.showOwn(group.Record)
	}
	s.refused.Store(nil)
	return nil
}
