package wal

import (
	"errors"
	"fmt"
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Report says what was wrong with a segment. Any of these may be true together.
type Report struct {
	// Torn means that the segment ends in bytes that are unreadable, and that
	// nothing shows were ever synced. A crash does this, and it is harmless.
	Torn bool
	// Damaged means that bytes which had been synced are unreadable, so
	// acknowledged records may be missing.
	Damaged bool
	// Mended means that bytes which had been synced were wrong, and a parity frame has put
	// them right. Nothing is missing on that account, but the disk is suspect.
	Mended bool
}

// Result is what [Read] found.
type Result struct {
	Report
	// End is the offset at which reading stopped: the start of a torn tail or of the
	// padding, or else the file's length. A file cannot show that it has been cut
	// short, but a caller that knows how much was durable can tell from this.
	End int64
	// TornRecord means that the torn tail is long enough to have been a record, and not just a sync marker.
	TornRecord bool
	// TornBytes is the length of the torn tail, less any padding.
	TornBytes int64
	// Padded means that padding lies beyond End. See [Log.KeepPadded].
	Padded bool
	// Refused means that the disk would not read some of the file, which was taken as zeros.
	// A later try may find more records.
	Refused bool
	// LastDamageAt is how many records came before the last damage, if there was any.
	LastDamageAt int
	// Synced is how many of the records the file itself shows to have been synced. They are the first.
	Synced int
}

// Read calls each with the segment's intact records, in order, and stops with
// the first error that it returns. It steps over damage, but stops at a tear:
// unsynced pages reach the disk in any order, and a record that survives
// beyond a hole may depend on one that fell into it.
//
// What Read returns is durable. After a process was killed its last records
// may be only in the page cache, and a caller that built on those could lose
// them to a later power cut, so Read syncs the file first. Pages whose earlier
// fsync failed would pass that one too, so it then reads past the cache.
func Read(fs vfs.FS, name string, each func(record string) error) (Result, error) {
	file, refused, err := readDurably(fs, name)
	if err != nil {
		return Result{}, fmt.Errorf("read log %s: %w", name, err)
	}
	firstMended := mend(file)
	var synced uint64
	for _, f := range frames(file) {
		if !f.found {
			continue
		}
		if f.version != version || f.kind > kindParity {
			return Result{}, fmt.Errorf("read log %s: %w %d (this build reads %d)", name, vfs.ErrVersion, f.version, version)
		}
		synced = max(synced, f.synced)
	}

	result := Result{End: int64(len(file)), Refused: refused}
	result.Mended = firstMended < len(file) && uint64(firstMended) < synced
	records := 0
	for offset, f := range frames(file) {
		record, intact := f.unpack(f.body)
		wasSynced := uint64(offset) < synced
		switch {
		case f.found && f.kind == kindParity && wasSynced:
			result.Mended = result.Mended || !intact // a bad parity frame costs no record
		case f.found && intact && (f.kind == kindSyncMarker || f.kind == kindParity):
		case f.found && intact:
			if err := each(record); err != nil {
				return result, err
			}
			if records++; wasSynced {
				result.Synced = records
			}
		case wasSynced:
			result.Damaged = true
			result.LastDamageAt = records
		default:
			result.TornBytes = int64(max(0, len(unpadded(file))-offset))
			result.Torn, result.TornRecord = result.TornBytes > 0, result.TornBytes > headerBytes
			result.End, result.Padded = int64(offset), hasPadding(file[offset:])
			return result, nil
		}
	}
	return result, nil
}

func readDurably(fs vfs.FS, name string) (file []byte, refused bool, err error) {
	f, err := fs.Open(name)
	if vfs.Refused(err) {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	defer f.Close()
	size, err := f.Size()
	if err := errors.Join(err, f.Sync(), f.Evict()); err != nil {
		return nil, false, err
	}
	return vfs.ReadPages(f, size)
}

// LongestTear is the most that a crash can tear of a file that is sound up to an offset, if no more
// than these records were unsynced. Each may have a sync marker before it, and a parity frame after.
func LongestTear(offset int64, unsynced [][]byte) (bytes int64) {
	sums := func(stretch int64) int64 { return 4 * (stretch/sectorBytes + 2) }
	// A stretch starts with the parity frame before it, which may have covered the whole file.
	before := headerBytes + 8 + sums(offset) + sectorBytes
	for _, record := range unsynced {
		frame, _ := pack(nil, record)
		written := int64(headerBytes + len(frame))
		parity := headerBytes + 8 + sums(before+written) + sectorBytes
		bytes += written + parity
		before += written + parity
	}
	return bytes
}

// frame is an intact header and its body, which has not been checked yet.
// If found is false it is instead a stretch of the file that holds no frame.
type frame struct {
	header
	body  []byte
	found bool
}

// frames divides a file into frames and the stretches between, by offset.
func frames(file []byte) iter.Seq2[int, frame] {
	return func(yield func(int, frame) bool) {
		lost := false
		for offset := 0; offset < len(file); {
			h, ok := headerAt(file, offset)
			if !ok {
				if !lost && !yield(offset, frame{}) {
					return
				}
				lost = true
				offset++
				continue
			}
			// A body that the file's end cuts short fails its checksum later. Its
			// header still counts, as evidence of how far the file was synced.
			start := offset + headerBytes
			end := start + min(int(h.length), len(file)-start)
			if !yield(offset, frame{h, file[start:end], true}) {
				return
			}
			offset, lost = end, false
		}
	}
}
