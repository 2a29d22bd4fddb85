package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ErrLocked means that another process has the data folder open.
var ErrLocked = errors.New("in use by another process")

// OS returns the real folder dir, making it if need be. It locks the folder
// against other processes until the closer is called or this process ends.
func OS(dir string) (FS, io.Closer, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = mkdirDurably(dir)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("make data folder: %w", err)
	}
	// The folder itself is locked: a lock file could be deleted by mistake.
	lock, err := os.Open(dir)
	if err != nil {
		return nil, nil, fmt.Errorf("open data folder: %w", err)
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, nil, errors.Join(fmt.Errorf("lock data folder %s: %w", dir, err), lock.Close())
	}
	return osFS(dir), folderLock{lock}, nil
}

type folderLock struct{ *os.File }

// Close unlocks first, since a child that the program is just starting has the descriptor too.
func (l folderLock) Close() error {
	return errors.Join(unix.Flock(int(l.Fd()), unix.LOCK_UN), l.File.Close())
}

type osFS string

func (o osFS) path(name string) string {
	return filepath.Join(string(o), filepath.FromSlash(path.Clean(name)))
}

func (o osFS) Create(name string) (File, error) {
	// Truncating instead would pull the bytes from under the old file's readers.
	if err := o.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return o.open(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (o osFS) Open(name string) (File, error) { return o.open(name, os.O_RDONLY) }

func (o osFS) open(name string, flag int) (File, error) {
	f, err := os.OpenFile(o.path(name), flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

func (o osFS) Remove(name string) error     { return os.Remove(o.path(name)) }
func (o osFS) Rename(from, to string) error { return os.Rename(o.path(from), o.path(to)) }
func (o osFS) MkdirAll(dir string) error    { return mkdirDurably(o.path(dir)) }
func (o osFS) SyncDir(dir string) error     { return syncDir(o.path(dir)) }

func (o osFS) Space() (Space, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(string(o), &stat); err != nil {
		return Space{}, &os.PathError{Op: "statfs", Path: string(o), Err: err}
	}
	return spaceOf(&stat), nil
}

func spaceOf(stat *unix.Statfs_t) Space {
	unit := blockBytes(stat)
	return Space{FreeBytes: int64(stat.Bavail) * unit, TotalBytes: int64(stat.Blocks) * unit}
}

func (o osFS) inode(name string) uint64 {
	var stat unix.Stat_t
	if unix.Stat(o.path(name), &stat) != nil {
		return 0
	}
	return stat.Ino
}

func (o osFS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(o.path(dir))
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, nil
}

func mkdirDurably(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := mkdirDurably(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

type osFile struct{ *os.File }

// Pad really writes: space that was only allocated would still have to be
// recorded as written, block by block.
func (f osFile) Pad(size int64) error {
	end, err := f.Size()
	if err == nil && end < size {
		_, err = f.WriteAt(padding(int(size-end)), end)
	}
	return err
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Evict is [File.Evict] for a file that was opened without this package.
func Evict(f *os.File) error { return osFile{f}.Evict() }
