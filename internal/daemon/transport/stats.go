package transport

import (
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// PacketHeaderBytes is the IPv4 and TCP header, with timestamps.
const PacketHeaderBytes = 52

// Stats holds totals since the start, and the present state.
type Stats struct {
	// SentBytes and ReceivedBytes count frames' bodies, by [host.Topic].
	SentBytes, ReceivedBytes [topics]int64
	// Wire and Links are by [host.Class].
	Wire  [classes]Wire
	Links [classes]int

	RefusedHandshakes int64
	BBR               bool
}

// Wire is what the kernel counted, on Linux: TLS, handshakes and failed dials are included,
// and the true cost is [PacketHeaderBytes] more for each packet.
type Wire struct {
	SentBytes, ReceivedBytes     int64
	ResentBytes                  int64 // part of SentBytes
	SentPackets, ReceivedPackets int64
}

func (w *Wire) add(more Wire) {
	w.SentBytes += more.SentBytes
	w.ReceivedBytes += more.ReceivedBytes
	w.ResentBytes += more.ResentBytes
	w.SentPackets += more.SentPackets
	w.ReceivedPackets += more.ReceivedPackets
}

type counters struct {
	sent, received [topics]atomic.Int64
	refused        atomic.Int64
	noBBR          atomic.Bool

	mu   sync.Mutex
	wire [classes]Wire
}

// add counts what a failed dial cost.
func (c *counters) add(class host.Class, w Wire) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wire[class].add(w)
}

// collect adds what the kernel has counted on s since the last time.
func (c *counters) collect(s *socket) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, ok := s.kernelStats()
	if !ok {
		return
	}
	c.wire[s.class].add(Wire{
		SentBytes:     now.SentBytes - s.counted.SentBytes,
		ReceivedBytes: now.ReceivedBytes - s.counted.ReceivedBytes,
		ResentBytes:   now.ResentBytes - s.counted.ResentBytes,
		// The kernel counts packets in 32 bits, which wrap.
		SentPackets:     int64(uint32(now.SentPackets - s.counted.SentPackets)),
		ReceivedPackets: int64(uint32(now.ReceivedPackets - s.counted.ReceivedPackets)),
	})
	s.counted = now.Wire
}

// Stats may be called from any goroutine. It costs a system call for each link.
func (t *Transport) Stats() Stats {
	c := &t.counters
	stats := Stats{RefusedHandshakes: c.refused.Load(), BBR: !c.noBBR.Load()}
	for class := range host.Class(classes) {
		for _, s := range t.sockets(class) {
			c.collect(s)
			stats.Links[class]++
		}
	}
	for topic := range topics {
		stats.SentBytes[topic] = c.sent[topic].Load()
		stats.ReceivedBytes[topic] = c.received[topic].Load()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	stats.Wire = c.wire
	return stats
}

// sockets lists the connections of a class that are up.
func (t *Transport) sockets(class host.Class) []*socket {
	t.mu.Lock()
	defer t.mu.Unlock()
	var sockets []*socket
	for _, l := range t.links {
		if l.class == class && l.socket != nil && !l.ended {
			sockets = append(sockets, l.socket)
		}
	}
	return sockets
}
