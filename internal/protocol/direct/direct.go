// Package direct carries large requests and answers between two depots, on a bulk link that is dialled for them.
//
// Package ask reaches any depot, but by a flooded search and over the links of live changes. This package reaches
// only those that can be dialled, and costs no other node anything. Its messages go in pieces, in the bandwidth that live changes leave, and ahead of other bulk data.
//
// A request is sent once. If its link fails, so does the request, and the caller decides what follows.
//
// A [Direct] is a state machine on the loop of package host. The frames are specified in docs/formats/homecoming.md.
package direct

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

const (
	// firstPieceBytes of each message do not wait for the uplink, so that the other end knows of it and gives signs of life.
	firstPieceBytes = 256
	// maxPartialBytes bounds the messages that have arrived in part, on all links together.
	maxPartialBytes = 256 << 20
	// maxGuests bounds the links that others have dialled.
	maxGuests = 4096
	// An end sends a sign of life every aliveEvery while it owes an answer or the rest of a message, and is given up after silentFor.
	aliveEvery, silentFor = 2 * time.Second, 8 * time.Second
	// idleFor ends a link that has carried nothing.
	idleFor = time.Minute
	// The end that was dialled numbers its own requests from beyond backNumbers.
	backNumbers = 1 << 40
)

// A frame's first byte.
const (
	frameAlive = iota + 1
	frameMore  // a piece of a message
	frameLast  // its last piece
)

// ErrUnreachable means that the link could not be made, or did not last until the answer.
var ErrUnreachable = errors.New("the depot cannot be reached")

// Depot is a node that can be dialled.
type Depot struct{ Name, Addr string }

// Server handles a request, on the loop. It must call answer once, then or later.
type Server func(request string, answer func([]byte))

// Direct is one node's links.
type Direct struct {
	// Class may be set before the first link. It is [uplink.Bundles] otherwise.
	Class uplink.Class

	host   host.Host
	topic  host.Topic
	self   string
	uplink *uplink.Uplink
	serve  Server

	lines        []*line // oldest first
	byLink       map[host.Link]*line
	partialBytes int
	// local is this node's dealings with itself, which wait for the next tick.
	local []func()
}

// line is one link.
type line struct {
	link      host.Link
	to        Depot // zero if the other end dialled
	up        bool
	unclaimed bool // see [Direct.Release]
	usedAt    time.Time
	sentAt    time.Time

	outbox  [][]byte
	queue   *uplink.Queue
	begun   bool // some of the first has been sent
	partial []byte
	asked   uint64
	pending []request
	owed    int // answers
}

type request struct {
	number uint64
	at     time.Time
	done   func(answer string, err error)
}

// New returns a Direct for the depot named self, with no links.
func New(h host.Host, topic host.Topic, self string, u *uplink.Uplink, serve Server) *Direct {
	return &Direct{host: h, topic: topic, self: self, uplink: u, serve: serve, byLink: map[host.Link]*line{}}
}

// Ask sends a request, perhaps to this very node. It calls done once, from a later event.
func (d *Direct) Ask(to Depot, body []byte, done func(answer string, err error)) {
	if to.Name == d.self {
		d.local = append(d.local, func() { d.serve(string(body), func(answer []byte) { done(string(answer), nil) }) })
		return
	}
	d.AskOn(d.lineTo(to).link, body, done)
}

// AskOn is [Direct.Ask] on a link that it [Direct.Owns]. If the peer dialled that, it must speak [host.Version12].
func (d *Direct) AskOn(link host.Link, body []byte, done func(answer string, err error)) {
	l := d.byLink[link]
	l.asked++
	l.pending = append(l.pending, request{l.asked, d.host.Now(), done})
	d.post(l, l.asked, body)
}

// Dial makes a link ahead of the requests for it, and reports whether it is up.
func (d *Direct) Dial(to Depot) (up bool) { return to.Name == d.self || d.lineTo(to).up }

func (d *Direct) lineTo(to Depot) *line {
	if i := slices.IndexFunc(d.lines, func(l *line) bool { return l.to == to }); i >= 0 {
		return d.lines[i]
	}
	return d.add(&line{link: d.host.Dial(to.Addr, host.Bulk), to: to})
}

func (d *Direct) add(l *line) *line {
	l.usedAt, l.sentAt = d.host.Now(), d.host.Now()
	l.queue = d.uplink.Queue(l.link, d.Class, func(most int) (int, bool) { return d.sendPiece(l, most) })
	d.lines, d.byLink[l.link] = append(d.lines, l), l
	return l
}

// Owns reports whether a link was dialled here, or given to [Direct.Welcome].
func (d *Direct) Owns(link host.Link) bool { return d.byLink[link] != nil }

// LinkUp reports that a link which was dialled here is up.
func (d *Direct) LinkUp(link host.Link, peer host.Peer) {
	l := d.byLink[link]
	if l.up = peer.Name == l.to.Name; l.up {
		d.push(l)
	} else {
		d.close(l)
	}
}

// Welcome takes a link that a peer has dialled, unless there are too many.
func (d *Direct) Welcome(link host.Link) bool {
	if len(d.lines) >= maxGuests {
		return false
	}
	d.add(&line{link: link, up: true, unclaimed: true, asked: backNumbers})
	return true
}

// Release gives back a welcomed link whose first frame has proved to be another protocol's.
func (d *Direct) Release(link host.Link) bool {
	if l := d.byLink[link]; l == nil || !l.unclaimed {
		return false
	}
	d.LinkDown(link)
	return true
}

// LinkDown fails the link's requests.
func (d *Direct) LinkDown(link host.Link) {
	l := d.byLink[link]
	if l == nil {
		return
	}
	delete(d.byLink, link)
	d.lines = slices.DeleteFunc(d.lines, func(other *line) bool { return other == l })
	d.partialBytes -= len(l.partial)
	l.queue.Sleep()
	pending := l.pending
	*l = line{link: link}
	for _, r := range pending {
		r.done("", ErrUnreachable)
	}
}

// HangUp closes the links that were dialled here, and fails their requests.
func (d *Direct) HangUp() {
	for _, l := range slices.Clone(d.lines) {
		if l.to != (Depot{}) {
			d.close(l)
		}
	}
}

func (d *Direct) close(l *line) {
	d.host.Close(l.link)
	d.LinkDown(l.link)
}

// Tick gives signs of life, and ends the links that are silent or idle.
func (d *Direct) Tick() {
	local := d.local
	d.local = nil
	for _, f := range local {
		f()
	}
	now := d.host.Now()
	for _, l := range slices.Clone(d.lines) {
		busy := len(l.pending) > 0 || l.owed > 0
		switch {
		case !d.Owns(l.link):
		case len(l.pending) > 0 && min(now.Sub(l.pending[0].at), d.host.Quiet(l.link)) > silentFor, !busy && now.Sub(l.usedAt) > idleFor:
			d.close(l)
		case (l.begun || l.owed > 0 || l.to == Depot{} && (busy || len(l.partial) > 0)) && now.Sub(l.sentAt) > aliveEvery:
			d.send(l, frameAlive, nil)
		case !l.begun:
			d.push(l)
		}
	}
}

func (d *Direct) post(l *line, number uint64, body []byte) {
	l.outbox = append(l.outbox, append(wire.AppendUvarint(nil, number), body...))
	d.push(l)
}

func (d *Direct) push(l *line) {
	if !l.up || len(l.outbox) == 0 {
		return
	}
	l.queue.Wake()
	for !l.begun && len(l.outbox) > 0 {
		l.queue.Rush(firstPieceBytes)
	}
	d.uplink.Serve()
}

// sendPiece is a line's [uplink.Source].
func (d *Direct) sendPiece(l *line, mostBytes int) (sentBytes int, more bool) {
	if len(l.outbox) == 0 {
		return 0, false
	}
	next := l.outbox[0]
	l.usedAt, l.begun = d.host.Now(), len(next) > mostBytes
	if l.begun {
		d.send(l, frameMore, next[:mostBytes])
		l.outbox[0] = next[mostBytes:]
	} else {
		d.send(l, frameLast, next)
		l.outbox = slices.Delete(l.outbox, 0, 1)
	}
	return min(len(next), mostBytes), len(l.outbox) > 0
}

// Receiving reports that some request is on its way in.
func (d *Direct) Receiving() bool {
	return slices.ContainsFunc(d.lines, func(l *line) bool {
		return l.to == Depot{} && len(l.partial) > 0 && d.host.Quiet(l.link) < silentFor
	})
}

func (d *Direct) send(l *line, kind byte, piece []byte) {
	l.sentAt = d.host.Now()
	d.host.Send(l.link, host.Frame{Topic: d.topic, Body: append([]byte{kind}, piece...)})
}

// Receive takes a frame. After an error the caller closes the link.
func (d *Direct) Receive(link host.Link, body []byte) error {
	l := d.byLink[link]
	if l == nil || len(body) == 0 || body[0] < frameAlive || body[0] > frameLast {
		return fmt.Errorf("read a piece of a request or an answer: %w", wire.ErrMalformed)
	}
	l.unclaimed, l.usedAt = false, d.host.Now()
	if body[0] == frameAlive {
		return nil
	}
	if d.partialBytes+len(body) > maxPartialBytes {
		d.close(l)
		return nil
	}
	l.partial, d.partialBytes = append(l.partial, body[1:]...), d.partialBytes+len(body)-1
	if body[0] == frameMore {
		return nil
	}
	r := wire.NewReader(string(l.partial))
	l.partial, d.partialBytes = nil, d.partialBytes-len(l.partial)
	number, message := r.Uvarint(), r.Rest()
	if r.Err() != nil {
		return fmt.Errorf("read a request or an answer: %w", r.Err())
	}
	return d.deliver(l, number, message)
}

func (d *Direct) deliver(l *line, number uint64, message string) error {
	if wasDialled := l.to == (Depot{}); wasDialled == (number <= backNumbers) {
		l.owed++
		d.serve(message, func(answer []byte) {
			if l.up {
				l.owed--
				d.post(l, number, answer)
			}
		})
		return nil
	}
	i := slices.IndexFunc(l.pending, func(r request) bool { return r.number == number })
	if i < 0 {
		return fmt.Errorf("%w: an answer to no request", wire.ErrMalformed)
	}
	done := l.pending[i].done
	l.pending = slices.Delete(l.pending, i, i+1)
	done(message, nil)
	return nil
}
