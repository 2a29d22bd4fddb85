package vfs

import (
	"fmt"
	"syscall"
)

// Clients' writes have first call on a disk. Work that can wait, such as
// building a snapshot, therefore stops while there is still some free space.
// That space is the reserve: an eighth of the disk, and at most maxReserveBytes,
// which holds several hours of one depot's writes.
const maxReserveBytes = 256 << 20

// Space is the size of the disk that a folder is on, and how much of it is free.
type Space struct{ FreeBytes, TotalBytes int64 }

// ReserveBytes is the free space that is kept for clients' writes.
func (s Space) ReserveBytes() int64 { return min(s.TotalBytes/8, maxReserveBytes) }

// CheckRoom fails with ENOSPC unless that many bytes fit without using the
// reserve. If the free space cannot be read, the write itself must tell.
func CheckRoom(fsys FS, bytes int64) error {
	space, err := fsys.Space()
	if err != nil || space.FreeBytes-bytes >= space.ReserveBytes() {
		return nil
	}
	return fmt.Errorf("%w, apart from the last %d MiB, which are kept for clients' writes", syscall.ENOSPC, space.ReserveBytes()>>20)
}

// SparingReserve returns fsys, but with writes that fail rather than use the reserve.
func SparingReserve(fsys FS) FS { return sparingFS{fsys} }

type sparingFS struct{ FS }

func (s sparingFS) Create(name string) (File, error) {
	f, err := s.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return sparingFile{f, s.FS}, nil
}

type sparingFile struct {
	File
	fsys FS
}

func (f sparingFile) Write(b []byte) (int, error) {
	if err := CheckRoom(f.fsys, int64(len(b))); err != nil {
		return 0, err
	}
	return f.File.Write(b)
}
