package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Some tunnels drop packets that are too large for them, and the message that should say so is filtered out
// (RFC 2923). A link then comes up, and dies at its first large frame, as does each that follows it. Linux can probe for the
// size, but only by a setting for the whole machine, and it does not let an open connection's segments be made smaller.
//
// So when a link stalls, the node *sounds* the path: it opens a second connection, on which each end sends some full packets and then
// one byte. If the byte overtakes those and they stay away, its next connections have smaller segments. Either end's limit holds in both directions.
// Only the kernels can make such a gap, so a peer that is slow, paused or turning callers away is not taken for a narrow path. See journals 161 and 1040.

// A sounding begins with soundingByte, where TLS would begin with 0x16.
const soundingByte = 0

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

// watchStalls sounds the path of each link that this node dialled, once in each stall.
func (t *Transport) watchStalls() {
	for sleep(t.ctx, stallCheck) {
		t.widenSegments(time.Now())
		t.findLocalLinks()
		for _, s := range t.sockets(host.Live) {
			switch {
			case s.dialled == "" || !s.mayBeTunnelled():
			case !s.isStalled():
				s.stalled.Store(false)
			case !s.stalled.Swap(true):
				t.tasks.Go(func() { t.sound(s) })
			}
		}
	}
}

// sound narrows the segments if a stalled link's path proves to drop its large packets.
func (t *Transport) sound(link *socket) {
	if !t.dropsLargePackets(link) || !link.isStalled() {
		return
	}
	if link.segmentBytes == 0 {
		t.narrowTo(smallSegmentBytes, link.dialled)
	} else {
		t.narrowTo(leastSegmentBytes, link.dialled)
	}
	if stats, _ := link.kernelStats(); link.ofLeaf && stats.timeouts >= stallTimeouts {
		link.close() // a leaf that still hears its upstream would keep it for minutes
	}
}

func (t *Transport) dropsLargePackets(link *socket) bool {
	s, stream, err := t.connectWith(t.ctx, link.dialled, host.Live, link.segmentBytes)
	if err != nil {
		return false
	}
	defer s.close()
	defer context.AfterFunc(t.ctx, s.close)()
	defer t.greeting.CompareAndDelete(link.dialled, s)
	before, _ := s.kernelStats()
	sendSounding(stream)
	// The path is blamed once a gap has lasted from gapAt for long enough to send a lost packet again.
	for began, gapAt := time.Now(), (time.Time{}); sleep(t.ctx, host.TickEvery); {
		at := time.Now()
		now, ok := s.kernelStats()
		switch {
		case !ok, now.ReceivedBytes-before.ReceivedBytes > soundingBytes:
			return false
		// A peer of protocol 11 hangs up on a sounding. That it answers at all is the only evidence about what it sends.
		case now.hasEnded && link.version >= host.Version12:
			return false
		case !now.hasEnded && !now.hasGapSince(before):
			if gapAt = (time.Time{}); at.Sub(began) > stallQuiet+handshakeTrips*s.roundTrip() {
				return false
			}
		case gapAt.IsZero():
			gapAt = time.Now()
			t.greeting.LoadOrStore(link.dialled, s) // a dial meanwhile would only make another link that dies
		case at.Sub(gapAt) > soundingTakes+2*s.roundTrip():
			return true
		}
	}
	return false
}

// hasGapSince reports that in one direction a packet has arrived, but not the first that was sent.
func (k kernelStats) hasGapSince(before kernelStats) bool {
	return k.ackedPackets > before.ackedPackets && k.ackedBytes == before.ackedBytes ||
		k.dataPackets > before.dataPackets && k.ReceivedBytes == before.ReceivedBytes
}

func sendSounding(w io.Writer) {
	_, _ = w.Write(slices.Repeat([]byte{soundingByte}, soundingBytes)) // the other end goes by what comes
	_, _ = w.Write([]byte{soundingByte})
}

var errSounded = errors.New("it has only sounded the path")

// mayBeSounded is an accepted connection, which answers a sounding in place of a handshake.
type mayBeSounded struct {
	net.Conn
	hasBegun bool
}

func (c *mayBeSounded) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n == 0 || c.hasBegun {
		return n, err
	}
	if c.hasBegun = true; b[0] != soundingByte {
		return n, err
	}
	sendSounding(c.Conn)
	_, _ = io.CopyN(io.Discard, c.Conn, 2*soundingBytes) // until the other end hangs up
	return 0, errSounded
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
		return s.stalled.Load()
	}
	isSilent := time.Since(*s.lastRead.Load()) > s.stallShowsAfter()+cmp.Or(stats.minRTT, s.roundTrip())
	return stats.timeouts >= stallTimeouts || isSilent && s.listening.Load()
}

func (s *socket) stallShowsAfter() time.Duration {
	if s.ofLeaf {
		return leafStallQuiet
	}
	return stallQuiet
}

func (t *Transport) narrowTo(bytes int, addr string) {
	g := &t.segments
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.bytes == 0 || bytes < g.bytes {
		t.log.Info("a link has stalled though its peer answers; the path may drop large packets, so new links will use smaller ones", "addr", addr, "segment_bytes", bytes)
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
