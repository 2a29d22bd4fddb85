package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Some tunnels drop packets that are too large for them, and the message that should say so is filtered out
// (RFC 2923). A link then comes up, and dies at its first large frame, as does each that follows it. Linux can probe for the
// size, but only by a setting for the whole machine, and it does not let an open connection's segments be made smaller.
//
// So when a link stalls, the node opens a second connection to the same address. If that works and the link still dies, small
// packets pass where the link's did not. The node's next connections then have smaller segments. Either end's limit holds in
// both directions. Other faults can look the same, and a wrong guess costs 0.7% in headers. See journal 161.

// segmentLimit is the largest TCP segment of new connections.
type segmentLimit struct {
	mu    sync.Mutex
	bytes int // zero leaves it to the kernel
	until time.Time
}

func (g *segmentLimit) limit() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.bytes
}

// watchStalls asks for a second opinion on each link that this node dialled, once in each stall.
func (t *Transport) watchStalls() {
	for sleep(t.ctx, stallCheck) {
		t.widenSegments(time.Now())
		t.findLocalLinks()
		for _, s := range t.sockets(host.Live) {
			switch {
			case s.dialled == "" || !s.mayBeTunnelled():
			case !s.isStalled():
				s.stall.Store(nil)
			case s.stall.Load() == nil:
				stall := &stall{age: time.Since(s.upAt)}
				s.stall.Store(stall)
				t.tasks.Go(func() {
					if second, _, err := t.connect(t.ctx, s.dialled, host.Live); err == nil {
						stall.pathWorks.Store(true)
						second.close()
					}
				})
			case s.ofLeaf && s.isBlackHoled():
				s.close() // a leaf that still hears its upstream would keep it for minutes
			}
		}
	}
}

func (s *socket) mayBeTunnelled() bool { return !s.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() }

// watchHandshake is for a path so narrow that no link comes up, since the peer's certificate is dropped. A paused peer
// is as silent as that. So the path is blamed only if the peer answers in the least segments, and still not on this socket.
func (t *Transport) watchHandshake(ctx context.Context, s *socket, class host.Class, giveUp func()) {
	staysSilent := func() bool { return sleep(ctx, stallQuiet+s.roundTrip()) && s.lastRead.Load() == nil }
	if staysSilent() && t.answersInLeastSegments(ctx, s.dialled, class) && staysSilent() {
		t.narrowTo(leastSegmentBytes, s.dialled)
		giveUp()
	}
}

// answersInLeastSegments begins a handshake, and hangs up as soon as the peer says anything.
func (t *Transport) answersInLeastSegments(ctx context.Context, addr string, class host.Class) bool {
	s, stream, err := t.connectWith(ctx, addr, host.Live, leastSegmentBytes)
	if err != nil {
		return false
	}
	_, _, _ = t.handshake(ctx, s, hangsUp{stream}, tls.Client, t.protocolsFor(class)) // it fails, and closes s
	return s.lastRead.Load() != nil
}

// hangsUp is a stream that ends with the first bytes to come.
type hangsUp struct{ net.Conn }

func (h hangsUp) Read(b []byte) (int, error) {
	_, _ = h.Conn.Read(b)
	return 0, net.ErrClosed
}

// isStalled reports that a live link's heartbeats have stopped, in one direction or the other.
// A node that is overloaded leaves them unread, which says nothing of the path.
func (s *socket) isStalled() bool {
	stats, ok := s.kernelStats()
	if !ok {
		return s.stall.Load() != nil
	}
	isSilent := time.Since(*s.lastRead.Load()) > s.stallShowsAfter()+cmp.Or(stats.minRTT, s.roundTrip())
	return stats.timeouts >= stallTimeouts || isSilent && s.listening.Load()
}

// isBlackHoled reports that what this node sends has long gone unacknowledged, though a second connection has worked.
func (s *socket) isBlackHoled() bool {
	stall := s.stall.Load()
	stats, _ := s.kernelStats()
	return stats.timeouts >= stallTimeouts && stall.pathWorks.Load() && time.Since(s.upAt) > stall.age+leafStallQuiet
}

func (s *socket) stallShowsAfter() time.Duration {
	if s.ofLeaf {
		return leafStallQuiet
	}
	return stallQuiet
}

// narrowSegments is called as a link ends, before the node can dial another.
func (t *Transport) narrowSegments(s *socket) {
	stall := s.stall.Load()
	if stall == nil || !stall.pathWorks.Load() {
		return
	}
	bytes := smallSegmentBytes
	if s.segmentBytes != 0 && stall.age < stallsAtOnce+s.stallShowsAfter() { // the frame that killed the last link has killed this one too
		bytes = leastSegmentBytes
	}
	t.narrowTo(bytes, s.dialled)
}

func (t *Transport) narrowTo(bytes int, addr string) {
	g := &t.segments
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes == 0 || bytes < g.bytes {
		t.log.Info("a link died though its peer answers; the path may drop large packets, so new links will use smaller ones", "addr", addr, "segment_bytes", bytes)
		t.setSegments(bytes)
		g.until = time.Now().Add(smallSegmentsLast)
	}
}

// widenSegments lets new connections try large segments again. Those that are open keep theirs.
func (t *Transport) widenSegments(now time.Time) {
	g := &t.segments
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes != 0 && now.After(g.until) {
		t.setSegments(0)
	}
}

// setSegments needs the limit's lock. Accepted sockets inherit it from the listener.
func (t *Transport) setSegments(bytes int) {
	if t.segments.bytes = bytes; t.listener == nil {
		return
	}
	if raw, err := t.listener.(*net.TCPListener).SyscallConn(); err == nil {
		limitSegments(raw, bytes)
	}
}
