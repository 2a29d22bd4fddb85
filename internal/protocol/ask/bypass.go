package ask

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A node that fetches an epoch fills the connections to its neighbours. A request then waits behind that
// data, and behind every packet of it that must be sent again. So such a node may dial a bypass
// to each neighbour: a second connection, which carries only short requests and answers.
//
// Its dialler greets the other end for as long as it wants the bypass, and that greets back.
// Each end uses it only while it is being greeted, so it is closed with nothing in flight.
//
// A leaf has only one connection, so it dials a bypass for the opposite purpose. That carries only the frames of [Config.Apart],
// and all else then waits neither behind those nor for their lost packets.

const (
	greetEvery = 2 * time.Second
	// A greeting holds for greetingLasts, and the connection is closed as long after that.
	greetingLasts = 5 * time.Second
	// maxBypassBytes is the longest frame that a bulk link does not pace.
	maxBypassBytes = 512
	// maxBypasses bounds those that a node dials, since a hub may have hundreds of neighbours.
	maxBypasses = 16
	// redialAfter spaces the dials to one neighbour.
	redialAfter = time.Minute
)

type bypass struct {
	name string
	// isLeafs says that a leaf has dialled it.
	isLeafs bool
	// link is zero once it has ended, and beside is the neighbour's own.
	link, beside host.Link
	// dialledAt is zero at the other end.
	dialledAt, greetedAt, heardAt time.Time
}

// KeepBypass has a bypass to a neighbour dialled, or kept. It must be called about once a second while that is wanted.
func (a *Ask) KeepBypass(name, addr string) { a.keepBypass(name, addr, host.Bulk) }

// KeepApart is [Ask.KeepBypass] at a leaf. It reports whether the bypass is in use.
func (a *Ask) KeepApart(name, addr string) bool {
	a.keepBypass(name, addr, host.Leaf)
	return a.bypassBeside(a.routes.direct(name), true) != 0
}

func (a *Ask) keepBypass(name, addr string, class host.Class) {
	now := a.host.Now()
	i := slices.IndexFunc(a.bypasses, func(b *bypass) bool { return b.name == name && !b.dialledAt.IsZero() })
	if i < 0 {
		if len(a.bypasses) < maxBypasses {
			a.bypasses = append(a.bypasses, &bypass{name: name, isLeafs: class == host.Leaf, link: a.host.Dial(addr, class), dialledAt: now})
		}
	} else if b := a.bypasses[i]; b.link != 0 && !b.greetedAt.IsZero() && now.Sub(b.greetedAt) >= greetEvery {
		a.greet(b)
	}
}

func (a *Ask) greet(b *bypass) {
	b.greetedAt = a.host.Now()
	a.host.Send(b.link, host.Frame{Topic: host.TopicCopies, Body: []byte{frameGreeting}})
}

func (a *Ask) bypassOf(link host.Link) *bypass {
	if i := slices.IndexFunc(a.bypasses, func(b *bypass) bool { return b.link == link }); i >= 0 {
		return a.bypasses[i]
	}
	return nil
}

// LinkUp reports whether a new bulk link is a bypass that this node has dialled.
func (a *Ask) LinkUp(link host.Link) bool {
	b := a.bypassOf(link)
	if b != nil {
		a.greet(b)
	}
	return b != nil
}

// LinkDown takes the end of any link.
func (a *Ask) LinkDown(link host.Link) {
	if b := a.bypassOf(link); b != nil {
		b.link = 0
	}
}

// IsBypass reports whether a bulk link is one, or a frame makes it so.
func (a *Ask) IsBypass(link host.Link, frame host.Frame) bool {
	return frame.Topic == host.TopicCopies && isGreeting(frame.Body) || a.bypassOf(link) != nil
}

func isGreeting(body []byte) bool { return len(body) == 1 && body[0] == frameGreeting }

// ReceiveByBypass is [Ask.Receive] for a frame of which [Ask.IsBypass] holds.
func (a *Ask) ReceiveByBypass(link host.Link, peer host.Peer, frame host.Frame) error {
	from := peer.Name
	if frame.Topic != host.TopicCopies { // the other end took the link for a fetch's at first
		return nil
	} else if !isGreeting(frame.Body) {
		return a.Receive(a.routes.direct(from), frame.Body)
	}
	b := a.bypassOf(link)
	if b == nil {
		b = &bypass{name: from, isLeafs: peer.Class == host.Leaf, link: link}
		a.bypasses = append(a.bypasses, b)
	}
	if b.heardAt, b.beside = a.host.Now(), a.routes.direct(from); b.dialledAt.IsZero() {
		a.greet(b)
	}
	return nil
}

// post sends a frame to the neighbour at the end of a link.
func (a *Ask) post(link host.Link, body []byte, about subject) {
	class, waits := a.classOf(about, body)
	if about != 0 && byte(about) == a.cfg.Apart {
		link = cmp.Or(a.bypassBeside(link, true), link)
	} else if len(body) <= maxBypassBytes {
		link = cmp.Or(a.bypassBeside(link, false), link)
	}
	if waits {
		a.postLong(link, class, about, body)
	} else {
		a.host.Send(link, host.Frame{Topic: host.TopicCopies, Body: body})
	}
}

// bypassBeside returns the one that may be used in place of a neighbour's link, or zero.
func (a *Ask) bypassBeside(link host.Link, isLeafs bool) host.Link {
	for _, b := range a.bypasses {
		if b.isLeafs == isLeafs && b.link != 0 && a.host.Now().Sub(b.heardAt) < greetingLasts && b.beside == link {
			return b.link
		}
	}
	return 0
}

// NeighbourNamed returns the link whose screen a bypass in that name would have, or zero.
func (a *Ask) NeighbourNamed(name string) host.Link { return a.routes.direct(name) }

func (a *Ask) endBypasses(now time.Time) {
	a.bypasses = slices.DeleteFunc(a.bypasses, func(b *bypass) bool {
		idleFor := 2 * greetingLasts
		if b.isLeafs && !b.dialledAt.IsZero() { // before the transport takes its silence for a narrow path
			idleFor = greetingLasts
		}
		if b.link != 0 && !b.greetedAt.IsZero() && now.Sub(b.greetedAt) > idleFor {
			a.host.Close(b.link)
			b.link = 0
		}
		return b.link == 0 && now.Sub(b.dialledAt) >= redialAfter
	})
}
