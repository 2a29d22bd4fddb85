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

// Identity goes by the time of birth too, since a copy that replaces a file often gets its inode's number.
func (o osFS) Identity(name string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, o.path(name), 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return o.inode(name)
	}
	return stat.Ino ^ uint64(stat.Btime.Sec)<<32 ^ uint64(stat.Btime.Nsec)<<8
}

// blockBytes is the unit of a file system's counts. Bsize is only the best size for a transfer, which NFS and virtiofs make far larger.
func blockBytes(stat *unix.Statfs_t) int64 {
	return int64(stat.Frsize) //nolint:unconvert // its type differs between processors
}
