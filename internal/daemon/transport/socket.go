package transport

import (
	"cmp"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// socket is the TCP connection beneath TLS.
type socket struct {
	*net.TCPConn
	counters *counters
	class    host.Class // live, until the handshake says otherwise
	counted  Wire       // how much of the kernel's totals is in counters; guarded by counters.mu
	// restarted is when its BBR last began. Only [Transport.keepProbing] uses it.
	restarted time.Time
	// watched is for [Transport.govern] alone.
	watched  watched
	lastRead atomic.Pointer[time.Time]
	// listening is false while this end is too busy to read.
	listening atomic.Bool

	// leastTrip is for [Transport.findLocalLinks] alone, which sets isLocal.
	leastTrip time.Duration
	isLocal   atomic.Bool

	upAt    time.Time
	ofLeaf  bool
	version host.Version
	// These are set if this node dialled it.
	dialled      string
	connectTook  time.Duration
	segmentBytes int
	stalled      atomic.Bool // see blackhole.go
}

// Read notes when bytes come. It does so beneath TLS, where even one record may take many seconds.
func (s *socket) Read(b []byte) (int, error) {
	s.listening.Store(true)
	n, err := s.TCPConn.Read(b)
	s.listening.Store(false)
	if n > 0 {
		s.lastRead.Store(new(time.Now()))
	}
	return n, err
}

// kernelStats is TCP's own account of a connection.
type kernelStats struct {
	Wire
	// minRTT is the lowest of the last five minutes, which may have been on another path. Both are zero until there is a sample.
	rtt, minRTT time.Duration
	timeouts    int // in a row, of the oldest segment that has not been acknowledged
	// Of what has been written, ackedBytes have arrived, in ackedPackets, and unsentBytes have yet to leave.
	// Only the packets count those that have come beyond a gap, as do dataPackets, which have been received with something in them.
	ackedBytes, ackedPackets, unsentBytes, dataPackets int64
	hasEnded                                           bool // an end has hung up
}

// roundTrip errs on the long side. The kernel has no sample if the first packet was sent twice, and an end has no TCP timestamps.
func (s *socket) roundTrip() time.Duration {
	stats, _ := s.kernelStats()
	return cmp.Or(stats.rtt, min(cmp.Or(s.connectTook, longestRoundTrip), longestRoundTrip))
}

// close resets the connection, so that the kernel does not go on sending stale
// bytes for minutes. An orderly close has had its chance by now.
func (s *socket) close() {
	s.counters.collect(s)
	_ = s.SetLinger(0) // fails only if the socket is closed already
	_ = s.Close()
}

// tuneSocket never fails: a slow link is better than none.
func (t *Transport) tuneSocket(_, _ string, raw syscall.RawConn) error {
	if err := tune(raw, t.maxPace); err != nil {
		t.warnBBR.Do(func() {
			t.counters.noBBR.Store(true)
			t.log.Warn("BBR IS UNAVAILABLE: on a link that loses 1% of packets, expect 2 Mbit/s or less. "+
				"On Linux, run `modprobe tcp_bbr` and add bbr to the sysctl net.ipv4.tcp_allowed_congestion_control", "error", err)
		})
	}
	return nil
}
