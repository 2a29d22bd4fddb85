package transport

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func tune(raw syscall.RawConn) error {
	var err error
	controlErr := raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, notSentBytes))
	})
	return errors.Join(controlErr, err)
}

// kernelStats fails once the socket is closed.
func (s *socket) kernelStats() (stats kernelStats, ok bool) {
	raw, err := s.SyscallConn()
	if err != nil {
		return stats, false
	}
	var info *unix.TCPInfo
	if raw.Control(func(fd uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	}) != nil || err != nil {
		return stats, false
	}
	return kernelStats{
		Wire: Wire{
			SentBytes:       int64(info.Bytes_sent),
			ResentBytes:     int64(info.Bytes_retrans),
			ReceivedBytes:   int64(info.Bytes_received),
			SentPackets:     int64(info.Segs_out),
			ReceivedPackets: int64(info.Segs_in),
		},
		rtt:    time.Duration(info.Rtt) * time.Microsecond,
		minRTT: time.Duration(info.Min_rtt) * time.Microsecond,
	}, true
}
