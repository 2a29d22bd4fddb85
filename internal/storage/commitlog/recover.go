package commitlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
)

// recovery gathers what is learnt while changes are put back into the overlay, at a
// start or in a repair.
type recovery struct {
	files *Files
	into  Target
	// made has, for each of this node's writers, the last change that any file tells of.
	made clock.Vector
	// unsure has the writers that may have made further changes, of which nothing is left.
	unsure map[clock.WriterID]bool
	// waiting has this node's spans that came after a gap when they were first tried.
	waiting []crdt.Span
	// overlayDamaged means that the start has found tables to be missing.
	overlayDamaged bool
	// unsaved is [Recovered.Unsaved].
	unsaved []crdt.Span
}

func (f *Files) newRecovery(into Target) *recovery {
	return &recovery{files: f, into: into, made: clock.Vector{}, unsure: map[clock.WriterID]bool{}}
}

// Target is where a recovery puts what it finds.
type Target struct {
	// Clock has all the changes that are held so far.
	Clock func() clock.Vector
	// Show adds spans to them, or fails with [overlay.ErrGap].
	Show func([]crdt.Span) error
	// MakeRoom moves them out of memory, if that is full.
	MakeRoom    func()
	AddReceipts func([]receipt.Receipt)
	Records     *record.Spool
	// LoseReceipts tells of damage that may have taken every copy of some.
	LoseReceipts func(damage error)
}

// Recovered is what a start has learnt from the files.
type Recovered struct {
	// Made has, for each of this node's writers, the last change that any file tells of.
	Made clock.Vector
	// Unsaved has this node's changes that the next checkpoint must add to the own-writes log.
	Unsaved []crdt.Span
	// Losses has those of the superblock, and any new ones.
	Losses Losses
	// LogDamaged means that some of the peers' changes may be gone from the log.
	LogDamaged bool
}

// Recover replays every file into a store that has just its epoch's cut and its tables. It raises floor by all that the log held.
func (f *Files) Recover(into Target, cut clock.Vector, tables overlay.Recovered, floor clock.Vector) (Recovered, error) {
	f.LastSegment = tables.LogPos
	r := f.newRecovery(into)
	r.overlayDamaged = tables.Damaged
	for _, step := range []func() error{r.replayOwnLog, r.adoptUnlistedOwnFiles, r.replayKept} {
		if err := step(); err != nil {
			return Recovered{}, err
		}
	}
	logDamaged, err := r.replayLog(floor)
	if err != nil {
		return Recovered{}, err
	}
	losses, err := r.findLosses()
	f.onlyInOverlay = r.unlogged(cut)
	return Recovered{Made: r.made, Unsaved: r.unsaved, Losses: losses, LogDamaged: logDamaged}, err
}

// RecoverOwn puts this node's changes back into an overlay that has been cut back. Unsaved has those
// that are not yet in the own-writes log, and last is the present writer's last.
func (f *Files) RecoverOwn(into Target, unsaved []crdt.Span, last clock.Dot) (Losses, error) {
	r := f.newRecovery(into)
	r.made.Raise(last)
	if err := errors.Join(r.replayOwnLog(), r.replayOwn(unsaved)); err != nil {
		return nil, err
	}
	return r.findLosses()
}

// unlogged returns the last of the changes that were made here and are held, for each
// writer that has any beyond what the log and the own-writes log tell of.
func (r *recovery) unlogged(cut clock.Vector) clock.Vector {
	logged := cut.Clone()
	for _, file := range r.files.own {
		logged.Merge(file.last)
	}
	for _, span := range r.unsaved {
		logged.Raise(span.Last())
	}
	all := r.into.Clock()
	held := clock.Vector{}
	for w, last := range r.made {
		held[w] = min(last, all[w])
	}
	return held.Beyond(logged)
}

// replayOwnLog applies the listed files that hold changes which the overlay lacks.
func (r *recovery) replayOwnLog() error {
	held := r.into.Clock()
	for i := range r.files.own {
		file := &r.files.own[i]
		r.made.Merge(file.last)
		r.files.lastOwnFile = max(r.files.lastOwnFile, file.number)
		if held.Includes(file.last) {
			if err := checkLengths(r.files.disk, ownFileNames(file.number), file.size); errors.Is(err, vfs.ErrDamaged) {
				r.files.suspectOwnFile(file, err)
			}
			continue
		}
		spans, found, err := file.read(r.files.disk, &r.files.Folder)
		if err != nil {
			return err
		}
		if err := errors.Join(r.files.reportOwnFile(file, found), r.replayOwn(r.files.owner.Losses().stillWanted(spans, held))); err != nil {
			return err
		}
		// Each file was once a memtable. Together they may fit neither in memory, nor in one run.
		r.into.MakeRoom()
	}
	return nil
}

// adoptUnlistedOwnFiles takes in the files that the inventory does not know. Usually a
// crash left them, and they only repeat others. But if the superblock is an old one, or
// another depot's, they may be all that there is.
func (r *recovery) adoptUnlistedOwnFiles() error {
	numbers, err := listNumbers(r.files.disk, OwnDir, ownSuffixes[:]...)
	if err != nil {
		return err
	}
	for _, number := range numbers {
		r.files.lastOwnFile = max(r.files.lastOwnFile, number)
		if slices.ContainsFunc(r.files.own, func(file ownFile) bool { return file.number == number }) {
			continue
		}
		spans, found, err := (&ownFile{number: number}).read(r.files.disk, &r.files.Folder)
		if err != nil {
			return err
		}
		r.unsaved = append(r.unsaved, spans...)
		r.files.noteUnread(found)
		if err := errors.Join(r.files.setStraysAside(found), r.replayOwn(spans)); err != nil {
			return err
		}
	}
	return nil
}

// replayLog applies the log's segments, and raises floor by all that they held.
// Damaged says that some of the peers' changes may be gone from them.
func (r *recovery) replayLog(floor clock.Vector) (damaged bool, err error) {
	segments, err := r.files.segmentsToReplay(r.files.disk)
	if err != nil {
		return false, err
	}
	raise := func(spans []crdt.Span) {
		for _, span := range spans {
			floor.Raise(span.Last())
		}
	}
	for i := range segments {
		listed := &segments[i]
		r.files.LastSegment = max(r.files.LastSegment, listed.number)
		peersWait := false
		found, err := readSegment(r.files.disk, &r.files.Folder, *listed, func(rec Record) error {
			raise(rec.Spans)
			skipped, err := r.replay(rec.Spans)
			peersWait = peersWait || len(skipped) > 0 && !rec.Own
			return err
		})
		if err != nil {
			return false, err
		}
		raise(found.own)
		r.files.noteUnread(found.files)
		if peersWait && (r.overlayDamaged || found.damage() != nil) { // they are sound, and may be last copies
			r.files.toKeep = append(r.files.toKeep, found.files[mainFile].Name)
		}
		r.unsaved = append(r.unsaved, found.own...)
		r.into.AddReceipts(found.receipts)
		r.into.Records.Replay(found.history)
		waiting := len(r.waiting)
		if err := errors.Join(r.files.setStraysAside(found.files), r.replayOwn(found.own)); err != nil {
			return false, err
		}

		mainIncomplete := found.files[mainFile].incomplete(found.durable[mainFile])
		mirrorIncomplete := found.files[mirrorFile].incomplete(found.durable[mirrorFile])
		if found.noteEndIn(listed) {
			r.files.EndUnrecorded.Store(true)
		}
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
			r.files.owner.Alarm("the log", damage)
		}
		damaged = damaged || mainIncomplete
		leavesHole := len(r.waiting) > waiting
		if unsure || mainIncomplete && (mirrorIncomplete || leavesHole || found.lacks(found.files[mainFile].lastOwn)) {
			r.into.Records.Follow(nil)
			r.into.LoseReceipts(errors.New("the log is damaged, and neither of its files is sure to have every write"))
		}
	}
	r.files.segments = segments
	return damaged, nil
}

// replayOwn applies this node's own spans, and keeps those that would leave a gap.
func (r *recovery) replayOwn(spans []crdt.Span) error {
	for _, span := range spans {
		r.made.Raise(span.Last())
	}
	skipped, err := r.replay(spans)
	r.waiting = append(r.waiting, skipped...)
	return err
}

// replay applies those spans that follow on from what is held, and returns the rest.
// They come after something that a crash tore or damage took.
func (r *recovery) replay(spans []crdt.Span) (skipped []crdt.Span, err error) {
	if err := r.into.Show(spans); !errors.Is(err, overlay.ErrGap) {
		return nil, err
	}
	for i := range spans {
		err := r.into.Show(spans[i : i+1])
		if errors.Is(err, overlay.ErrGap) {
			skipped = append(skipped, spans[i])
		} else if err != nil {
			return nil, fmt.Errorf("replay: %w", err)
		}
	}
	return skipped, nil
}

// replayKept is the part of a start that tries the renamed files again.
func (r *recovery) replayKept() error {
	got, err := r.files.ReadKept(r.into.Clock(), r.files.owner.Losses().GaveUp)
	if err != nil {
		return err
	}
	if got.Left {
		r.files.Refusing.Store(true)
	}
	if got.Left || len(got.Whole)+len(got.Spent) > 0 {
		r.files.HasUnread.Store(true)
	}
	if _, err := r.replay(got.Peers); err != nil {
		return err
	}
	spans := TakeBack(got.Own, r.into.AddReceipts, r.into.Records)
	r.unsaved = append(r.unsaved, spans...)
	return r.replayOwn(spans)
}

// findLosses returns the superblock's losses, with any that a recovery has found.
func (r *recovery) findLosses() (Losses, error) {
	// The hole before a span may have been closed by a later file.
	stranded, err := r.replay(InOrder(r.waiting))
	if err != nil {
		return nil, err
	}
	held := r.into.Clock()
	losses := slices.Clone(r.files.owner.Losses())
	for _, w := range slices.Sorted(maps.Keys(r.harmed(held))) {
		if w != 0 && !slices.ContainsFunc(losses, func(l Loss) bool { return l.Writer == w }) {
			losses = append(losses, Loss{Writer: w})
		}
	}
	for i := range losses {
		l := &losses[i]
		l.Stranded = nil
		for _, span := range stranded {
			if span.Writer == l.Writer {
				l.Stranded = append(l.Stranded, span)
			}
		}
		l.Last = max(l.Last, r.made[l.Writer])
		l.Unsure = l.Unsure || r.unsure[l.Writer]
		newRound := l.Round == 0 || held[l.Writer] < l.Sent
		l.Sent = held[l.Writer]
		if newRound {
			l.Round = r.files.owner.Draw()
			l.Found = r.files.owner.Wall().UnixMilli()
			r.files.owner.Log.Error("acknowledged writes may be damaged in every copy on this disk; any that no other depot has are LOST",
				"writer", l.Writer, "held", held[l.Writer], "made", l.Last)
		}
	}
	return losses, nil
}

// harmed returns the writers that may have made changes which are not held.
func (r *recovery) harmed(held clock.Vector) map[clock.WriterID]bool {
	writers := maps.Clone(r.unsure)
	for w := range r.made.Beyond(held) {
		writers[w] = true
	}
	return writers
}
