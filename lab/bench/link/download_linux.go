package link

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// useBBR has a listener's connections send as a large site's do. With Linux's default, 1% of loss would leave a download too slow to matter.
func useBBR(_, _ string, socket syscall.RawConn) (err error) {
	set := func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") }
	failed := socket.Control(set)
	return errors.Join(failed, err)
}
