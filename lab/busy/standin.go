package busy

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// A standIn is a made-up depot that dials one real node. It has a real link, mesh and relay, and a clock in place of a store.
type standIn struct {
	transport *transport.Transport
	loop      *loop.Loop
	mesh      *mesh.Mesh
	relay     *relay.Relay
	transfer  *transfer.Transfer
	links     map[host.Link]host.Peer
	linked    atomic.Bool // it is the node's neighbour
	epoch     epoch.ID

	// These are set before it starts. The cut only says what need not be sent, so it stays the same in later epochs.
	tape       *tape
	clock, cut clock.Vector
	keys       *snapshot.Snapshot // may be nil
}

func (n *standIn) start(b *Bench, number int, nodeAddr string, store relay.Store) error {
	cred, err := credential.Load(b.credentialFile(neighbourName(number)))
	if err != nil {
		return err
	}
	if n.transport, err = transport.Listen(transport.Config{Credential: cred, Log: slog.New(slog.DiscardHandler)}); err != nil {
		return err
	}
	n.links, n.loop = map[host.Link]host.Peer{}, loop.New(n.transport)
	n.transfer = transfer.New(n.loop, transfer.Config{})
	n.relay = relay.New(n.loop, relay.Config{Self: clock.WriterID(1<<32 + 2*number), TailBytes: 1 << 30}, store, n.transfer)
	n.mesh = mesh.New(n.loop, mesh.Config{Name: neighbourName(number), Seeds: []string{nodeAddr}}, n)
	n.follow(n.tape.Epoch)
	n.mesh.SetMembers(nil)
	return nil
}

func (n *standIn) run(ctx context.Context, h host.Handler) error {
	n.loop.Run(ctx, h)
	return n.transport.Close()
}

// Tick implements [host.Handler].
func (n *standIn) Tick() {
	if newest := n.mesh.Newest(); newest.Number > n.epoch.Number {
		n.follow(newest)
	}
	n.mesh.Tick()
	n.transfer.Tick()
	n.relay.Tick()
}

func (n *standIn) follow(id epoch.ID) {
	n.epoch = id
	n.mesh.SetSelf(mesh.Self{Genesis: n.tape.Genesis, Epoch: id, Voters: n.tape.Voters, State: api.StateCurrent})
	n.relay.SetEpoch(id, n.cut)
}

// LinkUp implements [host.Handler].
func (n *standIn) LinkUp(link host.Link, peer host.Peer) {
	if n.links[link] = peer; peer.Class == host.Live {
		n.mesh.LinkUp(link, peer)
	}
}

// LinkDown implements [host.Handler].
func (n *standIn) LinkDown(link host.Link) {
	delete(n.links, link)
	n.mesh.LinkDown(link)
}

// Receive implements [host.Handler]. It ignores the protocols that it does not have.
func (n *standIn) Receive(link host.Link, frame host.Frame) {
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
func (n *standIn) NeighbourChanged(other mesh.Neighbour) {
	n.relay.SetNeighbour(other.Link, other.Name, other.Version, other.Epoch)
	n.linked.Store(true)
}

// NeighbourDown implements [mesh.Observer].
func (n *standIn) NeighbourDown(link host.Link) {
	n.relay.DropNeighbour(link)
	n.linked.Store(false)
}

// NoteHeartbeat implements [mesh.Observer].
func (n *standIn) NoteHeartbeat() { n.relay.NoteHeartbeat() }

// Clock implements [relay.Store].
func (n *standIn) Clock() clock.Vector { return n.clock }

// Ingest implements [relay.Store].
func (*standIn) Ingest(context.Context, []string, int) ([]int, error) { return nil, nil }

// MayTakeRuns implements [relay.Store].
func (*standIn) MayTakeRuns() bool { return true }

// MaySendRuns implements [relay.Store].
func (*standIn) MaySendRuns() bool { return true }

// ForgetKeys implements [relay.Store].
func (*standIn) ForgetKeys() {}

var errNoStore = errors.New("a made-up neighbour has only the backlogs, and the changes in its memory")

// UseKeys implements [relay.Store].
func (n *standIn) UseKeys(ctx context.Context, _ epoch.ID, use func(codec.Keys)) error {
	if n.keys == nil {
		return errNoStore
	}
	keys := n.keys.Keys(ctx)
	use(keys)
	return keys.Err()
}
