package store

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// HasLongChanges reports that the overlay is mostly long values or whole documents. A difference would repeat nearly all their bytes.
func (s *Store) HasLongChanges() bool {
	const leastBytes, leastBytesPerChange = 256 << 10, 256
	_, m := s.Epoch()
	if m == nil {
		return false
	}
	stats, changes := s.overlay.Stats(), int64(0)
	for w, seq := range s.Clock().Beyond(m.Cut) {
		changes += int64(seq - m.Cut[w])
	}
	return stats.MemBytes+stats.DiskBytes >= leastBytes+leastBytesPerChange*changes
}

// GuessAt folds whatever the overlay has of a plan's changes, though some may be missing or have been overwritten.
// So only the parts of the result that have the epoch's hashes may be used. The caller must close it.
func (s *Store) GuessAt(ctx context.Context, parent epoch.ID, plan epoch.Plan) (*snapshot.Snapshot, error) {
	v, err := s.viewOn(parent)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	return s.shelf.Fold(ctx, v.Snapshot, within(plan.Cut, v.Overlay.Docs(ctx, "")), within(plan.Cut, v.Overlay.Docs(ctx, crdt.TxnPrefix)), plan)
}

func within(cut clock.Vector, docs iter.Seq2[crdt.Doc, error]) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range docs {
			doc.Entries = slices.DeleteFunc(slices.Clone(doc.Entries), func(e crdt.Entry) bool { return !cut.Covers(e.Dot()) })
			if (err != nil || len(doc.Entries) > 0) && !yield(doc, err) {
				return
			}
		}
	}
}
