package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// errUnclean is "structure needs cleaning".
const errUnclean = unix.EUCLEAN

// Evict drops the file's clean pages, which is what a failed write leaves behind.
func (f osFile) Evict() error {
	if err := unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return &os.PathError{Op: "evict", Path: f.Name(), Err: err}
	}
	return nil
}

// Sync uses fdatasync, which keeps the bytes and the size but spares the disk
// the file's timestamps.
func (f osFile) Sync() error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	syncErr := error(unix.EINTR)
	if err := conn.Control(func(fd uintptr) {
		for syncErr == unix.EINTR {
			syncErr = unix.Fdatasync(int(fd))
		}
	}); err != nil {
		return err
	}
	if syncErr != nil {
		return &os.PathError{Op: "sync", Path: f.Name(), Err: syncErr}
	}
	return nil
}
