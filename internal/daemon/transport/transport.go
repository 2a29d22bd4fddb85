// Package transport carries frames between depots over mutual TLS 1.3 on TCP.
//
// It keeps the promises of [host.Host] about links: a dial is answered within a
// bounded time, frames arrive in order, and each link ends with exactly one
// Down event. No call blocks on the network. Every queue is bounded: a slow
// consumer slows each sender alone, and a peer that stops reading is cut off.
//
// There are two classes of link. Live links join neighbours, and never wait here: the
// protocols pace what they send on them. Bulk links go to extra sources of a snapshot,
// and get the bandwidth that live links leave.
//
// Bulk is paced by a token bucket for each direction (pacer.go). If the operator has
// not said how fast the link is, a governor finds that from the queue in the modem (governor.go),
// for those and for the protocols. It sets one rate for all of a node's connections, and leaves congestion
// control to the kernel's BBR, which does not mistake a satellite link's lost packets for congestion.
//
// One goroutine drives a Transport: it waits on [Transport.Ready], takes events
// with [Transport.Next], and calls [Transport.Flush] after it has sent frames.
// The bytes are specified in docs/formats/transport.md.
//
// Lock order: Transport.mu, then pacer.mu or segmentLimit.mu. The lock of the counters is held alone.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
)

// classes is the number of values of [carriedAs].
const classes = 2

// Config says who a node is and what its link can carry.
type Config struct {
	Credential *credential.Credential
	// Listen is empty for a node that only dials.
	Listen string
	// The capacity of the node's link. Zero has it found.
	UplinkBytesPerSec, DownlinkBytesPerSec int64
	// The versions of the peer protocol to speak. Zero means this release's.
	OldestVersion, NewestVersion host.Version

	Log *slog.Logger
}

// Transport is a node's listener and all its links.
type Transport struct {
	credential *credential.Credential
	log        *slog.Logger
	listener   net.Listener
	up, down   *pacer
	maxPace    int64 // of any one socket, in bytes a second; zero if the uplink is not known
	counters   counters
	proxy      proxySetting
	segments   segmentLimit
	patient    atomic.Bool   // a live dial is connecting that may take all of [Transport.connectWithin]
	vainDials  atomic.Uint32 // how many of those have timed out, since a dial was quick
	rates      atomic.Pointer[host.Rates]

	oldestVersion, newestVersion host.Version

	ctx   context.Context // ends at Close
	stop  context.CancelFunc
	tasks sync.WaitGroup

	warnBBR                           sync.Once
	warnRefused, warnStale, warnProxy rate.Sometimes

	ready chan struct{}
	// greeting has the live link that is in its handshake with each dialled address, or was lately refused there, or the socket that is sounding it.
	greeting sync.Map

	mu        sync.Mutex
	lastID    host.Link
	links     map[host.Link]*link // until the Down event is taken
	accepted  [len(classNames)]int
	turns     []*link // those with a non-empty inbox, in the order they are served
	unflushed []*link // those to wake at the next Flush
}

// Listen starts accepting peers.
func Listen(cfg Config) (*Transport, error) {
	if cfg.Credential == nil {
		return nil, errors.New("listen for peers: no credential")
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	proxy, err := proxyFromEnvironment()
	if err != nil {
		return nil, err
	}
	if proxy.url != nil {
		cfg.Log.Info("dialling peers through a proxy", "proxy", proxy.url.Scheme+"://"+proxy.url.Host, "except", proxy.except)
	}
	t := &Transport{
		proxy:       proxy,
		warnProxy:   rate.Sometimes{Interval: time.Minute},
		credential:  cfg.Credential,
		log:         cfg.Log,
		maxPace:     int64(linkShare * float64(cfg.UplinkBytesPerSec)),
		up:          newPacer(cfg.UplinkBytesPerSec),
		down:        newPacer(cfg.DownlinkBytesPerSec),
		warnRefused: rate.Sometimes{Interval: time.Minute},
		warnStale:   rate.Sometimes{Interval: time.Minute},
		ready:       make(chan struct{}, 1),
		links:       make(map[host.Link]*link),

		oldestVersion: cmp.Or(cfg.OldestVersion, host.OldestVersion),
		newestVersion: cmp.Or(cfg.NewestVersion, host.NewestVersion),
	}
	// Accepted sockets inherit the listener's options. Multipath TCP, which Go
	// would choose, supports only some of them.
	config := net.ListenConfig{Control: t.tuneSocket}
	config.SetMultipathTCP(false)
	if cfg.Listen != "" {
		if t.listener, err = config.Listen(context.Background(), "tcp", cfg.Listen); err != nil {
			return nil, fmt.Errorf("listen for peers: %w", err)
		}
	}
	t.rates.Store(new(host.Rates))
	t.ctx, t.stop = context.WithCancel(context.Background())
	if t.listener != nil {
		t.tasks.Go(t.acceptAll)
	}
	t.tasks.Go(t.watchStalls)
	if cfg.UplinkBytesPerSec > 0 {
		t.tasks.Go(t.keepProbing)
	}
	if g := newGovernor(cfg.UplinkBytesPerSec > 0, cfg.DownlinkBytesPerSec > 0); !g.ways[up].isTold || !g.ways[down].isTold {
		t.tasks.Go(func() { t.govern(g) })
	}
	return t, nil
}

// Addr is where the node listens, with the port filled in. It is empty if the node only dials.
func (t *Transport) Addr() string {
	if t.listener == nil {
		return ""
	}
	return t.listener.Addr().String()
}

// Close drops every link and waits for all goroutines. It may be called twice.
func (t *Transport) Close() error {
	t.mu.Lock()
	t.stop() // under the lock, so that Dial starts nothing once we are waiting
	t.mu.Unlock()
	var err error
	if t.listener != nil {
		err = t.listener.Close()
	}
	t.tasks.Wait()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		return fmt.Errorf("stop listening for peers: %w", err)
	}
	return nil
}

// Dial is [host.Host.Dial].
func (t *Transport) Dial(addr string, class host.Class) host.Link {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.addLink(carriedAs(class))
	if t.ctx.Err() != nil {
		t.end(l)
	} else {
		t.tasks.Go(func() { t.dial(l, addr, class) })
	}
	return l.id
}

// Send queues a frame until the next [Transport.Flush].
func (t *Transport) Send(id host.Link, frame host.Frame) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[id]
	if l == nil || l.ended {
		return
	}
	err := l.enqueue(frame)
	if err != nil {
		t.log.Warn("closing a link", "link", id, "error", err)
		l.abort()
	}
}

// Flush starts sending. Waiting for it lets the frames of one turn of the loop
// share a TLS record and a packet, which cost 74 bytes more than their content.
func (t *Transport) Flush() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, l := range t.unflushed {
		l.unflushed = false
		signal(l.wake)
	}
	clear(t.unflushed)
	t.unflushed = t.unflushed[:0]
}

// Queued is [host.Host.Queued]. The kernel may hold about [notSentBytes] more.
func (t *Transport) Queued(id host.Link) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[id]; l != nil {
		return int(l.queuedBytes.Load())
	}
	return 0
}

// Departed is [host.Host.Departed].
func (t *Transport) Departed(id host.Link) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[id]; l != nil {
		return l.departedBytes.Load()
	}
	return 0
}

// Quiet is [host.Host.Quiet].
func (t *Transport) Quiet(id host.Link) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.links[id]; l != nil && l.socket != nil {
		return time.Since(*l.socket.lastRead.Load()) // the handshake has read from it
	}
	return host.Forever
}

// CloseLink is [host.Host.Close].
func (t *Transport) CloseLink(id host.Link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.links[id]
	if l == nil || l.dismissed {
		return
	}
	l.dismissed = true
	t.end(l)
	if l.socket == nil {
		l.abort() // still dialling
	} else {
		close(l.closing)
	}
}

// signal wakes whoever waits on c, which has room for one, without blocking.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
