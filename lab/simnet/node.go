package simnet

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Node is one machine. It is a [host.Host] for the handler that it runs.
type Node struct {
	Name   string
	Addr   string
	Serial string // of its certificate; its name at first
	Keys   string // its [host.Peer.Share]
	Path   Path   // may be changed at any time
	// DialOnly drops every attempt to connect to the node in silence, as a NAT
	// does. Links that are open already stay. It may be changed at any time.
	DialOnly bool
	// The versions of the peer protocol that it speaks; at first, this release's.
	OldestVersion, NewestVersion host.Version

	// Site, unless it is empty, is shared by the nodes on one local network.
	Site string
	// FindsRates has its host know the speeds of its path, as a real one does once that has been full.
	FindsRates bool
	// Sent and Received count the bytes of frames' bodies, as they are handed
	// to Send and to the handler. Dials counts calls of Dial. Tests may reset them.
	Sent, Received Traffic
	Dials          int

	world    *World
	index    int32
	handler  host.Handler // nil while down
	crashes  int          // tells this run's timers and jobs from an earlier one's
	paused   bool
	backlog  fifo[func()] // what came due during the pause
	links    map[host.Link]*pipe
	lastLink host.Link
	uplink   port
	downlink port
	stalled  []*pipe // outgoing, waiting for a heal
}

// Traffic is a number of bytes for each topic.
type Traffic [host.TopicHomecoming + 1]int64

// Total adds up the topics.
func (t Traffic) Total() (sum int64) {
	for _, n := range t {
		sum += n
	}
	return sum
}

func (t *Traffic) count(f host.Frame) {
	if int(f.Topic) < len(t) {
		t[f.Topic] += int64(len(f.Body))
	}
}

// AddNode adds a machine that is not yet running. Clones may share a name.
func (w *World) AddNode(name, addr string) *Node {
	n := &Node{
		Name: name, Addr: addr, Serial: name, Path: w.cfg.Path,
		OldestVersion: host.OldestVersion, NewestVersion: host.NewestVersion,
		world: w, index: int32(len(w.nodes)), links: map[host.Link]*pipe{},
	}
	n.uplink.init(w, &n.Path.UplinkBytesPerSec, (*pipe).beginSend, (*pipe).endSend)
	n.downlink.init(w, &n.Path.DownlinkBytesPerSec, (*pipe).beginReceive, (*pipe).endReceive)
	w.nodes = append(w.nodes, n)
	w.byAddr[addr] = n
	return n
}

// Start runs h, which may already have called the node while being built.
func (n *Node) Start(h host.Handler) {
	if n.Running() {
		panic("simnet: " + n.Name + " started twice")
	}
	n.handler = h
	w, run := n.world, n.crashes
	var tick func()
	tick = func() {
		if n.crashes != run {
			return
		}
		w.After(w.cfg.TickEvery, tick)
		if !n.paused {
			h.Tick()
		}
	}
	w.After(w.upTo(w.cfg.TickEvery), tick)
}

// Running reports whether the node has a handler, paused or not.
func (n *Node) Running() bool { return n.handler != nil }

// Paused reports whether the node is frozen.
func (n *Node) Paused() bool { return n.paused }

// Crash cuts the power. Jobs and timers are dropped, and links go silent: a
// peer finds out only by sending to the node after it has started again.
func (n *Node) Crash() { n.stop(false) }

// Kill is [Node.Crash] for the process alone: its links are reset at once.
func (n *Node) Kill() { n.stop(true) }

func (n *Node) stop(reset bool) {
	n.handler, n.paused, n.backlog = nil, false, fifo[func()]{}
	n.crashes++
	for _, link := range slices.Sorted(maps.Keys(n.links)) {
		p := n.links[link]
		p.closed = true
		p.discard()
		if reset {
			p.hangUp()
		}
	}
	clear(n.links)
}

// Pause freezes the node. Time goes on, and what arrives waits for Resume.
func (n *Node) Pause() { n.paused = n.Running() }

// Resume ends a pause. As on a real machine, a tick may come before the frames
// that have been waiting.
func (n *Node) Resume() {
	if !n.paused {
		return
	}
	n.paused = false
	if n.world.rng.IntN(2) == 0 {
		n.handler.Tick()
	}
	for n.backlog.len() > 0 && !n.paused {
		n.backlog.pop()()
	}
}

// After runs f on the node's loop once d has passed, unless it crashes first.
func (n *Node) After(d time.Duration, f func()) {
	run := n.crashes
	n.world.After(d, func() {
		switch {
		case n.crashes != run:
		case n.paused:
			n.backlog.push(f)
		default:
			f()
		}
	})
}

// Links is how many links the node has open or is dialling.
func (n *Node) Links() int { return len(n.links) }

// Now implements [host.Host].
func (n *Node) Now() time.Time { return n.world.Now() }

// Rand implements [host.Host].
func (n *Node) Rand() *rand.Rand { return n.world.rng }

// Go implements [host.Host]. Work runs whole at one instant, so its context
// never has reason to end.
func (n *Node) Go(work func(context.Context), done func()) {
	w := n.world
	n.After(w.upTo(w.cfg.JobTime), func() {
		run := n.crashes
		work(context.Background())
		if done != nil && n.crashes == run { // work itself may crash the node
			n.After(w.upTo(w.cfg.JobTime), done)
		}
	})
}

// GoUrgently implements [host.Host].
func (n *Node) GoUrgently(work func(context.Context), done func()) { n.Go(work, done) }

// Share implements [host.Host].
func (n *Node) Share(parts int, part func(i int)) {
	for i := range parts {
		part(i)
	}
}

// Send implements [host.Host].
func (n *Node) Send(link host.Link, f host.Frame) {
	p := n.links[link]
	if p == nil || p.back == nil {
		return
	}
	if len(f.Body) > host.MaxFrameBytes || p.queuedBytes > maxQueuedBytes {
		n.Close(link)
		return
	}
	n.Sent.count(f)
	if alter := n.world.Alter; alter != nil {
		f = alter(n, p.back.node, f)
	}
	p.send(segment{kind: frameEnd, frame: f, bytes: len(f.Body)})
}

// Queued implements [host.Host].
func (n *Node) Queued(link host.Link) int {
	if p := n.links[link]; p != nil {
		return p.queuedBytes
	}
	return 0
}

// IsLocal implements [host.Host]. The link still shares both nodes' paths.
func (n *Node) IsLocal(link host.Link) bool {
	p := n.links[link]
	return n.Site != "" && p != nil && p.back != nil && p.back.node.Site == n.Site
}

// Rates implements [host.Host].
func (n *Node) Rates() host.Rates {
	if !n.FindsRates {
		return host.Rates{}
	}
	return host.Rates{Up: float64(n.Path.UplinkBytesPerSec), Down: float64(n.Path.DownlinkBytesPerSec)}
}

// Departed implements [host.Host].
func (n *Node) Departed(link host.Link) int64 {
	if p := n.links[link]; p != nil {
		return p.departed
	}
	return 0
}

// Quiet implements [host.Host].
func (n *Node) Quiet(link host.Link) time.Duration {
	if p := n.links[link]; p != nil && p.back != nil {
		return n.world.now - p.back.lastDelivery
	}
	return host.Forever
}

// Close implements [host.Host].
func (n *Node) Close(link host.Link) {
	p := n.links[link]
	if p == nil {
		return
	}
	p.closed = true
	delete(n.links, link)
	p.hangUp()
	if p.queuedBytes > 0 {
		n.world.After(linger, func() {
			if p.queuedBytes > 0 {
				p.discard()
				p.hangUp()
			}
		})
	}
	n.After(0, func() { n.handler.LinkDown(link) })
}
