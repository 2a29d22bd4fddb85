package ask

import (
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
	// link is zero once it has ended, and beside is the neighbour's own.
	link, beside host.Link
	// dialledAt is zero at the other end.
	dialledAt, greetedAt, heardAt time.Time
}

// KeepBypass has a bypass to a neighbour dialled, or kept. It must be called about once a second while that is wanted.
func (a *Ask) KeepBypass(name, addr string) {
	now := a.host.Now()
	i := slices.IndexFunc(a.bypasses, func(b *bypass) bool { return b.name == name && !b.dialledAt.IsZero() })
	if i < 0 {
		if len(a.bypasses) < maxBypasses {
			a.bypasses = append(a.bypasses, &bypass{name: name, link: a.host.Dial(addr, host.Bulk), dialledAt: now})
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
func (a *Ask) ReceiveByBypass(link host.Link, from string, frame host.Frame) error {
	if frame.Topic != host.TopicCopies { // the other end took the link for a fetch's at first
		return nil
	} else if !isGreeting(frame.Body) {
		return a.Receive(a.routes.direct(from), frame.Body)
	}
	b := a.bypassOf(link)
	if b == nil {
		b = &bypass{name: from, link: link}
		a.bypasses = append(a.bypasses, b)
	}
	if b.heardAt, b.beside = a.host.Now(), a.routes.direct(from); b.dialledAt.IsZero() {
		a.greet(b)
	}
	return nil
}

// post sends a frame to the neighbour at the end of a link.
func (a *Ask) post(link host.Link, body []byte, about subject) {
	if class, waits := a.classOf(about, body); waits {
		a.postLong(link, class, about, body)
		return
	}
	for _, b := range a.bypasses {
		if len(body) <= maxBypassBytes && b.link != 0 && a.host.Now().Sub(b.heardAt) < greetingLasts && b.beside == link {
			link = b.link
			break
		}
	}
	a.host.Send(link, host.Frame{Topic: host.TopicCopies, Body: body})
}

func (a *Ask) endBypasses(now time.Time) {
	a.bypasses = slices.DeleteFunc(a.bypasses, func(b *bypass) bool {
		if b.link != 0 && !b.greetedAt.IsZero() && now.Sub(b.greetedAt) > 2*greetingLasts {
			a.host.Close(b.link)
			b.link = 0
		}
		return b.link == 0 && now.Sub(b.dialledAt) >= redialAfter
	})
}
