package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"syscall"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C that guards all stored bytes that have no hash.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// Save replaces a file in one durable step: after a crash it is wholly old or
// wholly new. The file holds a version byte, the body, and a checksum of both.
func Save(fs FS, name string, version byte, body []byte) error {
	b := append(append(make([]byte, 0, len(body)+5), version), body...)
	b = binary.LittleEndian.AppendUint32(b, Checksum(b))
	temp := name + ".tmp"
	f, err := fs.Create(temp)
	if err == nil {
		if _, err = f.Write(b); err == nil {
			err = f.Sync()
		}
		err = errors.Join(err, f.Close())
	}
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

// Load returns the body that [Save] stored. A sector that the disk cannot read is
// [ErrDamaged], like one that it reads wrong: neither will pass.
func Load(fs FS, name string, version byte) ([]byte, error) {
	b, err := ReadAll(fs, name)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	n := len(b) - 4
	if n < 1 || Checksum(b[:n]) != binary.LittleEndian.Uint32(b[n:]) {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	if b[0] != version {
		return nil, fmt.Errorf("%s: %w %d (this build reads %d)", name, ErrVersion, b[0], version)
	}
	return b[1:n], nil
}

// ReadAll returns a whole file.
func ReadAll(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	b := make([]byte, size)
	if n, err := f.ReadAt(b, 0); n < len(b) || err != nil && err != io.EOF {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return b, nil
}
