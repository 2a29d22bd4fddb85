package transport

import (
	"context"
	"net"
	"syscall"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	// notSentBytes is how much the kernel takes before it can send it. Left
	// alone it would take megabytes, which Queued could not see.
	// It may also send it all at once, on every link, so a thin uplink gets less: down to minNotSentBytes.
	notSentBytes, minNotSentBytes = 32 << 10, 6 << 10
	// bytesPerAckByte: every two full packets draw a 66-byte acknowledgement the
	// other way. A 100 Mbit/s download so takes 2 Mbit/s of the uplink.
	bytesPerAckByte = 44
	// requestBytes: a bulk write this small is a request or a notice. Holding it
	// behind our uploads would stall our downloads, so it is charged like live.
	requestBytes = 512
)

// socket lies beneath TLS, and charges what passes to the node's pacers.
type socket struct {
	*net.TCPConn
	// Set by attach, after the handshake.
	ctx      context.Context
	class    host.Class
	up, down *pacer
	counters *counters

	counted Wire // how much of the kernel's totals is in counters; guarded by counters.mu

	// The reader's own.
	records records
	drained bool // the last read took all that had come
	wakeAt  int  // as the kernel was last told; 0 for any byte at all
}

// kernelStats is TCP's own account of a connection.
type kernelStats struct {
	Wire
	rtt, minRTT time.Duration
}

// attach starts pacing and counting the socket as part of l.
func (s *socket) attach(l *link) {
	s.ctx, s.class, s.up, s.down, s.counters = l.ctx, l.class, l.t.up, l.t.down, &l.t.counters
}

func (s *socket) Write(b []byte) (int, error) {
	s.charge(s.up, s.down, len(b))
	return s.TCPConn.Write(b)
}

func (s *socket) Read(b []byte) (int, error) {
	n, err := s.readRecords(b)
	s.charge(s.down, s.up, n)
	return n, err
}

func (s *socket) charge(forward, back *pacer, n int) {
	if s.ctx == nil {
		return
	}
	now := time.Now()
	back.note(now, n/bytesPerAckByte)
	if s.class == host.Live || n <= requestBytes {
		forward.note(now, n)
	} else if wait := forward.reserve(now, n); wait > 0 {
		sleep(s.ctx, wait)
	}
}

// close resets the connection, so that the kernel does not go on sending stale
// bytes for minutes. An orderly close has had its chance by now.
func (s *socket) close() {
	if s.counters != nil {
		s.counters.collect(s)
	}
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
