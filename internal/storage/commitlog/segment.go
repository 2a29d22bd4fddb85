package commitlog

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
)

// Segment is one stretch of the log, and a checkpoint starts the next. It is two
// files. The main file has every change that the node takes. The mirror has this node's
// own writes again, since no peer may have them: a write is acknowledged only once it
// is durable in both, so whatever befalls one file costs no write.
//
// Each file also bears witness to the other. Read alone, a file that has lost its end
// looks just like one that a crash has cut short.
type Segment struct {
	Number       uint64
	main, mirror *wal.Log

	// writing keeps a witness from coming between the two copies of a write. Writes share it.
	writing sync.RWMutex
	lastOwn clock.Dot // the last of this node's changes that was sent to the main file
	// inFlight is the size of the records that are on their way to the mirror.
	inFlight atomic.Int64
	// lastDurable is the last that is durable in both files, if any is.
	lastDurable atomic.Pointer[clock.Dot]
	// syncing keeps the mirror to one unsynced witness. See [segmentContents.mirrorLostItsEnd].
	syncing sync.Mutex
}

// These index the names and the lengths of a segment's files.
const (
	mainFile = iota
	mirrorFile
)

const mirrorSuffix = ".mirror"

func segmentNames(number uint64) vfs.Pair {
	return vfs.Pair{numberedName(logDir, number, ""), numberedName(OwnDir, number, mirrorSuffix)}
}

// listedSegment is what the inventory knows of a segment.
type listedSegment struct {
	number  uint64
	durable lengths
	// last names the writer that the segment was made for, and the last change that was known to
	// be durable in it. Only if the segment is closed is it sure that none came after.
	last   clock.Dot
	closed bool
}

// createSegment makes both files durable, each with its label.
func createSegment(disk vfs.FS, folder, number uint64) (*Segment, error) {
	names := segmentNames(number)
	main, err := createLabelled(disk, folder, names[mainFile])
	if err != nil {
		return nil, err
	}
	mirror, err := createLabelled(disk, folder, names[mirrorFile])
	if err != nil {
		return nil, errors.Join(err, main.Close())
	}
	seg := &Segment{Number: number, main: main, mirror: mirror}
	main.KeepPadded()
	mirror.KeepPadded()
	// A sync can succeed and yet leave the file unusable, if its marker could not be written.
	if err := cmp.Or(main.Sync(), mirror.Sync(), mirror.Reserve(0), main.Err(), mirror.Err()); err != nil {
		_ = seg.Close() // it would only repeat the error
		return nil, err
	}
	return seg, nil
}

func (seg *Segment) durable() lengths { return lengths{seg.main.Durable(), seg.mirror.Durable()} }

// Close makes both files durable.
func (seg *Segment) Close() error {
	_ = seg.witness(seg.main, seg.mirror) // closing repeats any error
	return errors.Join(seg.main.Close(), seg.mirror.Close())
}

// witness has one file say how far the other is durable, and which of this node's writes
// came last. Should damage take that write, the witness is left to count it by.
func (seg *Segment) witness(file, other *wal.Log) error {
	seg.writing.Lock()
	defer seg.writing.Unlock()
	witness := witnessRecord(other.Durable(), seg.lastOwn)
	if file == seg.mirror {
		if err := file.Reserve(len(witness)); err != nil {
			return err
		}
	}
	return file.Append(witness)
}

// Sync ends each file with a witness, and makes it durable.
func (seg *Segment) Sync() error {
	seg.syncing.Lock()
	defer seg.syncing.Unlock()
	if err := cmp.Or(seg.witness(seg.main, seg.mirror), seg.main.SyncWithMarker()); err != nil {
		return err
	}
	// A file can fail just after it has synced. Finding that out now saves refusing the next write.
	return cmp.Or(seg.witness(seg.mirror, seg.main), seg.mirror.Sync(), seg.main.Err(), seg.mirror.Err())
}

// Append writes an encoded record of peers' changes, without syncing it.
func (seg *Segment) Append(encoded []byte) error { return seg.main.Append(encoded) }

// AppendOwn makes a record of this node's writes durable in both files.
// After an error, mayBeWhole says that a restart might find the record all the same.
//
// The main file goes first. Every peer's change that the writes saw was appended to it
// before it showed, so that fsync covers them all. A record in the mirror is then proof
// that the main file held it too, and all that it builds on.
//
// Once it has called inMain the next call may begin, whose awaitAhead must wait for this one to end, and fail if it did.
// So the main file is at most two records ahead, and a witness between the two says so.
func (seg *Segment) AppendOwn(rec *Record, awaitAhead func() error, inMain func()) (mayBeWhole bool, _ error) {
	encoded := rec.Encode()
	seg.writing.RLock()
	defer seg.writing.RUnlock()
	if err := seg.makeRoom(len(encoded), awaitAhead); err != nil {
		return false, err
	}
	seg.inFlight.Add(int64(len(encoded)))
	defer seg.inFlight.Add(-int64(len(encoded)))
	last := rec.Last()
	seg.lastOwn = last
	if err := seg.main.Append(encoded); err != nil {
		return false, err
	}
	if err := cmp.Or(seg.main.Sync(), awaitAhead()); err != nil {
		return true, err
	}
	inMain()
	if err := cmp.Or(seg.mirror.Append(encoded), seg.mirror.Sync()); err != nil {
		return true, err
	}
	seg.lastDurable.Store(&last)
	return true, nil
}

// makeRoom keeps a full disk from leaving a record in the main file alone.
func (seg *Segment) makeRoom(recordBytes int, awaitAhead func() error) error {
	if ahead := int(seg.inFlight.Load()); ahead > 0 {
		if seg.mirror.HasRoomForTwo(ahead, recordBytes) {
			return seg.main.Append(witnessRecord(seg.mirror.Durable(), seg.lastOwn))
		}
		if err := awaitAhead(); err != nil { // or a failure to make room would fail that record too
			return err
		}
	}
	return seg.mirror.Reserve(recordBytes)
}

// Err is why one of the files takes no more, if that is so.
func (seg *Segment) Err() error { return cmp.Or(seg.main.Err(), seg.mirror.Err()) }

// AddSegment makes the next segment through disk, and lists it. No write may depend on it before the next [Files.Save].
func (f *Files) AddSegment(disk vfs.FS) (*Segment, error) {
	next, err := createSegment(disk, f.Folder, f.LastSegment+1)
	if err != nil {
		return nil, err
	}
	f.LastSegment = next.Number
	f.segments = append(f.segments, listedSegment{number: next.Number, durable: next.durable()})
	return next, nil
}

// SetWriter names the writer that the newest segment is for.
func (f *Files) SetWriter(w clock.WriterID) {
	f.segments[len(f.segments)-1].last = clock.Dot{Writer: w}
}

// CloseSegment notes in the inventory how a segment ended. Last is this node's last change.
func (f *Files) CloseSegment(seg *Segment, last clock.Dot) error {
	err := seg.Close()
	for i := range f.segments {
		if listed := &f.segments[i]; listed.number == seg.Number {
			listed.durable = seg.durable()
			listed.last = last
			listed.closed = true
		}
	}
	return err
}

// IsGone reports whether both files of the open segment have been removed, so that no start would read what is written to them.
func (f *Files) IsGone(seg *Segment) bool {
	names := segmentNames(seg.Number)
	return !slices.ContainsFunc(names[:], func(name string) bool {
		_, err := vfs.SizeOf(f.disk, name)
		return !errors.Is(err, fs.ErrNotExist)
	})
}

// CheckSegment notices that a file of the open segment is gone, or has lost its end.
func (f *Files) CheckSegment(seg *Segment) error {
	return checkLengths(f.disk, segmentNames(seg.Number), seg.durable())
}
