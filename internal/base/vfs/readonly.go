package vfs

import (
	"errors"
	"io/fs"
)

// ReadOnly lets the code that recovers a disk read one instead. The tidying
// that recovery would do fails, and a folder that it would make looks empty.
func ReadOnly(fsys FS) FS { return readOnly{fsys} }

type readOnly struct{ FS }

var errReadOnly = errors.New("the disk is only being inspected")

func (readOnly) Create(string) (File, error) { return nil, errReadOnly }
func (readOnly) Remove(string) error         { return errReadOnly }
func (readOnly) Rename(string, string) error { return errReadOnly }
func (readOnly) MkdirAll(string) error       { return nil }
func (readOnly) SyncDir(string) error        { return nil }

func (r readOnly) List(dir string) ([]string, error) {
	names, err := r.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (r readOnly) Open(name string) (File, error) {
	f, err := r.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return unsynced{f}, nil
}

// unsynced spares a read-only mount the fsync that it might refuse.
type unsynced struct{ File }

func (unsynced) Sync() error { return nil }
