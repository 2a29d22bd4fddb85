//go:build !linux

package transport

import (
	"errors"
	"syscall"
)

func tune(syscall.RawConn, int64) error { return errors.ErrUnsupported }

func (s *socket) kernelStats() (kernelStats, bool) { return kernelStats{}, false }

func (s *socket) liftPace() {}

func (s *socket) restartBBR() error { return nil }

func retain(syscall.RawConn) func() Wire { return func() Wire { return Wire{} } }

func limitSegments(syscall.RawConn, int) {}
