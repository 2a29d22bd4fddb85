package simnet

import (
	"net"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// firstRetry is when TCP repeats an unanswered opening packet. The wait then
// doubles, which is why an old dial is slow to notice a heal.
const firstRetry = time.Second

// Dial implements [host.Host]. The handshakes take two round trips for the
// dialler, and half of one more for the other side.
func (n *Node) Dial(addr string, class host.Class) host.Link {
	n.Dials++
	p := &pipe{node: n, class: class, run: n.crashes}
	n.register(p)
	n.After(0, func() { n.connect(p, addr, firstRetry) })
	n.After(n.world.cfg.DialTimeout, func() {
		if p.back == nil {
			n.Close(p.link)
		}
	})
	return p.link
}

func (n *Node) register(p *pipe) {
	n.lastLink++
	p.link = n.lastLink
	n.links[p.link] = p
}

func (n *Node) connect(p *pipe, addr string, retry time.Duration) {
	if p.closed {
		return
	}
	w := n.world
	to := w.byAddr[addr]
	if to == nil {
		return
	}
	answers := func() bool { return w.Reaches(n, to) && w.Reaches(to, n) && !to.paused && !to.DialOnly }
	again := func() { n.After(retry, func() { n.connect(p, addr, 2*retry) }) }
	if !answers() {
		again()
		return
	}
	var handshake time.Duration
	for range 4 {
		handshake += w.transit(n, to, 1)
	}
	n.After(handshake, func() {
		switch {
		case p.closed:
		case !answers():
			again()
		case !to.Running():
			n.Close(p.link)
		default:
			p.peer = host.Peer{Name: to.Name, Serial: to.Serial, OwnSerial: n.Serial, Addr: addr, Class: p.class, Dialled: true, Version: commonVersion(n, to)}
			seen := host.Peer{Name: n.Name, Serial: n.Serial, Share: n.Keys, OwnSerial: to.Serial, Addr: n.sourceAddr(), Class: p.class, Version: p.peer.Version}
			p.back = &pipe{node: to, class: p.class, back: p, run: to.crashes, peer: seen}
			p.send(segment{kind: opening})
			n.handler.LinkUp(p.link, p.peer)
		}
	})
}

func commonVersion(a, b *Node) host.Version {
	version := min(a.NewestVersion, b.NewestVersion)
	if version < max(a.OldestVersion, b.OldestVersion) {
		return host.NoVersion
	}
	return version
}

// sourceAddr is where the node's connections come from: its host, but not its listening port.
func (n *Node) sourceAddr() string {
	if h, _, err := net.SplitHostPort(n.Addr); err == nil {
		return net.JoinHostPort(h, "49152")
	}
	return n.Addr
}

// accept completes a dial at the side that was dialled.
func (n *Node) accept(p *pipe) {
	if p.run != n.crashes {
		p.closed = true
		return
	}
	n.register(p)
	n.handler.LinkUp(p.link, p.peer)
}

// Resolve has a further address lead to a node from now on, as a name in the DNS does.
func (w *World) Resolve(addr string, to *Node) { w.byAddr[addr] = to }
