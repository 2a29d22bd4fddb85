package client

import (
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"syscall"
	"unsafe"
)

// tcpUserTimeout is TCP_USER_TIMEOUT, which package syscall lacks. This package needs nothing beyond the standard library.
const tcpUserTimeout = 0x12

// limitUnacknowledged covers a connection with bytes in flight, which is sent no keep-alive probes.
func limitUnacknowledged(network, _ string, conn syscall.RawConn) (err error) {
	if !strings.HasPrefix(network, "tcp") {
		return nil
	}
	return errors.Join(conn.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpUserTimeout, int(deadAfter.Milliseconds()))
	}), err)
}

// unacknowledged returns how many of the bytes written to conn have yet to reach its other end, or zero if it cannot tell.
func unacknowledged(conn net.Conn) (bytes int32) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				_, _, _ = syscall.Syscall(syscall.SYS_IOCTL, fd, syscall.TIOCOUTQ, uintptr(unsafe.Pointer(&bytes)))
			})
		}
	}
	return bytes
}
