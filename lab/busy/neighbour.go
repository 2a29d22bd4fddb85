package busy

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// neighbours is as many as a node keeps in a large swarm.
const neighbours = 8

func neighbourName(i int) string { return fmt.Sprint("neighbour-", i) }

// linkOf divides the writers among the neighbours.
func linkOf(w clock.WriterID) int { return int(w >> 1 % neighbours) }

// byLink divides some changes likewise, with each writer's together.
func byLink(spans []crdt.Span) (batches [neighbours][]crdt.Span) {
	for _, span := range spans {
		batches[linkOf(span.Writer)] = append(batches[linkOf(span.Writer)], span)
	}
	for _, batch := range batches {
		slices.SortStableFunc(batch, func(a, b crdt.Span) int { return cmp.Compare(a.Writer, b.Writer) })
	}
	return batches
}

// A neighbour has a real link, mesh and relay, and a clock in place of a store. It takes the tape's changes as they fall due,
// but for an eighth of the writers, which it must get through the real node. So that one sends as many changes as it receives.
type neighbour struct {
	number    int
	transport *transport.Transport
	loop      *loop.Loop
	mesh      *mesh.Mesh
	relay     *relay.Relay
	transfer  *transfer.Transfer
	links     map[host.Link]host.Peer
	clock     clock.Vector
	epoch     epoch.ID

	tape *tape
	// began is when the tape starts, or nil.
	began *atomic.Pointer[time.Time]
	next  int
	// linked says that it is the node's neighbour. Relayed counts the tape's changes that have come from the node, and owed those that are due from it.
	linked        atomic.Bool
	relayed, owed atomic.Int64

	backlogs    *backlogs
	hasBacklogs bool
}

func (b *Bench) newNeighbour(number int, t *tape, nodeAddr string, began *atomic.Pointer[time.Time]) (*neighbour, error) {
	cred, err := credential.Load(b.credentialFile(neighbourName(number)))
	if err != nil {
		return nil, err
	}
	log := slog.New(slog.DiscardHandler)
	n := &neighbour{number: number, tape: t, began: began, clock: t.Held.Clone(), links: map[host.Link]host.Peer{}}
	if n.transport, err = transport.Listen(transport.Config{Credential: cred, Log: log}); err != nil {
		return nil, err
	}
	n.loop = loop.New(n.transport)
	n.transfer = transfer.New(n.loop, transfer.Config{})
	n.relay = relay.New(n.loop, relay.Config{Self: clock.WriterID(1<<32 + 2*number), TailBytes: 1 << 30}, n, n.transfer)
	n.mesh = mesh.New(n.loop, mesh.Config{Name: neighbourName(number), Seeds: []string{nodeAddr}}, n)
	n.follow(t.Epoch)
	n.mesh.SetMembers(nil)
	return n, nil
}

func (n *neighbour) run(ctx context.Context) error {
	n.loop.Run(ctx, n)
	return n.transport.Close()
}

// Tick implements [host.Handler].
func (n *neighbour) Tick() {
	if began := n.began.Load(); began != nil {
		n.takeUpTo(min(len(n.tape.Spans), int(time.Since(*began).Seconds()*float64(n.tape.Spec.Rate))))
		n.tendBacklogs(time.Since(*began))
	}
	if newest := n.mesh.Newest(); newest.Number > n.epoch.Number {
		n.follow(newest)
	}
	n.mesh.Tick()
	n.transfer.Tick()
	n.relay.Tick()
}

func (n *neighbour) takeUpTo(due int) {
	var taken []crdt.Span
	for _, span := range n.tape.Spans[n.next:due] {
		if linkOf(span.Writer) != n.number {
			taken = append(taken, span)
		}
	}
	n.owed.Add(int64(due - n.next - len(taken)))
	n.next = due
	_ = n.relay.TakeAsStreamed(taken) // it passes on only the errors of Apply
}

// LinkUp implements [host.Handler].
func (n *neighbour) LinkUp(link host.Link, peer host.Peer) {
	if n.links[link] = peer; peer.Class == host.Live {
		n.mesh.LinkUp(link, peer)
	}
}

// LinkDown implements [host.Handler].
func (n *neighbour) LinkDown(link host.Link) {
	delete(n.links, link)
	n.mesh.LinkDown(link)
}

// Receive implements [host.Handler]. It ignores the protocols that it does not have.
func (n *neighbour) Receive(link host.Link, frame host.Frame) {
	var err error
	switch frame.Topic {
	case host.TopicMesh:
		err = n.mesh.Receive(link, frame.Body)
	case host.TopicRelay:
		n.mesh.Heard(link)
		err = n.relay.Receive(link, frame.Body)
	}
	if err != nil {
		n.loop.Close(link)
	}
}

// NeighbourChanged implements [mesh.Observer].
func (n *neighbour) NeighbourChanged(other mesh.Neighbour) {
	n.relay.SetNeighbour(other.Link, other.Name, other.Version, other.Epoch)
	n.linked.Store(true)
}

// NeighbourDown implements [mesh.Observer].
func (n *neighbour) NeighbourDown(link host.Link) {
	n.relay.DropNeighbour(link)
	n.linked.Store(false)
}

// NoteHeartbeat implements [mesh.Observer].
func (n *neighbour) NoteHeartbeat() { n.relay.NoteHeartbeat() }

// Clock implements [relay.Store].
func (n *neighbour) Clock() clock.Vector { return n.clock }

// Apply implements [relay.Store].
func (n *neighbour) Apply(spans []crdt.Span) error {
	relayed := clock.Seq(0)
	for _, span := range spans {
		held := n.clock[span.Writer]
		if linkOf(span.Writer) == n.number && n.tape.Held[span.Writer] > 0 && span.To > held {
			relayed += span.To - held
		}
		n.clock[span.Writer] = max(held, span.To)
	}
	n.relayed.Add(int64(relayed))
	return nil
}

// Ingest implements [relay.Store].
func (*neighbour) Ingest(context.Context, []string, int) ([]int, error) { return nil, nil }

// MayTakeRuns implements [relay.Store].
func (*neighbour) MayTakeRuns() bool { return true }

// MaySendRuns implements [relay.Store].
func (*neighbour) MaySendRuns() bool { return true }

// ForgetKeys implements [relay.Store].
func (*neighbour) ForgetKeys() {}
