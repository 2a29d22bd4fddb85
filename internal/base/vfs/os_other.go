//go:build !linux

package vfs

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// errUnclean has no number of its own outside Linux.
const errUnclean = syscall.EIO

// Evict does nothing: only Linux lets a process drop a file's cached pages.
func (osFile) Evict() error { return nil }

func (o osFS) Identity(name string) uint64 { return o.inode(name) }

func blockBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
