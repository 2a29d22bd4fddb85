package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

// recovery gathers what is learnt while changes are put back into the overlay, at a
// start or in a repair.
type recovery struct {
	// made has, for each of this node's writers, the last change that any file tells of.
	made clock.Vector
	// unsure has the writers that may have made further changes, of which nothing is left.
	unsure map[clock.WriterID]bool
	// waiting has this node's spans that came after a gap when they were first tried.
	waiting []crdt.Span
	// overlayDamaged means that the start has found tables to be missing.
	overlayDamaged bool
	// beforeSpill records any damage of which a flush would wipe the signs.
	beforeSpill func() error
}

func newRecovery() *recovery {
	return &recovery{made: clock.Vector{}, unsure: map[clock.WriterID]bool{}, beforeSpill: func() error { return nil }}
}

// recover brings the overlay from its tables to all that the disk holds.
func (s *Store) recover(tables overlay.Recovered) error {
	floor := s.files.flushed.Clone()
	overlayDamaged := tables.Damaged || !s.Clock().Includes(floor)
	floor.Merge(tables.Floor)
	s.lastSegment = tables.LogPos

	r := newRecovery()
	if r.overlayDamaged = overlayDamaged; overlayDamaged {
		r.beforeSpill = sync.OnceValue(func() error {
			return s.amendSuperblock(func(b *superblock) { b.fallBehind(floor.Clone()) })
		})
	}
	if err := s.replayOwnLog(r); err != nil {
		return err
	}
	if err := s.adoptUnlistedOwnFiles(r); err != nil {
		return err
	}
	if err := s.replayKept(r); err != nil {
		return err
	}
	logDamaged, err := s.replayLog(r, floor)
	if err != nil {
		return err
	}
	s.files.folder = cmp.Or(s.files.folder, uint64(s.cfg.Writer))
	s.overlay.SetFolder(s.files.folder)

	if overlayDamaged {
		s.Raise(api.Alarm{Code: api.AlarmDamageFound, Text: "part of the overlay was damaged on disk; it will be fetched from peers. Check this depot's disk"})
		s.files.flushed = nil
	} else if s.files.lacksTableList(tables) {
		s.damageAlarm("the overlay's list of tables", vfs.ErrDamaged)
	}
	switch {
	case logDamaged:
		s.shown.fallBehind(nil) // nobody knows which of the peers' changes it held
	case overlayDamaged:
		s.shown.fallBehind(floor)
	}
	s.shown.losses, err = s.finishRecovery(r)
	s.onlyInOverlay = s.unlogged(r.made)
	s.showLosses(s.shown.losses)
	s.ownChanges = andAllOf(r.made.Beyond(s.shown.cut()), s.cfg.Writer)
	s.noteEarlierReliance()
	return err
}

// unlogged returns the last of the changes that were made here and are held, for each
// writer that has any beyond what the log and the own-writes log tell of.
func (s *Store) unlogged(made clock.Vector) clock.Vector {
	logged := s.shown.cut().Clone()
	for _, f := range s.files.own {
		logged.Merge(f.last)
	}
	for _, span := range s.own {
		logged.Raise(lastDot(span))
	}
	held := clock.Vector{}
	for w, last := range made {
		held[w] = min(last, s.Seq(w))
	}
	return held.Beyond(logged)
}

// replayOwnLog applies the listed files that hold changes which the overlay lacks.
func (s *Store) replayOwnLog(r *recovery) error {
	held := s.Clock()
	for i := range s.files.own {
		f := &s.files.own[i]
		r.made.Merge(f.last)
		s.lastOwnFile = max(s.lastOwnFile, f.number)
		if held.Includes(f.last) {
			if err := checkLengths(s.cfg.FS, ownFileNames(f.number), f.size); errors.Is(err, vfs.ErrDamaged) {
				s.suspectOwnFile(f, err)
			}
			continue
		}
		spans, found, err := f.read(s.cfg.FS, &s.files.folder)
		if err != nil {
			return err
		}
		if err := errors.Join(s.reportOwnFile(f, found), s.replayOwn(r, s.stillWanted(spans, held))); err != nil {
			return err
		}
		// Each file was once a memtable. Together they may fit neither in memory, nor in one run.
		if s.overlay.Full() && r.beforeSpill() == nil {
			s.spill()
		}
	}
	return nil
}

// adoptUnlistedOwnFiles takes in the files that the inventory does not know. Usually a
// crash left them, and they only repeat others. But if the superblock is an old one, or
// another depot's, they may be all that there is.
func (s *Store) adoptUnlistedOwnFiles(r *recovery) error {
	numbers, err := listNumbers(s.cfg.FS, ownDir, ownSuffixes[:]...)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		s.lastOwnFile = max(s.lastOwnFile, number)
		if slices.ContainsFunc(s.files.own, func(f ownFile) bool { return f.number == number }) {
			continue
		}
		spans, found, err := (&ownFile{number: number}).read(s.cfg.FS, &s.files.folder)
		if err != nil {
			return err
		}
		s.own = append(s.own, spans...)
		s.noteUnread(found)
		if err := errors.Join(s.setStraysAside(found), s.replayOwn(r, spans)); err != nil {
			return err
		}
	}
	return nil
}

// replayLog applies the log's segments, and raises floor by all that they held.
// Damaged says that some of the peers' changes may be gone from them.
func (s *Store) replayLog(r *recovery, floor clock.Vector) (damaged bool, err error) {
	segments, err := s.files.segmentsToReplay(s.cfg.FS)
	if err != nil {
		return false, err
	}
	raise := func(spans []crdt.Span) {
		for _, span := range spans {
			floor.Raise(lastDot(span))
		}
	}
	for i := range segments {
		listed := &segments[i]
		s.lastSegment = max(s.lastSegment, listed.number)
		peersWait := false
		found, err := readSegment(s.cfg.FS, &s.files.folder, *listed, func(rec record) error {
			raise(rec.spans)
			skipped, err := s.replay(rec.spans)
			peersWait = peersWait || len(skipped) > 0 && !rec.own
			return err
		})
		if err != nil {
			return false, err
		}
		raise(found.own)
		s.noteUnread(found.files)
		if peersWait && (r.overlayDamaged || found.damage() != nil) { // they are sound, and may be last copies
			s.toKeep = append(s.toKeep, found.files[mainFile].name)
		}
		s.own = append(s.own, found.own...)
		s.receipts.Add(found.receipts)
		waiting := len(r.waiting)
		if err := errors.Join(s.setStraysAside(found.files), s.replayOwn(r, found.own)); err != nil {
			return false, err
		}

		mainIncomplete := found.files[mainFile].incomplete(found.durable[mainFile])
		mirrorIncomplete := found.files[mirrorFile].incomplete(found.durable[mirrorFile])
		found.noteEndIn(listed)
		r.made.Raise(listed.last)
		if mirrorIncomplete { // or else a write that it lacks was never acknowledged
			r.made.Raise(found.files[mainFile].lastOwn)
			r.made.Raise(found.files[mirrorFile].lastOwn)
		}
		unsure := found.mayLackLastWrites() && !listed.closed
		if unsure {
			r.unsure[found.writer()] = true
		}
		if damage := found.damage(); damage != nil {
			s.damageAlarm("the log", damage)
		}
		damaged = damaged || mainIncomplete
		leavesHole := len(r.waiting) > waiting
		if unsure || mainIncomplete && (mirrorIncomplete || leavesHole || found.lacks(found.files[mainFile].lastOwn)) {
			s.loseReceipts(errors.New("the log is damaged, and neither of its files is sure to have every write"))
		}
	}
	s.files.segments = segments
	return damaged, nil
}

// segmentsToReplay returns the listed segments, and any later ones. An earlier one
// is not replayed: it may hold a refused write, which later ones did not see.
func (inv *inventory) segmentsToReplay(disk vfs.FS) ([]listedSegment, error) {
	mains, mainErr := listNumbers(disk, logDir, "")
	mirrors, mirrorErr := listNumbers(disk, ownDir, mirrorSuffix)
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
}

// readSegment passes on each record of the main file, but for the last of this node's writes,
// and gathers those writes from both files.
func readSegment(disk vfs.FS, folder *uint64, listed listedSegment, each func(record) error) (segmentContents, error) {
	c := segmentContents{listed: listed, durable: listed.durable}
	var ownRecords [2]int
	var lastInMain *record
	for i, name := range segmentNames(listed.number) {
		var err error
		c.files[i], err = readRecords(disk, folder, name, func(rec record) error {
			if !rec.own {
				return each(rec)
			}
			ownRecords[i]++
			c.own = append(c.own, rec.spans...)
			c.receipts = append(c.receipts, rec.receipts...)
			if i == mirrorFile {
				return nil
			}
			earlier := lastInMain
			if lastInMain = &rec; earlier == nil { // the last may have to be left out
				return nil
			}
			return each(*earlier)
		})
		if err != nil {
			return c, err
		}
	}
	c.own = inOrder(c.own)

	// A crash may come after a record has reached the main file and before it has reached
	// the mirror. Any other difference means that the file with fewer has lost some.
	lacksRecords := [2]bool{ownRecords[mainFile] < ownRecords[mirrorFile], ownRecords[mirrorFile] < ownRecords[mainFile]-1}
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
	if c.mirrorLostItsEnd(lastInMain) {
		c.durable[mirrorFile] = max(c.durable[mirrorFile], c.files[mirrorFile].End+1)
	}
	if lastInMain != nil && ownRecords[mirrorFile] < ownRecords[mainFile] {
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
	return last.Seq > 0 && !slices.ContainsFunc(c.own, func(span crdt.Span) bool { return lastDot(span) == last })
}

// writer is the one that was writing when the segment ended.
func (c *segmentContents) writer() clock.WriterID {
	if c.listed.last.Writer == 0 && len(c.own) > 0 {
		return c.own[len(c.own)-1].Writer
	}
	return c.listed.last.Writer
}

// replayOwn applies this node's own spans, and keeps those that would leave a gap.
func (s *Store) replayOwn(r *recovery, spans []crdt.Span) error {
	for _, span := range spans {
		r.made.Raise(lastDot(span))
	}
	skipped, err := s.replay(spans)
	r.waiting = append(r.waiting, skipped...)
	return err
}

// replay applies those spans that follow on from what is held, and returns the rest.
// They come after something that a crash tore or damage took.
func (s *Store) replay(spans []crdt.Span) (skipped []crdt.Span, err error) {
	if err := s.show(spans); !errors.Is(err, overlay.ErrGap) {
		return nil, err
	}
	for i := range spans {
		err := s.show(spans[i : i+1])
		if errors.Is(err, overlay.ErrGap) {
			skipped = append(skipped, spans[i])
		} else if err != nil {
			return nil, fmt.Errorf("replay: %w", err)
		}
	}
	return skipped, nil
}
