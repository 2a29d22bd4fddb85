package wal

import (
	"bytes"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Padding keeps a file longer than its frames, which has two uses. An fsync that makes a file longer must
// also commit the file system's journal, which doubles its trips to the disk. And if a file is known
// to end in padding, then one that does not has lost its end, wherever it was cut.

const (
	// Padding is an eighth of the file, within these bounds.
	minPadBytes, maxPadBytes = 4 << 10, 512 << 10
	// Padding writes every byte twice, which pays only while each fsync has this little.
	smallSyncBytes = 32 << 10
	// endBytes is how much padding marks the end of a file. No frame ends in so much by chance.
	endBytes = 16
)

// KeepPadded has the file end in padding from now on, if there is room. A crash may
// still take the padding, unless each record has been preceded by [Log.Reserve].
func (l *Log) KeepPadded() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.alwaysPadded = true
}

// Reserve makes sure that durable padding will still follow once a record of this size has been
// appended and synced. It seldom has anything to do, since each sync pads ahead.
func (l *Log) Reserve(recordBytes int) error {
	l.mu.Lock()
	enough := l.reach(recordBytes) <= l.reserved
	l.mu.Unlock()
	if enough {
		return nil
	}

	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	needed := l.reach(recordBytes)
	if l.padTo(needed+l.ahead()) != nil { // a disk that is nearly full may still have room for less
		if err := l.padTo(needed); err != nil {
			l.err = fmt.Errorf("pad log %s: %w", l.name, err)
			return l.err
		}
	}
	return l.fsync()
}

// HasRoomForTwo reports that [Log.Reserve] would have nothing to do for two records that are synced in turn.
func (l *Log) HasRoomForTwo(firstBytes, secondBytes int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reach(firstBytes+secondBytes+sectorBytes+4*headerBytes) <= l.reserved
}

// reach is how far the padding must go for such a record. That allows for two parity frames and
// their sync markers, since a sync may come just before the record too. It needs mu.
func (l *Log) reach(recordBytes int) int64 {
	end := l.size + headerBytes + int64(recordBytes)
	sums := 4 * (end - l.stretch.from) / sectorBytes
	return end + 2*(sums+sectorBytes+4*headerBytes) + endBytes
}

func (l *Log) ahead() int64 { return min(l.size/8, maxPadBytes) }

// pad runs before each fsync, which makes what it adds durable too. If the disk is
// full it fails, and the next frames may fit all the same. It needs mu.
func (l *Log) pad() {
	ahead := l.ahead()
	pays := ahead >= minPadBytes && l.size-l.synced <= smallSyncBytes
	switch {
	case pays && l.alwaysPadded && l.padded < l.size+ahead/2: // early, so that Reserve finds enough
		_ = l.padTo(l.size + ahead + minPadBytes)
	case l.alwaysPadded && l.padded < l.size+minPadBytes:
		_ = l.padTo(l.size + 2*minPadBytes)
	case pays && l.padded <= l.size:
		_ = l.padTo(l.size + ahead)
	}
}

// padTo needs mu.
func (l *Log) padTo(size int64) error {
	err := l.file.Pad(size)
	if err == nil {
		l.padded = max(l.padded, size)
	}
	return err
}

// hasPadding does not require it at the very end, where a crash may have left zeros in place of more.
func hasPadding(tail []byte) bool {
	return bytes.Contains(tail, bytes.Repeat([]byte{vfs.PadByte}, endBytes))
}

func unpadded(file []byte) []byte {
	for len(file) > 0 && file[len(file)-1] == vfs.PadByte {
		file = file[:len(file)-1]
	}
	return file
}
