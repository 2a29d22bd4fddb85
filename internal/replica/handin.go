package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/handin"
	"github.com/tidewater-freight/tideline/internal/protocol/opening"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
)

// handing is the replica as package handin sees it, at either end.
type handing struct{ *Replica }

// Vetted implements [handin.Source].
func (r handing) Vetted() epoch.ID { return r.committedFetch().Vetted }

// IsDue implements [handin.Source].
func (r handing) IsDue(waited, takes time.Duration) bool {
	takes = cmp.Or(takes, r.homecoming.BacklogTakes()) // which spares a heavy one a second reading
	return plan.Backlog{Waited: waited, Takes: takes, FetchLeft: r.committedFetch().Left, Depots: len(r.members.Counted())}.Due()
}

// committedFetch is zero while the node fetches nothing, or a mere candidate.
func (r *Replica) committedFetch() rejoin.Progress {
	if !r.epochs.fetching {
		return rejoin.Progress{}
	}
	return r.rejoin.Progress()
}

// Own implements [handin.Source]. A disk that is being repaired may have holes in its own changes.
func (r handing) Own() (own []clock.Dot) {
	if _, overlayDamaged := r.store.Repairs.Damage(); overlayDamaged || !r.canHand() || !r.may(plan.ReadOwn) {
		return nil
	}
	for _, w := range r.store.OwnWriters() {
		last := clock.Dot{Writer: w, Seq: r.store.Seq(w)}
		if w == r.sync.self {
			last.Seq = min(last.Seq, r.sync.published)
		}
		own = append(own, last)
	}
	return own
}

func (r handing) canHand() bool {
	_, behind := r.store.Behind()
	return r.manifest != nil && behind == nil && !r.chores.dropping && !r.cfg.Follow.leadsFrom(r.manifest)
}

// Recent implements [handin.Source].
func (r handing) Recent(after clock.Dot, maxBytes int) []crdt.Span {
	return r.relay.Recent(after, maxBytes)
}

// Runs implements [handin.Source]. They may yet stay, so a later sift is still free to take from them.
func (r handing) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	r.sync.sift(ctx)
	return r.store.Runs(ctx, after)
}

// Leaving implements [handin.Source].
func (r handing) Leaving(last clock.Dot) {
	r.sync.streaming(crdt.Span{Writer: last.Writer, To: last.Seq})
}

// Accepts implements [handin.Sink].
func (r handing) Accepts(id epoch.ID) bool {
	return r.canHand() && (id == r.epoch || r.manifest.Descends(id)) && r.store.RoomForPeers() == nil
}

// Seq implements [handin.Sink].
func (r handing) Seq(w clock.WriterID) clock.Seq { return r.store.Seq(w) }

// Take implements [handin.Sink].
func (r handing) Take(spans []crdt.Span) error { return r.relay.Take(slices.Clone(spans)) }

// TakeRun implements [handin.Sink].
func (r handing) TakeRun(ctx context.Context, packed string) (crdt.Span, error) {
	taken, err := r.sync.Ingest(ctx, []string{packed}, r.relay.IngestBytes())
	if err != nil || len(taken) > 0 {
		return crdt.Span{}, err
	}
	run, err := codec.Unpack(packed, codec.MaxRunBytes)
	if err == nil {
		err = r.store.Apply([]crdt.Span{run})
	}
	if err != nil {
		return crdt.Span{}, err
	}
	return run, nil
}

// Took implements [handin.Sink].
func (r handing) Took(run crdt.Span) {
	r.relay.NoteHeld()
	r.relay.PassOn(run)
}

// receiveChanges sorts the frames of [host.TopicRelay].
func (r *Replica) receiveChanges(link host.Link, body []byte) error {
	switch {
	case !r.mesh.IsNeighbour(link): // the relay says what is wrong
	case opening.Owns(body):
		return r.opening.Receive(link, body)
	case handin.ForTaker(body):
		return r.taker.Receive(link, body)
	case handin.ForGiver(body):
		return r.giver.Receive(link, body)
	}
	return r.relay.Receive(link, body)
}

// ackedByAnother reports whether some neighbour is known to hold a change.
func (r *Replica) ackedByAnother(dot clock.Dot) bool {
	return r.relay.Acked(dot) || r.giver.Acked(dot)
}

// hasHandedIn reports, at a swap, that a neighbour has taken a long backlog, but for the changes of the last few seconds.
func (r *Replica) hasHandedIn() bool {
	const few = 1024
	_, manifest := r.store.Epoch()
	last := r.sync.published
	return last > manifest.Cut[r.sync.self]+few && r.giver.Acked(clock.Dot{Writer: r.sync.self, Seq: last - few})
}
