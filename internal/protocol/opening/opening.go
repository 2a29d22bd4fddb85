// Package opening saves a short return two round trips.
//
// A node that has no neighbour sends its *position* right behind its hello: its epoch and its clock. The other end answers with
// its own, and each then sends unasked what the other lacks, if that is little: the first pieces of the difference, and the changes beyond the cut.
// Changes from a later epoch are held until the node has swapped to it.
//
// Nothing rests on an opening. The other protocols start as always, and find less to do. See journal 871.
//
// It is a state machine on the loop of package host. The frames are specified in docs/formats/relay.md.
package opening

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// A clock of over maxWriters is left out. So many have made more changes than would be sent.
	maxWriters = 128
	// Changes are sent if they are at most maxChanges and maxRowBytes, and encode to maxBatchBytes. That is about TCP's first window.
	maxChanges, maxRowBytes, maxBatchBytes = 4096, 256 << 10, 16 << 10
	// They are held for up to heldFor. After so long a fetch, a round trip is nothing.
	heldFor = time.Minute
)

// Node is the replica. Its methods are called on the loop.
type Node interface {
	// Position is the node's epoch, that epoch's cut, and the node's clock.
	Position() (id epoch.ID, cut, held clock.Vector)
	// Own is the last change of each writer that this disk has had. It is empty while no change may be read.
	Own() []clock.Dot
	// Recent returns the changes that follow a dot, as far as memory has them. It stops once their rows pass maxBytes.
	Recent(after clock.Dot, maxBytes int) []crdt.Span
	// Leaving is called before a writer's changes, up to one, are sent.
	Leaving(last clock.Dot)
	// Accepts reports whether the node can take changes, and is on this epoch or on one that descends from it.
	Accepts(epoch.ID) bool
	// Take applies the spans that extend the node's clock, and passes them on. An error means that they are bad.
	Take([]crdt.Span) error

	// FirstWishes describes the requests with which the node would begin to fetch any later epoch, or is empty.
	FirstWishes() string
	// Volunteer answers a neighbour's, which is on an ancestor of this node's epoch. An error means that they are bad.
	Volunteer(link host.Link, base epoch.ID, wishes string) error
}

// Opening is one node's part.
type Opening struct {
	host host.Host
	node Node
	held []batch
}

// batch is changes that wait for the node to reach the epoch that their sender was on.
type batch struct {
	link  host.Link
	epoch epoch.ID
	spans []crdt.Span
	at    time.Time
}

// New returns an opening that holds nothing.
func New(h host.Host, n Node) *Opening { return &Opening{host: h, node: n} }

// Open follows a hello, in protocol 12 or later.
func (o *Opening) Open(link host.Link) { o.sendPosition(link, nil) }

// sendPosition also names the writers of the position that it answers, if it does, since its cut may hide them.
func (o *Opening) sendPosition(link host.Link, answered *position) {
	id, cut, held := o.node.Position()
	if id.Number == 0 {
		return
	}
	p := position{isAnswer: answered != nil, epoch: id, clock: held.Beyond(cut)}
	if answered == nil || answered.epoch.Number > id.Number {
		p.wishes = o.node.FirstWishes()
	}
	if p.isWhole = len(p.clock) <= maxWriters; !p.isWhole {
		p.clock = clock.Vector{}
		for _, own := range o.node.Own() {
			if own.Seq > cut[own.Writer] && len(p.clock) < maxWriters {
				p.clock.Raise(own)
			}
		}
	}
	if answered != nil {
		for w := range answered.clock { // nothing here depends on the order
			p.clock.Raise(clock.Dot{Writer: w, Seq: held[w]})
		}
	}
	o.send(link, p.encode())
}

// Receive handles a frame that it [Owns], from a neighbour. An error means that the link must be closed.
func (o *Opening) Receive(link host.Link, body []byte) error {
	in := wire.NewReader(string(body))
	if in.Byte() == frameChanges {
		return o.receiveChanges(link, epoch.ReadID(in), in.Rest())
	}
	theirs, err := readPosition(in)
	if err != nil {
		return err
	}
	if !theirs.isAnswer {
		o.sendPosition(link, &theirs)
	}
	o.sendChanges(link, theirs)
	if id, _, _ := o.node.Position(); theirs.wishes != "" && theirs.epoch.Number < id.Number && o.node.Accepts(theirs.epoch) {
		return o.node.Volunteer(link, theirs.epoch, theirs.wishes)
	}
	return nil
}

// sendChanges sends all that the neighbour lacks beyond this node's cut, or nothing. One that is ahead, or has not said all that it has, gets only the node's own.
func (o *Opening) sendChanges(link host.Link, theirs position) {
	id, cut, held := o.node.Position()
	ends := o.node.Own()
	if len(ends) > 0 && theirs.isWhole && theirs.epoch.Number <= id.Number {
		ends = held.Beyond(cut).Dots()
	}
	var spans []crdt.Span
	changes, room := clock.Seq(0), maxRowBytes
	for _, end := range ends {
		from := clock.Dot{Writer: end.Writer, Seq: max(cut[end.Writer], theirs.clock[end.Writer])}
		if from.Seq >= end.Seq {
			continue
		}
		if changes += end.Seq - from.Seq; changes > maxChanges {
			return
		}
		for _, span := range o.node.Recent(from, room) {
			spans, room = append(spans, span), room-len(span.Rows)
		}
		if room < 0 {
			return
		}
	}
	if len(spans) == 0 {
		return
	}
	body, err := new(codec.Encoder).Append(id.Append([]byte{frameChanges}), spans)
	if err != nil || len(body) > maxBatchBytes {
		return
	}
	for _, span := range spans {
		o.node.Leaving(clock.Dot{Writer: span.Writer, Seq: span.To})
	}
	o.send(link, body)
}

func (o *Opening) receiveChanges(link host.Link, id epoch.ID, encoded string) error {
	if len(encoded) > maxBatchBytes {
		return fmt.Errorf("an opening has too many changes: %w", wire.ErrMalformed)
	}
	spans, err := new(codec.Decoder).Decode(encoded)
	if err != nil {
		return fmt.Errorf("read an opening's changes: %w", err)
	}
	o.DropNeighbour(link)
	if o.node.Accepts(id) {
		return o.node.Take(spans)
	}
	o.held = append(o.held, batch{link, id, spans, o.host.Now()})
	return nil
}

// Tick applies the changes whose epoch the node has reached. It should come before the relay asks for them.
func (o *Opening) Tick() {
	o.held = slices.DeleteFunc(o.held, func(b batch) bool {
		if !o.node.Accepts(b.epoch) {
			return o.host.Now().Sub(b.at) > heldFor
		}
		if o.node.Take(b.spans) != nil {
			o.host.Close(b.link)
		}
		return true
	})
}

// DropNeighbour forgets what a link has brought, unless it has been applied.
func (o *Opening) DropNeighbour(link host.Link) {
	o.held = slices.DeleteFunc(o.held, func(b batch) bool { return b.link == link })
}

func (o *Opening) send(link host.Link, body []byte) {
	o.host.Send(link, host.Frame{Topic: host.TopicRelay, Body: body})
}
