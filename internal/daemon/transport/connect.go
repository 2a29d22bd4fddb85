package transport

import (
	"context"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// connect opens a connection to a peer, through the proxy if there is one. The stream leads
// to the peer, and the socket beneath it to the first hop.
func (t *Transport) connect(ctx context.Context, addr string, class host.Class) (s *socket, stream net.Conn, err error) {
	return t.connectWith(ctx, addr, class, t.segments.limit())
}

func (t *Transport) connectWith(ctx context.Context, addr string, class host.Class, segmentBytes int) (s *socket, stream net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, t.connectWithin())
	defer cancel()
	hop := &firstHop{t: t, segmentBytes: segmentBytes}
	// The mesh repeats a live dial that is not answered. The kernel need not go on repeating every one of those too.
	if class == host.Live {
		if t.patient.CompareAndSwap(false, true) {
			defer t.patient.Store(false)
		} else {
			hop.dialer.Timeout = briefConnectTimeout
		}
	}
	if stream, err = t.proxy.dial(ctx, hop, addr); err != nil {
		if class == host.Live && hop.dialer.Timeout == 0 && os.IsTimeout(err) {
			t.vainDials.Add(1)
		}
		t.counters.add(class, hop.tries.close())
		return nil, nil, err
	}
	if hop.socket.connectTook < connectTimeout {
		t.vainDials.Store(0)
	}
	hop.tries.close()              // the socket counts for itself
	hop.socket.lastRead.Store(nil) // only a proxy has spoken so far
	return hop.socket, stream, nil
}

func (t *Transport) connectWithin() time.Duration {
	return connectTimeout << (t.vainDials.Load() % (mostConnectDoublings + 1))
}

// firstHop opens the TCP connection of one dial, and keeps the socket, which a proxy's dialer would hide.
type firstHop struct {
	t            *Transport
	dialer       net.Dialer
	segmentBytes int
	socket       *socket
	tries        tries
}

func (h *firstHop) Dial(network, addr string) (net.Conn, error) {
	return h.DialContext(context.Background(), network, addr)
}

func (h *firstHop) DialContext(ctx context.Context, network, addr string) (net.Conn, error) {
	h.dialer.Control = func(network, addr string, raw syscall.RawConn) error {
		h.tries.add(raw)
		limitSegments(raw, h.segmentBytes)
		return h.t.tuneSocket(network, addr, raw)
	}
	began := time.Now()
	conn, err := h.dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	h.socket = &socket{TCPConn: conn.(*net.TCPConn), counters: &h.t.counters, segmentBytes: h.segmentBytes, connectTook: time.Since(began)}
	return h.socket, nil
}

// tries holds a dial's sockets open, so that their packets can be counted if it fails.
// A host with several addresses has several, and the dialer may try two at once.
type tries struct {
	mu      sync.Mutex
	closers []func() Wire
	closed  bool
}

func (t *tries) add(raw syscall.RawConn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.closers = append(t.closers, retain(raw))
	}
}

// close returns what the kernel counted on them.
func (t *tries) close() (total Wire) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closed = true
	for _, closeOne := range t.closers {
		total.add(closeOne())
	}
	return total
}
