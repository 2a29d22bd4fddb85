package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path"
	"slices"
	"strings"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C that guards all stored bytes that have no hash.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// namedChecksum leaves out the name's extension, which is all that tells copies of a file apart.
func namedChecksum(name string, b []byte) uint32 {
	stem := strings.TrimSuffix(name, path.Ext(name))
	return crc32.Update(Checksum([]byte(stem)), castagnoli, b)
}

// Save replaces a file in one durable step: after a crash it is wholly old or
// wholly new. The file holds a version byte, the body, and a checksum that also
// covers its name, so that two files that have changed places both read as damaged.
func Save(fs FS, name string, version byte, body []byte) error {
	b := append(append(make([]byte, 0, len(body)+5), version), body...)
	b = binary.LittleEndian.AppendUint32(b, namedChecksum(name, b))
	return Replace(fs, name, b)
}

// Replace is [Save] for bytes that need no version or checksum.
func Replace(fs FS, name string, b []byte) error {
	temp := name + ".tmp"
	err := writeDurably(fs, temp, b)
	if err == nil {
		err = fs.Rename(temp, name)
	}
	if err == nil {
		err = fs.SyncDir(path.Dir(name))
	}
	if err != nil {
		_ = fs.Remove(temp) // only to free room; the next try overwrites it
		return fmt.Errorf("save %s: %w", name, err)
	}
	return nil
}

func writeDurably(fs FS, name string, b []byte) error {
	f, err := fs.Create(name)
	if err != nil {
		return err
	}
	_, err = f.Write(b)
	if err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}

// Load returns the body that [Save] stored under one of some versions, of which the newest comes first.
func Load(fs FS, name string, version byte, older ...byte) ([]byte, error) {
	b, err := ReadAll(fs, name)
	if err != nil {
		return nil, err
	}
	return Unwrap(name, b, version, older...)
}

// Unwrap is [Load], for a file that has been read.
func Unwrap(name string, b []byte, version byte, older ...byte) ([]byte, error) {
	n := len(b) - 4
	if n < 1 || namedChecksum(name, b[:n]) != binary.LittleEndian.Uint32(b[n:]) {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	if b[0] != version && !slices.Contains(older, b[0]) {
		return nil, fmt.Errorf("%s: %w %d (this build reads %d)", name, ErrVersion, b[0], version)
	}
	return b[1:n], nil
}

// pageBytes is the least that Linux reads through its cache, and so the least that
// one bad sector makes unreadable.
const pageBytes = 4096

// ReadAll returns a whole file, from the disk and not the cache. A page that the disk refuses to read comes back
// as zeros. The caller's checksums then treat it like a page that was read wrong, and
// the rest of the file is not lost with it.
func ReadAll(fs FS, name string) ([]byte, error) {
	b, _, err := ReadSome(fs, name)
	return b, err
}

// ReadSome is [ReadAll], and also reports whether the disk refused any page.
func ReadSome(fs FS, name string) (b []byte, refused bool, err error) {
	f, err := Open(fs, name)
	if err != nil {
		return nil, false, err
	}
	defer f.Close()
	size, err := f.Size()
	if err == nil {
		_ = f.Evict() // the cache will do, if it cannot be helped
		b, refused, err = ReadPages(f, size)
	}
	if err != nil {
		return nil, false, fmt.Errorf("read %s: %w", name, err)
	}
	return b, refused, nil
}

// ReadPages is [ReadSome] for an open file.
// A refused page may still be sound, so the file should not be thrown away.
func ReadPages(f io.ReaderAt, size int64) (b []byte, refused bool, err error) {
	b = make([]byte, size)
	if err := readFull(f, b, 0); !Refused(err) {
		return b, false, err
	}
	for at := 0; at < len(b); at += pageBytes {
		page := b[at:min(at+pageBytes, len(b))]
		if err := readFull(f, page, int64(at)); Refused(err) {
			clear(page)
			refused = true
		} else if err != nil {
			return nil, refused, err
		}
	}
	return b, refused, nil
}

func readFull(f io.ReaderAt, b []byte, at int64) error {
	n, err := f.ReadAt(b, at)
	if n == len(b) && err == io.EOF {
		return nil
	}
	return err
}

// SizeOf returns a file's length.
func SizeOf(fs FS, name string) (int64, error) {
	f, err := Open(fs, name)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.Size()
}

// Open is [FS.Open], except that a file which the disk refuses to open is [ErrDamaged] too.
func Open(fs FS, name string) (File, error) {
	f, err := fs.Open(name)
	if Refused(err) {
		return nil, fmt.Errorf("%w, so it is %w", err, ErrDamaged)
	}
	return f, err
}

// Stuck reports that the disk refuses to open a file. Often it cannot be deleted or replaced either.
func Stuck(fs FS, name string) bool {
	_, err := SizeOf(fs, name)
	return Refused(err)
}

// Discard removes a file that is no longer needed, unless it is gone already, or [Stuck].
func Discard(fs FS, name string) error {
	if err := fs.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) && !Stuck(fs, name) {
		return err
	}
	return nil
}
