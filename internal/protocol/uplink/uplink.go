// Package uplink is a node's one sender of bulk data, and shares out its upload between that and live changes.
//
// Live changes and votes are never held back to save bandwidth. Bulk data gets what they leave, through a token bucket
// that is refilled at every tick. A protocol has a [Queue] for each link and [Class], and says only that it has something
// to send. [Uplink.Serve] decides when. A piece leaves once all of these hold:
//
//   - the bucket has credit, and it is its queue's turn by the weights in class.go, unless the peer is on the local network;
//   - the link's own queue is short, so that live frames wait behind little;
//   - the queue's window, if it has one, is open.
//
// The package also turns the live load into two signals: how long to gather changes before sending
// them, and how strongly neighbours should prefer another source.
package uplink

import (
	"cmp"
	"math"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	// usableShare of the uplink is payload. Headers take 5%, resending 1% or more,
	// and acknowledging a download as fast as the upload up to 5%. Live changes
	// share their links with bulk data, so any overrun adds to their lag. See journals 32 and 201.
	usableShare = 0.88
	// packetBytes is the headers of IP, TCP and TLS, and an acknowledgement of a like packet from the other end.
	packetBytes = 130
	// News of what a node holds may take newsShare of its uplink in packets of its own. See journal 201.
	newsShare, longestNewsGap = 0.01, 500 * time.Millisecond
	// leastShare goes to bulk data however heavy the live traffic is.
	leastShare = 0.1
	// burst is how much unused time bulk data may make up for.
	burst = 60 * time.Millisecond

	// maxHold is the longest that live changes wait for company on a short path. It is reached when
	// they would fill heavyShare of the uplink, at bytesPerChange each. See journal 32.
	maxHold        = 200 * time.Millisecond
	heavyShare     = 0.1
	bytesPerChange = 10
	// From modestChangesPerSec on they wait for holdTrips round trips, up to longPathHold. That is
	// half the time between heartbeats, so every other frame shares a packet with one. See journal 202.
	modestChangesPerSec, holdTrips, longPathHold = 400, 3, 250 * time.Millisecond
	// typicalCapacity, 15 Mbit/s, stands in for an uplink that is not known. It
	// also caps a faster one when batching, which saves CPU as well as bytes.
	typicalCapacity = 15e6 / 8

	// A node's price is evenPrice times its load, which evens out the relaying.
	// A steeper price makes subscribers flap once every uplink is busy. See journals 7 and 75.
	evenPrice = 600 * time.Millisecond

	meterWindow = time.Second
)

// Uplink is one node's upload. It belongs to the loop.
type Uplink struct {
	host     host.Host
	told     float64 // bytes a second, or zero
	capacity float64 // that, or else what the host has found; zero if unknown
	live     Meter   // bytes sent, other than bulk data
	changes  Meter   // changes that have become available to send
	credit   float64 // bytes of bulk data that may be sent now
	tickedAt time.Time

	awake, scratch []*Queue
	rooms          map[host.Link]*room
	// servedUpTo is the latest turn that has been served. See [Queue.turn].
	servedUpTo float64
	isServing  bool
}

// New returns an uplink of that capacity. With zero it goes by [host.Host.Rates], and until
// those are found, only the links' own queues and the windows hold bulk data back.
func New(h host.Host, bytesPerSec int64) *Uplink {
	return &Uplink{host: h, told: float64(bytesPerSec), capacity: float64(bytesPerSec), tickedAt: h.Now(), rooms: map[host.Link]*room{}}
}

// Tick refills the bucket, and measures the links.
func (u *Uplink) Tick() {
	u.capacity = cmp.Or(u.told, u.host.Rates().Up)
	u.sizeRooms()
	now := u.host.Now()
	elapsed := now.Sub(u.tickedAt)
	u.tickedAt = now
	u.live.Tick(elapsed)
	u.changes.Tick(elapsed)
	spare := max(usableShare*u.capacity-u.live.PerSec, leastShare*u.capacity)
	depth := max(burst, min(elapsed, meterWindow))
	u.credit = min(u.credit+spare*elapsed.Seconds(), spare*depth.Seconds())
}

// NoteLive counts bytes that were sent without waiting for the bucket.
func (u *Uplink) NoteLive(bytes int) { u.live.Add(bytes) }

// NotePacket counts what a small packet costs beyond its frames.
func (u *Uplink) NotePacket() { u.live.Add(packetBytes) }

// NewsGap is the least time between packets that carry only news, on each of so many links.
func (u *Uplink) NewsGap(links int) time.Duration {
	seconds := float64(links*packetBytes) / (newsShare * u.BytesPerSec())
	return min(time.Duration(seconds*float64(time.Second)), longestNewsGap)
}

// NoteChange counts a change that neighbours may want.
func (u *Uplink) NoteChange() { u.changes.Add(1) }

// BytesPerSec is the capacity, or that of a typical satellite link if it is unknown.
func (u *Uplink) BytesPerSec() float64 {
	if u.capacity == 0 {
		return typicalCapacity
	}
	return u.capacity
}

// KnownBytesPerSec is the capacity that the node has been told, or zero.
func (u *Uplink) KnownBytesPerSec() float64 { return u.told }

// Hold is the time between live frames on a link. A frame costs a hundred bytes
// and more before its first change, and a system call at each end. The square root
// shares a rise in traffic evenly between more frames and fuller ones.
//
// A long path is held for longer, even at a modest rate. It is likely to be paid for by the byte, most
// of which would be headers, and nobody who uses it counts on milliseconds.
func (u *Uplink) Hold(roundTrip time.Duration) time.Duration {
	heavy := heavyShare * min(u.BytesPerSec(), typicalCapacity) / bytesPerChange
	forLoad := float64(maxHold) * math.Sqrt(min(1, u.changes.PerSec/heavy))
	forBill := float64(min(holdTrips*roundTrip, longPathHold)) * min(1, u.changes.PerSec/modestChangesPerSec)
	return time.Duration(max(forLoad, forBill))
}

// Price is the delay that neighbours should accept to spare this node.
func (u *Uplink) Price() time.Duration {
	load := min(u.live.PerSec/u.BytesPerSec(), 2)
	return time.Duration(load * float64(evenPrice))
}

// Meter is a rate, smoothed over about a second.
type Meter struct {
	PerSec float64
	count  float64
}

// Add counts n more.
func (m *Meter) Add(n int) { m.count += float64(n) }

// Tick brings PerSec up to date.
func (m *Meter) Tick(elapsed time.Duration) {
	m.PerSec = (m.PerSec*meterWindow.Seconds() + m.count) / (meterWindow + elapsed).Seconds()
	m.count = 0
}
