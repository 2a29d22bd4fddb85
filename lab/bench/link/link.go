// Package link gives a process a satellite link: real IP packets that are
// delayed, capped, lost and cut off.
//
// Each depot has a [Port], which is a network namespace whose only way out is a
// TUN device. The Port reads the packets that leave the namespace, holds each
// for as long as the link would, and sends it in a UDP datagram to the Port of
// the depot that it is for. That Port may be in the same process or on another
// machine, so one machine and many behave alike. The kernel's own TCP runs at
// both ends, and has to recover from each loss as it would on a real link.
//
// It needs Linux, and the right to make namespaces, which root has.
package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// mtu is the largest packet. In its UDP datagram it fills an Ethernet frame.
const mtu = 1472

// maxDials bounds a Port's dials at one time. Each takes a thread, and Go ends a
// process that has 10,000, which the clients of many stalled nodes could reach.
const maxDials = 16

// A Shape describes one depot's link. The zero Shape is a perfect link.
type Shape struct {
	DownBytesPerSec int64         `json:"down_bytes_per_sec"`
	UpBytesPerSec   int64         `json:"up_bytes_per_sec"`
	RoundTrip       time.Duration `json:"round_trip_ns"` // from depot to depot
	Jitter          time.Duration `json:"jitter_ns"`     // the most that is added to a round trip, at random
	Loss            float64       `json:"loss"`          // the share of packets lost, each way
	// Burst, unless it is 0, gathers those losses into spells of this length on average.
	Burst time.Duration `json:"burst_ns,omitempty"`
	// Handovers adds a short outage every [HandoverEvery].
	Handovers bool `json:"handovers,omitempty"`
	// Buffer is how much traffic the modem holds, if that is more than a round trip's.
	Buffer time.Duration `json:"buffer_ns,omitempty"`
}

// Named holds the links that Tideline's targets are stated for.
var Named = map[string]Shape{
	"none": {},
	"leo":  {DownBytesPerSec: 100e6 / 8, UpBytesPerSec: 15e6 / 8, RoundTrip: 90 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.01},
	"geo":  {DownBytesPerSec: 20e6 / 8, UpBytesPerSec: 3e6 / 8, RoundTrip: 1260 * time.Millisecond, Jitter: 40 * time.Millisecond, Loss: 0.01},
}

// Scaled returns the Shape with both of its speeds multiplied by a factor.
func (s Shape) Scaled(factor float64) Shape {
	s.DownBytesPerSec = int64(float64(s.DownBytesPerSec) * factor)
	s.UpBytesPerSec = int64(float64(s.UpBytesPerSec) * factor)
	return s
}

// Addr returns the address that a depot has inside its namespace.
func Addr(depot int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 200, byte((depot + 1) >> 8), byte(depot + 1)})
}

// depotAt undoes Addr. It returns -1 for an address that no depot has.
func depotAt(addr []byte) int {
	if addr[0] != 10 || addr[1] != 200 {
		return -1
	}
	return int(addr[2])<<8 + int(addr[3]) - 1
}

// Conditions say what a Port does with packets.
type Conditions struct {
	Shape Shape
	// Peers holds the UDP address of each depot's Port.
	Peers []netip.AddrPort
	// Groups holds a number for each depot, and packets pass only between depots
	// with equal numbers. If it is nil, all depots reach one another.
	Groups []int
	// Down drops every packet.
	Down bool
	// DialOnly drops attempts to connect to this depot, as a carrier's NAT does.
	DialOnly bool

	outside netip.AddrPort // see [Port.Download]
}

// route returns the UDP address of another Port, if packets pass between the two.
func (c *Conditions) route(self, other int) (addr netip.AddrPort, connects bool) {
	switch {
	case c.Down:
		return addr, false
	case other == outside:
		return c.outside, c.outside.IsValid()
	case other < 0 || other >= len(c.Peers):
		return addr, false
	}
	return c.Peers[other], c.Groups == nil || c.Groups[self] == c.Groups[other]
}

// A Port is one depot's namespace and its end of the link. It must be closed.
type Port struct {
	depot           int
	namespace, tun  *os.File
	udp             *net.UDPConn
	pumps           sync.WaitGroup
	received, sent  atomic.Int64
	outward, inward *queue
	dials           chan struct{} // holds one value for each dial under way

	changing   sync.Mutex
	conditions atomic.Pointer[Conditions]
}

// Open makes a depot's namespace, and listens for other Ports at a UDP address.
// No packet passes until [Port.Change] has given it its Peers.
func Open(depot int, listen string) (*Port, error) {
	conn, err := net.ListenPacket("udp4", listen)
	if err != nil {
		return nil, err
	}
	p := &Port{depot: depot, udp: conn.(*net.UDPConn), dials: make(chan struct{}, maxDials)}
	_ = p.udp.SetReadBuffer(4 << 20) // a smaller buffer only loses more of a burst
	p.namespace, p.tun, err = newNamespace(Addr(depot))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make a network namespace, which takes root: %w", err), conn.Close())
	}
	p.conditions.Store(new(Conditions))

	outward, inward := newQueue(), newQueue()
	p.outward, p.inward = outward, inward
	p.pumps.Go(func() { p.readOutward(outward) })
	p.pumps.Go(func() { p.readInward(inward) })
	// A packet that cannot be written is lost, like any other.
	p.pumps.Go(func() {
		outward.drain(func(pk packet) { _, _ = p.udp.WriteToUDPAddrPort(pk.data, pk.to) })
	})
	p.pumps.Go(func() {
		inward.drain(func(pk packet) {
			if depotAt(pk.data[sourceAt:]) != outside {
				p.received.Add(int64(len(pk.data)))
			}
			_, _ = p.tun.Write(pk.data)
		})
	})
	return p, nil
}

// UDPPort returns the port on which other Ports reach this one.
func (p *Port) UDPPort() uint16 { return p.udp.LocalAddr().(*net.UDPAddr).AddrPort().Port() }

// Namespace returns a path by which another process can enter the namespace.
func (p *Port) Namespace() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), p.namespace.Fd())
}

// Change alters the conditions for the packets that follow.
func (p *Port) Change(alter func(*Conditions)) {
	p.changing.Lock()
	defer p.changing.Unlock()
	next := *p.conditions.Load()
	alter(&next)
	p.conditions.Store(&next)
}

// Traffic returns the bytes that have crossed the link, headers and resends included.
func (p *Port) Traffic() (received, sent int64) { return p.received.Load(), p.sent.Load() }

// TakeLateness returns the most that a packet has been held beyond its time, since the last call.
func (p *Port) TakeLateness() time.Duration {
	return time.Duration(max(p.outward.lateness.Swap(0), p.inward.lateness.Swap(0)))
}

// Dial connects from inside the namespace. The address must not need a lookup.
func (p *Port) Dial(ctx context.Context, network, addr string) (conn net.Conn, err error) {
	select {
	case p.dials <- struct{}{}:
		defer func() { <-p.dials }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	err = p.Inside(func() error {
		conn, err = new(net.Dialer).DialContext(ctx, network, addr)
		return err
	})
	return conn, err
}

// Close ends the link. The namespace goes once nothing runs in it.
func (p *Port) Close() error {
	err := errors.Join(p.udp.Close(), p.tun.Close(), p.namespace.Close())
	p.pumps.Wait()
	return err
}

// Offsets in an IPv4 header.
const (
	protocolAt    = 9
	sourceAt      = 12
	destinationAt = 16
	headerBytes   = 20
)

func isIPv4(data []byte) bool { return len(data) >= headerBytes && data[0]>>4 == 4 }

// opensConnection reports whether an IPv4 packet is the first of a TCP connection.
func opensConnection(data []byte) bool {
	const tcp, flagsAt, syn, ack = 6, 13, 0x02, 0x10
	at := int(data[0]&0x0f)*4 + flagsAt
	return data[protocolAt] == tcp && at < len(data) && data[at]&(syn|ack) == syn
}

// readOutward takes packets from the namespace through the uplink and the sky.
func (p *Port) readOutward(q *queue) {
	defer close(q.packets)
	buffer, sky := make([]byte, mtu), newSky()
	for {
		n, err := p.tun.Read(buffer)
		if err != nil {
			return
		}
		data, c := buffer[:n], p.conditions.Load()
		if !isIPv4(data) {
			continue
		}
		other := depotAt(data[destinationAt:])
		to, connects := c.route(p.depot, other)
		if !connects {
			continue
		}
		sentAt, fits := q.transmit(time.Now(), n, c.Shape.UpBytesPerSec, c.Shape)
		if !fits {
			continue
		}
		if other != outside {
			p.sent.Add(int64(n))
		}
		if !sky.loses(c.Shape, sentAt) {
			q.hold(data, to, sentAt.Add(sky.flight(c.Shape)))
		}
	}
}

// readInward takes packets from other Ports through the downlink.
func (p *Port) readInward(q *queue) {
	defer close(q.packets)
	buffer := make([]byte, mtu)
	for {
		n, err := p.udp.Read(buffer)
		if err != nil {
			return
		}
		data, c := buffer[:n], p.conditions.Load()
		if !isIPv4(data) {
			continue
		}
		if _, connects := c.route(p.depot, depotAt(data[sourceAt:])); !connects || c.DialOnly && opensConnection(data) {
			continue
		}
		if arrivesAt, fits := q.transmit(time.Now(), n, c.Shape.DownBytesPerSec, c.Shape); fits {
			q.hold(data, netip.AddrPort{}, arrivesAt)
		}
	}
}
