package swarm

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A Link describes each depot's connection to the rest. The zero Link is as
// fast as the machine. There is no loss: a proxy above TCP cannot drop packets.
type Link struct {
	DownBytesPerSec int64         `json:"down_bytes_per_sec"`
	UpBytesPerSec   int64         `json:"up_bytes_per_sec"`
	RoundTrip       time.Duration `json:"round_trip_ns"` // depot to depot
}

// Cut separates the given nodes from all others, silently and in both
// directions. They still reach one another. To cut each off alone, call Cut
// once for each.
func (s *Swarm) Cut(nodes ...*Node) {
	s.net.change(func() {
		s.net.islands++
		for _, n := range nodes {
			n.site.island = s.net.islands
		}
	})
}

// Heal brings the given nodes back to those that were never cut off.
func (s *Swarm) Heal(nodes ...*Node) {
	s.net.change(func() {
		for _, n := range nodes {
			n.site.island = mainland
		}
	})
}

// Shape gives every node that exists now the same link.
func (s *Swarm) Shape(link Link) {
	s.net.delay.Store(int64(link.RoundTrip / 2))
	for _, n := range s.nodes {
		n.Shape(link)
	}
}

// Shape gives one node a link of its own. Between two nodes, the longer round trip counts.
func (n *Node) Shape(link Link) {
	n.site.down.SetLimit(limit(link.DownBytesPerSec))
	n.site.up.SetLimit(limit(link.UpBytesPerSec))
	n.site.delay.Store(int64(link.RoundTrip / 2))
}

// Traffic returns the bytes that the node has received from its peers and sent
// to them, counting TLS but not TCP and IP headers.
func (n *Node) Traffic() (received, sent int64) {
	return n.site.received.Load(), n.site.sent.Load()
}

func limit(bytesPerSec int64) rate.Limit {
	if bytesPerSec == 0 {
		return rate.Inf
	}
	return rate.Limit(bytesPerSec)
}

const mainland = 0

// A site is one node's place on the network.
type site struct {
	island         int  // sites reach each other only on the same island; guarded by network.mu
	dialOnly       bool // dials to it are never answered; guarded by network.mu
	down, up       *rate.Limiter
	received, sent atomic.Int64
	delay          atomic.Int64 // as the network's
}

// delayBetween is one way.
func (nw *network) delayBetween(a, b *site) time.Duration {
	return time.Duration(max(nw.delay.Load(), a.delay.Load(), b.delay.Load()))
}

// network knows who can reach whom, and owns the proxies' goroutines.
type network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	delay   atomic.Int64 // one way, as a time.Duration

	mu      sync.RWMutex
	sites   map[string]*site // by the address that the node listens on
	islands int
	changed chan struct{} // closed and replaced at each cut or heal
}

func newNetwork() *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{ctx: ctx, cancel: cancel, sites: map[string]*site{}, changed: make(chan struct{})}
}

// attach adds the node that listens on addr and dials through proxy.
func (nw *network) attach(addr string, proxy net.Listener) *site {
	s := &site{down: rate.NewLimiter(rate.Inf, chunkBytes), up: rate.NewLimiter(rate.Inf, chunkBytes)}
	nw.change(func() { nw.sites[addr] = s })
	context.AfterFunc(nw.ctx, func() { proxy.Close() })
	nw.running.Go(func() {
		for {
			conn, err := proxy.Accept()
			if err != nil {
				return
			}
			nw.running.Go(func() { nw.serve(s, conn) })
		}
	})
	return s
}

func (nw *network) change(f func()) {
	nw.mu.Lock()
	defer nw.mu.Unlock()
	f()
	close(nw.changed)
	nw.changed = make(chan struct{})
}

func (nw *network) site(addr string) *site {
	nw.mu.RLock()
	defer nw.mu.RUnlock()
	return nw.sites[addr]
}

// reachable also returns a channel that is closed when the answer may change.
func (nw *network) reachable(a, b *site) (bool, <-chan struct{}) {
	nw.mu.RLock()
	defer nw.mu.RUnlock()
	return a.island == b.island, nw.changed
}

// answers reports whether a dial from one site would reach the other now.
func (nw *network) answers(from, to *site) bool {
	nw.mu.RLock()
	defer nw.mu.RUnlock()
	return from.island == to.island && !to.dialOnly
}

// awaitPath blocks while a and b are cut apart. It reports false if ctx ended.
func (nw *network) awaitPath(ctx context.Context, a, b *site) bool {
	for {
		ok, changed := nw.reachable(a, b)
		if ok {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

func (nw *network) close() {
	nw.cancel()
	nw.running.Wait()
}
