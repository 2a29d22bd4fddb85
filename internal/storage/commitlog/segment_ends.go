package commitlog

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
//   - Soon after each write, [Files.RecordEnd] saves how far the log has got. That
//     counts the writes that are gone.

// noteEnd brings the inventory's account of the open segment up to date.
func (f *Files) noteEnd(open *Segment) {
	f.EndUnrecorded.Store(false)
	i := f.placeOf(open)
	if i < 0 {
		return
	}
	if last := open.lastDurable.Load(); last != nil {
		f.segments[i].last = *last
		f.segments[i].durable = open.durable()
	}
}

// placeOf finds the open segment in the inventory, or is -1.
func (f *Files) placeOf(open *Segment) int {
	return slices.IndexFunc(f.segments, func(seg listedSegment) bool { return open != nil && seg.number == open.Number && !seg.closed })
}

// noteEndIn has the next superblock tell of the writes that a start has read, since it may be
// long before they can be flushed. One that only the main file has may not be durable. It reports whether the last did not.
func (c *segmentContents) noteEndIn(listed *listedSegment) (isNews bool) {
	told := listed.last
	inBoth := min(c.files[mainFile].lastOwn.Seq, c.files[mirrorFile].lastOwn.Seq) // one may also tell of a write that failed
	for _, span := range c.own {
		if last := span.Last(); !listed.closed && last.Writer == listed.last.Writer && last.Seq <= inBoth {
			listed.last.Seq = max(listed.last.Seq, last.Seq)
		}
	}
	return listed.last != told
}

// NoteEndsAhead does that for a save that comes before the log has been replayed, since there may be no room for another.
func (f *Files) NoteEndsAhead() {
	for i := range f.segments {
		if listed := &f.segments[i]; !listed.closed {
			if found, err := readSegment(f.disk, &f.Folder, *listed, func(Record) error { return nil }); err == nil { // the replay meets any error again
				found.noteEndIn(listed)
			}
		}
	}
}

// maxWitnessBytes is the longest that a [witnessRecord] can be.
var maxWitnessBytes = len(witnessRecord(1<<48, clock.Dot{Seq: 1 << 48}))

// mirrorLostItsEnd reports that more of the mirror is gone than a crash can explain. All
// that may be unsynced there is a witness, and a write that is already durable in the main file.
// Unmirrored is that write: the first that the main file has and the mirror lacks, if there is one.
func (c *segmentContents) mirrorLostItsEnd(unmirrored *Record) bool {
	mirror := &c.files[mirrorFile]
	if !mirror.Padded && c.durable[mirrorFile] > 0 { // or else a crash may have come while it was being made
		return true
	}
	if main := &c.files[mainFile]; !mirror.Torn || main.endLost(c.durable[mainFile]) || main.damagedAtEnd {
		return false // with the main file's end in doubt, any tear is taken seriously anyway
	}
	unsynced := [][]byte{make([]byte, maxWitnessBytes)}
	if unmirrored != nil {
		unsynced = append(unsynced, unmirrored.Encode())
	}
	return mirror.TornBytes > wal.LongestTear(mirror.End, unsynced)
}
