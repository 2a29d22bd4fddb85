package store

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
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
	*record
	segment uint64 // the first that it was sent to
}

// noteRefused is for a record that may be whole in the log. The caller holds commitMu.
func (s *Store) noteRefused(rec *record) {
	s.numberSpent.Store(true)
	if len(rec.receipts) > 0 && s.refused.Load() == nil {
		s.refused.Store(&refusedGroup{rec, s.log.number})
	}
}

// awaitsSegment reports that a refused write has nowhere to go until the present segment has been replaced.
// The caller holds checkpointMu.
func (s *Store) awaitsSegment() bool {
	return s.refused.Load() != nil && cmp.Or(s.log.main.Err(), s.log.mirror.Err()) != nil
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
	onDisk := s.mayBeOnDisk(group)
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	switch first := group.spans[0]; {
	case !onDisk:
	case s.Seq(first.Writer) < first.From: // damage has left a hole before them, so a repeat is told that they are lost
		s.receipts.Add(group.receipts)
	default:
		if s.cfg.Staged != nil {
			s.cfg.Staged(group.spans)
		}
		if err := s.appendOwn(group.record); err != nil {
			return err
		}
		if first.Writer == s.cfg.Writer {
			s.seq = group.last().Seq
		}
		s.showOwn(group.record)
	}
	s.refused.Store(nil)
	return nil
}

// mayBeOnDisk looks past the cache, and so sees what a snapshot of the whole volume would have.
func (s *Store) mayBeOnDisk(group *refusedGroup) (found bool) {
	name := segmentNames(group.segment)[mainFile]
	read, err := readRecords(readOnly{s.cfg.FS}, &s.files.folder, name, func(rec record) error {
		found = found || rec.own && rec.last() == group.last()
		return nil
	})
	return found || err != nil || read.damage(1) != nil
}

// leaveToTheOriginal drops a record that only the main file has, if this is a copy and nothing shows that the first disk has it.
// The mirror is written after the main file is synced, so if it is untouched then the writes were never acknowledged.
func (c *segmentContents) leaveToTheOriginal(rec *record) {
	main, mirror := &c.files[mainFile], &c.files[mirrorFile]
	if !main.copied || main.lastWriteSynced || len(rec.receipts) == 0 || mirror.Torn || c.damage() != nil {
		return
	}
	last := rec.last()
	isIn := func(d clock.Dot) bool { return d.Writer == last.Writer && d.Seq > rec.spans[0].From }
	c.own = slices.DeleteFunc(c.own, func(span crdt.Span) bool { return isIn(lastDot(span)) })
	c.receipts = slices.DeleteFunc(c.receipts, func(r receipt.Receipt) bool { return isIn(r.Change) })
}
