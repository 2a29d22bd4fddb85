// Package wal stores one segment of the write-ahead log: a file of checksummed
// records, written once. docs/formats/log.md gives the bytes.
//
// A record is durable once a [Log.Sync] that began after its [Log.Append] has
// returned nil. After a crash, [Read] returns every durable record, and perhaps
// some that followed, in order and without a gap. It mends one bad sector among
// the bytes of each Sync. Of worse damage it tells, and returns what is intact.
//
// The caller names segments and deletes them. It never reopens one to write,
// and after any error it starts a new one: a failed fsync cannot be retried,
// because the kernel may have dropped the pages that it could not write.
package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Log is a segment that is being written. It is safe for concurrent use.
type Log struct {
	name string
	file vfs.File

	// syncing lets one fsync run at a time. It is taken before mu, and mu is
	// free during the fsync, so appends go on and the next fsync covers them all.
	syncing sync.Mutex

	mu       sync.Mutex
	size     int64 // bytes written
	appended int64 // the end of the last record; only splints and marks lie beyond
	synced   int64 // bytes known to be durable
	padded   int64 // where the padding ends
	stretch  stretch
	err      error // the first failure; nothing is written after it
}

// Create starts an empty segment, whose name is durable on return.
func Create(fs vfs.FS, name string) (*Log, error) {
	file, err := fs.Create(name)
	if err != nil {
		return nil, fmt.Errorf("create log %s: %w", name, err)
	}
	if err := fs.SyncDir(path.Dir(name)); err != nil {
		return nil, errors.Join(fmt.Errorf("create log %s: %w", name, err), file.Close())
	}
	return &Log{name: name, file: file}, nil
}

// maxPooledBytes keeps a rare huge record from leaving a huge buffer behind.
const maxPooledBytes = 1 << 20

var framePool = sync.Pool{New: func() any { return new([]byte) }}

// Append writes a record, of which it keeps no reference. It does not wait for
// a running Sync.
func (l *Log) Append(record []byte) error {
	if len(record) > MaxRecordBytes {
		return fmt.Errorf("append to log %s: a record of %d bytes is over the limit of %d", l.name, len(record), MaxRecordBytes)
	}
	buf := framePool.Get().(*[]byte)
	frame, h := pack(*buf, record)
	if cap(frame) <= maxPooledBytes {
		*buf = frame
	}
	defer framePool.Put(buf)

	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.write(frame, h); err != nil {
		return err
	}
	l.appended = l.size
	return nil
}

// write completes a frame's header and adds the frame to the file. It needs mu.
func (l *Log) write(frame []byte, h header) error {
	if l.err != nil {
		return l.err
	}
	h.synced = uint64(l.synced)
	h.put(frame, l.size)
	n, err := l.file.Write(frame)
	l.size += int64(n)
	l.stretch.add(frame)
	if err != nil {
		l.err = fmt.Errorf("append to log %s: %w", l.name, err)
	}
	return l.err
}

// splint needs mu.
func (l *Log) splint() error {
	frame := l.stretch.appendBody(make([]byte, headerBytes, 2*sectorBytes))
	body := frame[headerBytes:]
	l.stretch.restart(l.size)
	return l.write(frame, header{kind: kindSplint, length: uint32(len(body)), checksum: vfs.Checksum(body)})
}

const (
	// Padding is an eighth of the segment, within these bounds.
	minPadBytes, maxPadBytes = 4 << 10, 512 << 10
	// Padding writes every byte twice, which pays only while each fsync has this little.
	smallSyncBytes = 32 << 10
)

// pad keeps the file longer than its frames. An fsync that makes the file longer must also
// commit the file system's journal, which doubles its trips to the disk. It needs mu.
func (l *Log) pad() {
	ahead := min(l.size/8, maxPadBytes)
	if l.size < l.padded || l.size-l.synced > smallSyncBytes || ahead < minPadBytes {
		return
	}
	l.padded = l.size + ahead
	_ = l.file.Pad(l.padded) // if the disk is full, the next frames may fit all the same
}

// Sync makes durable every record appended before the call. Concurrent calls
// share an fsync, and a call with nothing new to keep makes none.
func (l *Log) Sync() error {
	l.mu.Lock()
	needed, err := l.appended, l.err
	l.mu.Unlock()
	if err != nil {
		return err
	}

	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.synced >= needed {
		return nil
	}
	if err := l.splint(); err != nil {
		return err
	}
	l.pad()
	size := l.size
	if err := l.fsync(); err != nil {
		return err
	}
	l.synced = size
	// Without the mark, damage to the last records of an idle log would pass for
	// a torn tail. They are durable even if it fails; the next call reports that.
	_ = l.write(make([]byte, headerBytes), header{kind: kindMark})
	return nil
}

// SyncMark is Sync, and then makes durable the mark that says so. Until something
// does, a power cut may take the mark, and damage to the last record would then
// pass for a tear.
func (l *Log) SyncMark() error {
	if err := l.Sync(); err != nil {
		return err
	}
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil || l.synced == l.size {
		return l.err
	}
	size, onlyMark := l.size, l.appended <= l.synced
	if err := l.fsync(); err != nil {
		return err
	}
	if onlyMark { // a newer record still needs a mark of its own
		l.synced = size // or rot in this mark would pass for a tear, and hide the next record
	}
	return l.err
}

// fsync needs syncing and mu, and lets go of mu while it waits.
func (l *Log) fsync() error {
	l.mu.Unlock()
	err := l.file.Sync()
	l.mu.Lock()
	if err != nil {
		l.err = fmt.Errorf("sync log %s: %w", l.name, err)
		return l.err
	}
	return nil
}

// Size is the number of bytes in the file, less its padding.
func (l *Log) Size() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.size
}

// Close syncs the segment and releases the file, even if it returns an error.
// Later calls of any kind fail.
func (l *Log) Close() error {
	err := l.Sync()

	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil && l.synced < l.size {
		err = l.file.Sync() // keeps the last mark, which vouches for all the rest
	}
	l.err = fmt.Errorf("log %s: %w", l.name, fs.ErrClosed)
	return errors.Join(err, l.file.Close())
}
