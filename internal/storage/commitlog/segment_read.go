package commitlog

import (
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
)

// segmentsToReplay returns the listed segments, and any later ones. An earlier one
// is not replayed: it may hold a refused write, which later ones did not see.
func (inv *inventory) segmentsToReplay(disk vfs.FS) ([]listedSegment, error) {
	mains, mainErr := listNumbers(disk, logDir, "")
	mirrors, mirrorErr := listNumbers(disk, OwnDir, mirrorSuffix)
	segments := slices.Clone(inv.segments)
	for _, number := range slices.Sorted(slices.Values(append(mains, mirrors...))) {
		if len(segments) == 0 || number > segments[len(segments)-1].number {
			segments = append(segments, listedSegment{number: number})
		}
	}
	return segments, errors.Join(mainErr, mirrorErr)
}

// segmentContents is what a segment's two files hold between them.
type segmentContents struct {
	listed   listedSegment
	files    [2]reading
	durable  lengths     // the least that each file is known to have held
	own      []crdt.Span // in order
	receipts []receipt.Receipt
	history  []record.Batch
}

// readSegment passes on each record of the main file, but for the last of this node's writes,
// and gathers those writes from both files.
func readSegment(disk vfs.FS, folder *uint64, listed listedSegment, each func(Record) error) (segmentContents, error) {
	c := segmentContents{listed: listed, durable: listed.durable}
	var ownRecords [2]int
	var earlier, lastInMain *Record
	for i, name := range segmentNames(listed.number) {
		var err error
		c.files[i], err = readRecords(&orKept{FS: disk}, folder, name, func(rec Record) error {
			if !rec.Own {
				return each(rec)
			}
			ownRecords[i]++
			c.own = append(c.own, rec.Spans...)
			c.receipts = append(c.receipts, rec.Receipts...)
			c.history = append(c.history, rec.History...)
			if i == mirrorFile {
				return nil
			}
			if earlier, lastInMain = lastInMain, &rec; earlier == nil { // the last may have to be left out
				return nil
			}
			return each(*earlier)
		})
		if err != nil {
			return c, err
		}
	}
	c.own = InOrder(c.own)
	slices.SortFunc(c.history, func(a, b record.Batch) int { return a.End().Compare(b.End()) })
	c.history = slices.CompactFunc(c.history, func(a, b record.Batch) bool { return a.End() == b.End() })

	// A crash may come after a record has reached the main file and before it has reached the mirror. So it may
	// for two, if a witness lies between them. Any other difference means that the file with fewer has lost some.
	ahead, mayBeAhead := ownRecords[mainFile]-ownRecords[mirrorFile], 1
	if c.files[mainFile].lastWritesApart {
		mayBeAhead = 2
	}
	lacksRecords := [2]bool{ahead < 0, ahead > mayBeAhead}
	for i := range c.files {
		file, other := &c.files[i], &c.files[1-i]
		beingDeleted := file.missing && listed.durable[i] == 0
		if other.misplaced || beingDeleted {
			continue
		}
		c.durable[i] = max(c.durable[i], other.witnessed)
		if lacksRecords[i] && !file.Damaged {
			c.durable[i] = max(c.durable[i], file.End+1)
		}
	}
	if c.files[mainFile].lastOwn == c.files[mirrorFile].lastOwn {
		lastInMain = nil // the mirror has it too
	}
	unmirrored := lastInMain
	if ahead == 2 {
		unmirrored = earlier
	}
	if c.mirrorLostItsEnd(unmirrored) {
		c.durable[mirrorFile] = max(c.durable[mirrorFile], c.files[mirrorFile].End+1)
	}
	if lastInMain != nil && ahead > 0 {
		c.leaveToTheOriginal(lastInMain)
	}
	return c, nil
}

func (c *segmentContents) damage() error {
	return errors.Join(c.files[mainFile].damage(c.durable[mainFile]), c.files[mirrorFile].damage(c.durable[mirrorFile]))
}

// mayLackLastWrites reports that neither file can show where this node's writes ended.
// A short torn tail is what any crash leaves, so two of those alone are no cause for doubt.
func (c *segmentContents) mayLackLastWrites() bool {
	var lost, doubtful [2]bool
	for i, f := range c.files {
		lost[i] = f.endLost(c.durable[i]) || f.damagedAtEnd || f.Refused && f.Torn
		doubtful[i] = lost[i] || f.TornRecord || !f.Padded
	}
	return lost[mainFile] && doubtful[mirrorFile] || lost[mirrorFile] && doubtful[mainFile]
}

// lacks reports that neither file has the write that ends with a change.
func (c *segmentContents) lacks(last clock.Dot) bool {
	return last.Seq > 0 && !slices.ContainsFunc(c.own, func(span crdt.Span) bool { return span.Last() == last })
}

// writer is the one that was writing when the segment ended.
func (c *segmentContents) writer() clock.WriterID {
	if c.listed.last.Writer == 0 && len(c.own) > 0 {
		return c.own[len(c.own)-1].Writer
	}
	return c.listed.last.Writer
}

// leaveToTheOriginal drops a record that only the main file has, if this is a copy and nothing shows that the first disk has it.
// The mirror is written after the main file is synced, so if it is untouched then the writes were never acknowledged.
func (c *segmentContents) leaveToTheOriginal(rec *Record) {
	main, mirror := &c.files[mainFile], &c.files[mirrorFile]
	if !main.copied || main.lastWriteSynced || len(rec.Receipts) == 0 || mirror.Torn || c.damage() != nil {
		return
	}
	last := rec.Last()
	isIn := func(d clock.Dot) bool { return d.Writer == last.Writer && d.Seq > rec.Spans[0].From }
	c.own = slices.DeleteFunc(c.own, func(span crdt.Span) bool { return isIn(span.Last()) })
	c.receipts = slices.DeleteFunc(c.receipts, func(r receipt.Receipt) bool { return isIn(r.Change) })
	c.history = slices.DeleteFunc(c.history, func(b record.Batch) bool { return isIn(b.End()) })
}

// MayBeOnDisk looks in a segment for the record that ends with a change of this node's.
// It looks past the cache, and so sees what a snapshot of the whole volume would have.
func (f *Files) MayBeOnDisk(segment uint64, last clock.Dot) (found bool) {
	name := segmentNames(segment)[mainFile]
	read, err := readRecords(vfs.ReadOnly(f.disk), &f.Folder, name, func(rec Record) error {
		found = found || rec.Own && rec.Last() == last
		return nil
	})
	return found || err != nil || read.damage(1) != nil
}
