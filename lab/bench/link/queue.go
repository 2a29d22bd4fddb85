package link

import (
	"bytes"
	"net/netip"
	"sync/atomic"
	"time"
)

const (
	// maxHeld is more packets than the fastest link has in flight.
	maxHeld = 16 << 10
	// A modem's buffer holds at least one round trip of traffic, and this many packets.
	minBufferPackets = 32
)

type packet struct {
	data []byte
	to   netip.AddrPort
	due  time.Time
}

// A queue is one direction of a link. Packets leave it in the order they came.
type queue struct {
	packets chan packet
	// idleAt is when the modem will have sent all that it has been given.
	idleAt time.Time
	// lateness is the most nanoseconds by which the machine has delayed a packet.
	lateness atomic.Int64
}

func newQueue() *queue { return &queue{packets: make(chan packet, maxHeld)} }

// transmit returns when the modem will have sent a packet, or false if its
// buffer is full and the packet is dropped.
func (q *queue) transmit(now time.Time, size int, bytesPerSec int64, shape Shape) (done time.Time, fits bool) {
	if bytesPerSec == 0 {
		return now, true
	}
	timeFor := func(size int) time.Duration { return time.Duration(size) * time.Second / time.Duration(bytesPerSec) }
	if q.idleAt.Before(now) {
		q.idleAt = now
	}
	if q.idleAt.Sub(now) > max(shape.RoundTrip, shape.Buffer, timeFor(minBufferPackets*mtu)) {
		return now, false
	}
	q.idleAt = q.idleAt.Add(timeFor(size))
	return q.idleAt, true
}

func (q *queue) hold(data []byte, to netip.AddrPort, due time.Time) {
	q.packets <- packet{bytes.Clone(data), to, due}
}

// drain delivers each packet when it is due, until the queue is closed.
func (q *queue) drain(deliver func(packet)) {
	var due time.Time // a packet cannot pass the one before it
	for pk := range q.packets {
		if pk.due.After(due) {
			due = pk.due
		}
		time.Sleep(time.Until(due))
		q.lateness.Store(max(q.lateness.Load(), int64(time.Since(due))))
		deliver(pk)
	}
}
