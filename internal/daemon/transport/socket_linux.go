package transport

import (
	"errors"
	"math"
	"net"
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

// liftPace undoes the cap that [tune] has set.
func (s *socket) liftPace() {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, math.MaxInt32)
		})
	}
}

// kernelStats fails once the socket is closed.
func (s *socket) kernelStats() (stats kernelStats, ok bool) {
	raw, err := s.SyscallConn()
	if err != nil {
		return stats, false
	}
	_ = raw.Control(func(fd uintptr) { stats, ok = kernelStatsOf(int(fd)) })
	return stats, ok
}

func kernelStatsOf(fd int) (kernelStats, bool) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return kernelStats{}, false
	}
	if info.Min_rtt == math.MaxUint32 { // there is no sample
		info.Rtt, info.Min_rtt = 0, 0
	}
	return kernelStats{
		Wire: Wire{
			SentBytes:       int64(info.Bytes_sent),
			ResentBytes:     int64(info.Bytes_retrans),
			ReceivedBytes:   int64(info.Bytes_received),
			SentPackets:     int64(info.Segs_out),
			ReceivedPackets: int64(info.Segs_in),
		},
		rtt:      time.Duration(info.Rtt) * time.Microsecond,
		minRTT:   time.Duration(info.Min_rtt) * time.Microsecond,
		timeouts: int(info.Retransmits),

		ackedBytes: int64(info.Bytes_acked), ackedPackets: int64(info.Delivered), unsentBytes: int64(info.Notsent_bytes),
		dataPackets: int64(info.Data_segs_in), hasEnded: info.State != unix.BPF_TCP_ESTABLISHED,
	}, true
}

// synOptionBytes is how much longer a SYN's header is than [PacketHeaderBytes].
const synOptionBytes = 8

// retain keeps a socket open until the result is called, which returns what it has carried.
func retain(raw syscall.RawConn) (closeIt func() Wire) {
	held, err := -1, net.ErrClosed
	_ = raw.Control(func(fd uintptr) { held, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return func() Wire {
		if err != nil {
			return Wire{}
		}
		stats, _ := kernelStatsOf(held)
		_ = unix.Close(held)
		if stats.SentBytes == 0 { // its packets were all SYNs
			stats.SentBytes = stats.SentPackets * synOptionBytes
		}
		return stats.Wire
	}
}

// limitSegments must come before the connection opens. Zero lifts the limit.
func limitSegments(raw syscall.RawConn, bytes int) {
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, bytes) })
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
