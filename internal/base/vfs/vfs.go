// Package vfs is the narrow file system that all storage is written against,
// so that tests can cut its power, fill it and flip its bits.
//
// Files are written once, front to back. Their bytes are durable after
// [File.Sync], and their names after [FS.SyncDir].
package vfs

import (
	"bytes"
	"errors"
	"io"
	"syscall"
)

// ErrDamaged marks stored bytes that failed their checksum or hash, or that
// are missing. It calls for repair; any other error may pass if tried again.
var ErrDamaged = errors.New("damaged on disk")

// Refused reports that the disk would not give up stored bytes: it has a bad sector there,
// or the file system has found its own records of the file to be wrong. That counts as damage.
func Refused(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errUnclean)
}

// ErrVersion marks a file in a format that this build does not know.
var ErrVersion = errors.New("unknown format version")

// PadByte is neither zero, which is what a crash most often leaves, nor 0xff, which is what erased flash reads as.
const PadByte = 0xa5

func padding(size int) []byte { return bytes.Repeat([]byte{PadByte}, size) }

// FS is one node's data folder. Names are relative and use slashes. A missing
// file is [io/fs.ErrNotExist]. It is safe for concurrent use.
type FS interface {
	// Create makes an empty file, replacing any of that name.
	Create(name string) (File, error)
	// Open opens a file for reading. It stays readable if it is removed.
	Open(name string) (File, error)
	Remove(name string) error
	Rename(from, to string) error
	// List returns the sorted names in a folder.
	List(dir string) ([]string, error)
	// MkdirAll makes a folder, durably.
	MkdirAll(dir string) error
	SyncDir(dir string) error
	// Space says how much room the disk has.
	Space() (Space, error)
	// Identity tells a file from a copy of it that was made through the file system. It is zero if that is unknown.
	Identity(name string) uint64
}

// File is an open file. Write appends. ReadAt may run beside Write and Sync.
type File interface {
	io.ReaderAt
	io.WriteCloser
	// Pad adds [PadByte] until the file has this size. Write goes on from where it was, and
	// replaces the padding. It must not run beside Write.
	Pad(size int64) error
	// Sync makes all that was written durable. After it fails, nothing written
	// since the last success can be trusted, even if a later call succeeds.
	Sync() error
	// Evict makes later reads show what the disk holds. After a failed Sync the
	// cache may show bytes that never got there, even to a later process.
	Evict() error
	Size() (int64, error)
}
