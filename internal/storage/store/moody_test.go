package store_test

import (
	"io/fs"
	"syscall"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// moodyDisk refuses some calls for a while, though nothing on it is harmed.
type moodyDisk struct {
	vfs.FS
	refusesRead   func(name string, from, to int64) bool
	refusesCreate bool
	// stuck names a file that can be neither opened, deleted nor replaced.
	stuck string
	// beforeSync, if set, runs before each sync of a file that was made here.
	beforeSync func()
	// evicted, if set, gathers the files that have been dropped from the cache.
	evicted map[string]bool
}

var errBadInode = &fs.PathError{Op: "open", Err: syscall.EIO}

func (m *moodyDisk) Remove(name string) error {
	if name == m.stuck {
		return errBadInode
	}
	return m.FS.Remove(name)
}

func (m *moodyDisk) Rename(from, to string) error {
	if from == m.stuck || to == m.stuck {
		return errBadInode
	}
	return m.FS.Rename(from, to)
}

func (f moodyFile) Sync() error {
	if f.disk.beforeSync != nil {
		f.disk.beforeSync()
	}
	return f.File.Sync()
}

func (d *depot) turnMoody() *moodyDisk {
	disk := &moodyDisk{FS: d.disk}
	d.cfg.FS = disk
	return disk
}

func (m *moodyDisk) Create(name string) (vfs.File, error) {
	if m.refusesCreate {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	f, err := m.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return moodyFile{f, m, name}, nil
}

func (m *moodyDisk) Open(name string) (vfs.File, error) {
	if name == m.stuck {
		return nil, errBadInode
	}
	f, err := m.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return moodyFile{f, m, name}, nil
}

type moodyFile struct {
	vfs.File
	disk *moodyDisk
	name string
}

func (f moodyFile) ReadAt(b []byte, at int64) (int, error) {
	if refuses := f.disk.refusesRead; refuses != nil && refuses(f.name, at, at+int64(len(b))) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(b, at)
}

func (f moodyFile) Evict() error {
	if f.disk.evicted != nil {
		f.disk.evicted[f.name] = true
	}
	return f.File.Evict()
}
