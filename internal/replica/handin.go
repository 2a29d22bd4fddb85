package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/handin"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
)

// handing is the replica as package handin sees it, at either end.
type handing struct{ *Replica }

// Vetted implements [handin.Source].
func (r handing) Vetted() epoch.ID { return r.committedFetch().Vetted }

// IsDue implements [handin.Source].
func (r handing) IsDue(waited, takes time.Duration) bool {
	return plan.Backlog{Waited: waited, Takes: takes, FetchLeft: r.committedFetch().Left}.Due()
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
func (r handing) TakeRun(ctx context.Context, packed string) error {
	taken, err := r.sync.Ingest(ctx, []string{packed}, r.relay.IngestBytes())
	if err != nil || len(taken) > 0 {
		return err
	}
	run, err := codec.Unpack(packed, codec.MaxRunBytes)
	if err != nil {
		return err
	}
	return r.store.Apply([]crdt.Span{run})
}

// Took implements [handin.Sink].
func (r handing) Took() { r.relay.NoteHeld() }

// receiveChanges sorts the frames of [host.TopicRelay].
func (r *Replica) receiveChanges(link host.Link, body []byte) error {
	switch {
	case !r.mesh.IsNeighbour(link): // the relay says what is wrong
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
