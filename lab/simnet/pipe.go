package simnet

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	packetBytes     = 1400
	segmentBytes    = 16 << 10 // links take turns in pieces this large,
	thinBytesPerSec = 64_000   // but a packet at a time on an uplink that is thinner than this
	minWindowBytes  = 64 << 10
	maxWindowBytes  = 4 << 20
	maxQueuedBytes  = 64 << 20 // beyond this a queue has run away
	linger          = time.Second
	minTimeout      = 200 * time.Millisecond // TCP's least wait to send again
)

type segmentKind uint8

const (
	framePart segmentKind = iota
	frameEnd
	opening
	closing
)

type segment struct {
	kind  segmentKind
	bytes int
	frame host.Frame // if frameEnd
}

// pipe is one node's end of a link, and all that this end has sent: a segment
// waits for the uplink, travels, waits for the far downlink, and is delivered.
type pipe struct {
	node   *Node
	link   host.Link
	class  host.Class
	back   *pipe // the other end; nil while dialling
	run    int   // the node's count of crashes when the link was made
	closed bool
	peer   host.Peer // as the handler is told

	queued       fifo[segment]
	queuedBytes  int
	departed     int64
	leaving      segment
	travelling   fifo[segment] // the first `landed` of them are at the far downlink
	landed       int
	lastLanding  time.Duration
	lastDelivery time.Duration
	flightBytes  int // sent and not yet delivered

	sending, receiving bool // in line at the uplink, at the far downlink
	stalled            bool // listed in node.stalled
}

func (p *pipe) send(s segment) {
	p.queued.push(s)
	p.queuedBytes += s.bytes
	p.resume()
}

func (p *pipe) hangUp() {
	if p.back != nil {
		p.send(segment{kind: closing})
	}
}

func (p *pipe) discard() { p.queued, p.queuedBytes = fifo[segment]{}, 0 }

// resume puts the pipe in line wherever it has work, unless a cut stops it.
func (p *pipe) resume() {
	if !p.sending && p.queued.len() > 0 && p.flightBytes < p.windowBytes() && p.passable() {
		p.sending = true
		p.node.uplink.join(p)
	}
	if !p.receiving && p.landed > 0 && p.passable() {
		p.receiving = true
		p.back.node.downlink.join(p)
	}
}

func (p *pipe) passable() bool {
	if p.node.world.Reaches(p.node, p.back.node) {
		return true
	}
	if !p.stalled {
		p.stalled = true
		p.node.stalled = append(p.node.stalled, p)
	}
	return false
}

// windowBytes is what may be in flight: enough to fill the path, and little
// enough that a slow or paused receiver shows in the sender's Queued.
func (p *pipe) windowBytes() int {
	from, to := &p.node.Path, &p.back.node.Path
	rate := from.UplinkBytesPerSec
	if down := to.DownlinkBytesPerSec; rate == 0 || down != 0 && down < rate {
		rate = down
	}
	if rate == 0 {
		return maxWindowBytes
	}
	return minWindowBytes + int(float64(4*rate)*max(from.Delay, to.Delay).Seconds())
}

func (p *pipe) beginSend() (bytes int) {
	most := segmentBytes
	if rate := p.node.Path.UplinkBytesPerSec; 0 < rate && rate < thinBytesPerSec {
		most = packetBytes
	}
	switch {
	case p.queued.len() == 0: // discarded while in line
		p.leaving = segment{}
	case p.queued.first().bytes > most:
		p.queued.first().bytes -= most
		p.leaving = segment{bytes: most}
	default:
		p.leaving = p.queued.pop()
	}
	return p.leaving.bytes
}

func (p *pipe) endSend() {
	w, s := p.node.world, p.leaving
	p.leaving, p.sending = segment{}, false
	p.queuedBytes = max(0, p.queuedBytes-s.bytes) // a discard may have counted it already
	p.departed += int64(s.bytes)
	p.flightBytes += s.bytes
	p.travelling.push(s)
	p.lastLanding = max(p.lastLanding, w.now+w.transit(p.node, p.back.node, s.bytes/packetBytes+1))
	w.After(p.lastLanding-w.now, func() {
		p.landed++
		p.resume()
	})
	p.resume()
}

func (p *pipe) beginReceive() (bytes int) { return p.travelling.first().bytes }

func (p *pipe) endReceive() {
	s := p.travelling.pop()
	p.landed--
	p.receiving = false
	if to := p.back.node; to.paused && !p.back.closed {
		to.backlog.push(func() { p.deliver(s) })
		p.resume()
		return
	}
	p.deliver(s)
}

func (p *pipe) deliver(s segment) {
	p.flightBytes -= s.bytes
	p.lastDelivery = p.node.world.now
	end, to := p.back, p.back.node
	switch {
	case s.kind == opening:
		to.accept(end)
	case end.closed || end.link == 0:
		// A machine answers bytes for a connection that it has lost with a reset.
		if to.Running() && !p.closed && end.queued.len()+end.travelling.len() == 0 {
			end.hangUp()
		}
	case s.kind == closing:
		end.closed = true
		end.discard()
		delete(to.links, end.link)
		to.handler.LinkDown(end.link)
	case s.kind == frameEnd:
		to.Received.count(s.frame)
		to.handler.Receive(end.link, s.frame)
	}
	p.resume()
}

// transit draws the time that some packets take from one node to another. A
// loss costs a round trip, and a timeout too if no later packet reveals it;
// losing the same packet again doubles the cost.
func (w *World) transit(from, to *Node, packets int) time.Duration {
	delay := max(from.Path.Delay, to.Path.Delay)
	d := delay + w.upTo(max(from.Path.Jitter, to.Path.Jitter))
	loss := max(from.Path.Loss, to.Path.Loss)
	if loss == 0 {
		return d
	}
	stall := 2 * delay
	if packets == 1 {
		stall += minTimeout
	}
	for chance := loss * float64(packets); stall < time.Minute && w.rng.Float64() < chance; chance = loss {
		d += stall
		stall = max(2*stall, minTimeout)
	}
	return d
}
