package transport

import (
	"errors"
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tune caps the socket's pace, unless maxBytesPerSec is zero. BBR leaves its first
// phase only once it has filled the link for some round trips, which a sender that
// paces itself never lets it do. Left alone it would send every burst at three
// times the link's speed, and a short queue would drop much of it.
func tune(raw syscall.RawConn, maxBytesPerSec int64) error {
	var err error
	notSent := notSentBytes
	if maxBytesPerSec > 0 {
		notSent = int(min(max(maxBytesPerSec/50, minNotSentBytes), notSentBytes)) // 20 ms
	}
	controlErr := raw.Control(func(fd uintptr) {
		if maxBytesPerSec > 0 && maxBytesPerSec <= math.MaxInt32 {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(maxBytesPerSec)) // only saves resending
		}
		err = errors.Join(
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, notSent))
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
	controlErr := raw.Control(func(fd uintptr) {
		info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if controlErr != nil || err != nil {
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

// restartBBR keeps the connection's window. Setting BBR where it is set already would do nothing.
func (s *socket) restartBBR() error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"),
			unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr"))
	})
	return errors.Join(controlErr, err)
}
