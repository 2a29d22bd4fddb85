package replica

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// The node's part in a fold's dropping of lost claims: see crdt/aside_released.go.

// Released implements [homecoming.Shard].
func (s *keptShard) Released(depot string) ([]byte, error) {
	if spool := s.spool.Load(); spool != nil {
		return spool.Released(s.id, depot)
	}
	return nil, nil
}

func (r comingHome) Collected(answer string) { r.lapsed.Collect(answer) }

// listReleased is called off the loop, before the node moves from one epoch, which may be nil, to another.
func (r *Replica) listReleased(from, to *snapshot.Manifest) {
	own := r.store.OwnChanges()
	isOwn := func(b crdt.Backlog) bool { return !b.Shared && b.From < min(b.To, own[b.Writer]) }
	tookItIn := func(d snapshot.Drop) bool {
		return (from == nil || d.Epoch > from.Number) && slices.ContainsFunc(d.Backlogs, isOwn)
	}
	if slices.ContainsFunc(to.Drops, tookItIn) {
		r.lapsed.ListCollected(to)
	}
}

func (r lapsing) GiveReceipts(number uint64, receipts []string) error {
	return r.store.GiveReceipts(number, receipts)
}

func (r lapsing) ReceiptsOf(depot string) (uint64, []string) { return r.store.ReceiptsOf(depot) }
