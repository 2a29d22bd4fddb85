//go:build !linux

package vfs

// Evict does nothing: only Linux lets a process drop a file's cached pages.
func (osFile) Evict() error { return nil }
