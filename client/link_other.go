//go:build !linux

package client

import (
	"net"
	"syscall"
)

func limitUnacknowledged(string, string, syscall.RawConn) error { return nil }

func unacknowledged(net.Conn) int32 { return 0 }
