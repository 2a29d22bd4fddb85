//go:build !linux

package vfs

import "syscall"

// errUnclean has no number of its own outside Linux.
const errUnclean = syscall.EIO

// Evict does nothing: only Linux lets a process drop a file's cached pages.
func (osFile) Evict() error { return nil }

func (o osFS) Identity(name string) uint64 { return o.inode(name) }
