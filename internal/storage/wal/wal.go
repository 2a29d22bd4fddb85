// Package wal stores one file of a write-ahead log: checksummed records, written
// once from front to back. docs/formats/log.md gives the bytes.
//
// A record is durable once a [Log.Sync] that began after its [Log.Append] has
// returned nil. After a crash, [Read] returns every durable record, and perhaps
// some that followed, in order and without a gap.
//
// Most logs stop at the first record that fails its checksum, because a crash
// leaves such a "torn tail". That throws away acknowledged records when the cause
// is a bad sector instead. Alagappan and others describe the problem in
// "Protocol-Aware Recovery for Consensus-Based Storage" (FAST 2018), and solve it
// with the help of replicas. A depot that is cut off has none, so this log carries
// two more kinds of frame:
//
//   - A sync marker follows each fsync, and says how much of the file is durable.
//     Bad bytes before that point are damage, and reading goes on past them.
//   - A parity frame ends what each fsync covers, and can rebuild any one sector of it.
//
// The caller names files and deletes them. It never reopens one to write, and
// after any error it starts a new one: a failed fsync cannot be retried, because
// the kernel may have dropped the pages that it could not write.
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

	mu           sync.Mutex
	size         int64 // bytes written
	appended     int64 // the end of the last record; only parity frames and sync markers lie beyond
	synced       int64 // bytes known to be durable
	padded       int64 // where the padding ends
	reserved     int64 // where the padding is known to end on the disk
	alwaysPadded bool  // see [Log.KeepPadded]
	stretch      stretch
	err          error // the first failure; nothing is written after it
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
	if l.alwaysPadded && l.size+endBytes > l.padded {
		_ = l.padTo(l.size + minPadBytes) // as in pad
	}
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

// writeParity ends the current stretch with its parity frame. It needs mu.
func (l *Log) writeParity() error {
	frame := l.stretch.appendBody(make([]byte, headerBytes, 2*sectorBytes))
	body := frame[headerBytes:]
	l.stretch.restart(l.size)
	return l.write(frame, header{kind: kindParity, length: uint32(len(body)), checksum: vfs.Checksum(body)})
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
	if err := l.writeParity(); err != nil {
		return err
	}
	l.pad()
	size := l.size
	if err := l.fsync(); err != nil {
		return err
	}
	l.synced = size
	// Without the marker, damage to the last records of an idle log would pass for
	// a torn tail. They are durable even if it fails; the next call reports that.
	_ = l.write(make([]byte, headerBytes), header{kind: kindSyncMarker})
	return nil
}

// SyncWithMarker is Sync, and then makes durable the marker that says so. Until something
// does, a power cut may take the marker, and damage to the last record would then
// pass for a tear.
func (l *Log) SyncWithMarker() error {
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
	size, onlyMarker := l.size, l.appended <= l.synced
	if err := l.fsync(); err != nil {
		return err
	}
	if onlyMarker { // a newer record still needs a marker of its own
		l.synced = size // or rot in this marker would pass for a tear, and hide the next record
	}
	return l.err
}

// fsync needs syncing and mu, and lets go of mu while it waits.
func (l *Log) fsync() error {
	padded := l.padded
	l.mu.Unlock()
	err := l.file.Sync()
	l.mu.Lock()
	if err != nil {
		l.err = fmt.Errorf("sync log %s: %w", l.name, err)
		return l.err
	}
	l.reserved = padded
	return nil
}

// Size is the number of bytes in the file, less its padding.
func (l *Log) Size() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.size
}

// Err is the failure that has ended all writing to the file, if there has been one.
func (l *Log) Err() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

// Durable is how many bytes of the file are known to be on the disk.
func (l *Log) Durable() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.synced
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
		err = l.file.Sync() // keeps the last marker, which vouches for all the rest
		if err == nil {
			l.synced = l.size
		}
	}
	l.err = fmt.Errorf("log %s: %w", l.name, fs.ErrClosed)
	return errors.Join(err, l.file.Close())
}
