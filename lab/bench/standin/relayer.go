package standin

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// relayerTailBytes is generous, so that a node that falls behind is still sent single changes.
const relayerTailBytes = 256 << 20

// relayer is a neighbour with a clock but no data. Whatever is no longer in its
// tail, it reads from the hub's store.
type relayer struct {
	site   *site
	data   *store.Store
	mesh   *mesh.Mesh
	relay  *relay.Relay
	rejoin *rejoin.Rejoin
	epoch  epoch.ID
	held   clock.Vector
}

func newRelayer(s *site, data *store.Store) *relayer {
	r := &relayer{site: s, data: data, held: clock.Vector{}}
	r.relay = relay.New(s, relay.Config{Self: newWriter(), TailBytes: relayerTailBytes, Log: s.log}, r)
	r.mesh = mesh.New(s, mesh.Config{Name: s.name, Advertise: s.net.Addr(), Seeds: []string{s.node}, Log: s.log}, r)
	r.rejoin = rejoin.New(s, rejoin.Config{Advertise: s.net.Addr(), Log: s.log}, data.Shelf(), r.mesh.Holders)
	r.mesh.SetMembers(nil)
	r.follow()
	return r
}

// follow moves to the hub's epoch.
func (r *relayer) follow() {
	if id, m := r.data.Epoch(); id != r.epoch {
		r.epoch = id
		r.held.Merge(m.Cut)
		r.mesh.SetSelf(mesh.Self{Genesis: m.Genesis, Epoch: id, Voters: m.Voters, State: api.StateCurrent})
		r.relay.SetEpoch(id, m.Cut)
	}
}

// publish takes one depot's spans.
func (r *relayer) publish(spans []crdt.Span) {
	if n := len(spans); n > 0 {
		r.held.Raise(clock.Dot{Writer: spans[n-1].Writer, Seq: spans[n-1].To})
		r.relay.Publish(spans)
	}
}

// Clock, Apply and Runs implement [relay.Store].

func (r *relayer) Clock() clock.Vector { return r.held.Clone() }

func (r *relayer) BusyForRuns() bool { return false }

// Withheld implements [relay.Store].
func (r *relayer) Withheld(clock.WriterID) (clock.Seq, bool) { return 0, false }

func (r *relayer) Apply(spans []crdt.Span) error {
	for _, span := range spans {
		r.held.Raise(clock.Dot{Writer: span.Writer, Seq: span.To})
	}
	return nil
}

func (r *relayer) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	return r.data.Runs(ctx, after)
}

// NeighbourChanged and NeighbourDown implement [mesh.Observer].

func (r *relayer) NeighbourChanged(n mesh.Neighbour) { r.relay.SetNeighbour(n.Link, n.Epoch) }
func (r *relayer) NeighbourDown(link host.Link)      { r.relay.DropNeighbour(link) }

// The rest implements [host.Handler].

func (r *relayer) Tick() {
	r.follow()
	r.mesh.Tick()
	r.relay.Tick()
	r.rejoin.Tick()
}

func (r *relayer) LinkUp(link host.Link, peer host.Peer) {
	if peer.Class == host.Live {
		r.mesh.LinkUp(link, peer)
	} else {
		r.rejoin.LinkUp(link, peer)
	}
}

func (r *relayer) LinkDown(link host.Link) {
	r.mesh.LinkDown(link)
	r.rejoin.LinkDown(link)
}

func (r *relayer) Receive(link host.Link, frame host.Frame) {
	var err error
	switch frame.Topic {
	case host.TopicMesh:
		err = r.mesh.Receive(link, frame.Body)
	case host.TopicRelay:
		r.mesh.Heard(link)
		err = r.relay.Receive(link, frame.Body)
	case host.TopicRejoin:
		err = r.rejoin.Receive(link, frame.Body)
	}
	if err != nil {
		r.site.log.Error("closing a link that sent a bad frame", "error", err)
		r.site.Close(link)
	}
}
