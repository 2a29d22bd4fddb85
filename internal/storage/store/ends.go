package store

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
)

// The two files of a segment are written together, so one fault may take the ends of both,
// and with them the witnesses that each has of the other. Three things tell that from a crash:
//
//   - A crash can tear only so much of the mirror. A longer stretch of bad bytes is damage.
//   - No crash can leave the mirror without padding, so one that has none has been cut short.
//   - The superblock is saved soon after each write, with how far the log had got. That
//     counts the writes that are gone.

// EndUnrecorded reports that this node has made writes of which only the log tells.
func (s *Store) EndUnrecorded() bool { return s.endUnrecorded.Load() }

// RecordEnd saves in the superblock how far the log has got. Its owner calls it every few seconds.
func (s *Store) RecordEnd() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	return s.saveSuperblock(s.superblock())
}

// noteEnd brings the inventory's account of the open segment up to date. The caller holds checkpointMu.
func (s *Store) noteEnd() {
	s.endUnrecorded.Store(false)
	if s.log == nil {
		return
	}
	i := slices.IndexFunc(s.files.segments, func(seg listedSegment) bool { return seg.number == s.log.number && !seg.closed })
	if last := s.log.lastDurable.Load(); i >= 0 && last != nil {
		s.files.segments[i].last = *last
		s.files.segments[i].durable = s.log.durable()
	}
}

// noteEndIn has the next superblock tell of the writes that a start has read, since it may be
// long before they can be flushed. One that only the main file has may not be durable.
func (c *segmentContents) noteEndIn(listed *listedSegment) {
	last := c.files[mirrorFile].lastOwn
	if !listed.closed && last == c.files[mainFile].lastOwn && last.Writer == listed.last.Writer && !c.lacks(last) {
		listed.last.Seq = max(listed.last.Seq, last.Seq)
	}
}

// maxWitnessBytes is the longest that a [witnessRecord] can be.
var maxWitnessBytes = len(witnessRecord(1<<48, clock.Dot{Seq: 1 << 48}))

// mirrorLostItsEnd reports that more of the mirror is gone than a crash can explain. All
// that may be unsynced there is a witness, and a write that is already durable in the main file.
// Unmirrored is that write, if the main file has one that the mirror lacks.
func (c *segmentContents) mirrorLostItsEnd(unmirrored *record) bool {
	mirror := &c.files[mirrorFile]
	if !mirror.Padded && c.durable[mirrorFile] > 0 { // or else a crash may have come while it was being made
		return true
	}
	if main := &c.files[mainFile]; !mirror.Torn || main.endLost(c.durable[mainFile]) || main.damagedAtEnd {
		return false // with the main file's end in doubt, any tear is taken seriously anyway
	}
	unsynced := [][]byte{make([]byte, maxWitnessBytes)}
	if unmirrored != nil {
		unsynced = append(unsynced, unmirrored.encode())
	}
	return mirror.TornBytes > wal.LongestTear(mirror.End, unsynced)
}
