package store

import (
	"context"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// Refound moves the store, with no vote, to a successor of its epoch that is
// the first of another swarm, and has this writer as its only voter.
//
// The successor folds nothing: it has its parent's cut and ranges. So it costs no
// copying, and if another survivor proves to hold a later epoch, that one still
// contains all that this one does.
func (s *Store) Refound(ctx context.Context, genesis epoch.Hash) (epoch.ID, error) {
	v, err := s.RawView()
	if err != nil {
		return epoch.ID{}, err
	}
	defer v.Close()
	m := *v.Snapshot.Manifest()
	m.Number, m.Genesis = m.Number+1, genesis
	m.Voters = []epoch.Voter{{Name: s.cfg.Name, Writer: s.cfg.Writer}}
	// Only the next fold trims the ancestors to their bound; one more does no harm.
	m.Ancestors = append([]epoch.Hash{v.Epoch().Hash}, m.Ancestors...)
	b, err := s.shelf.Build(ctx, &m, v.Snapshot)
	if err != nil {
		return epoch.ID{}, err
	}
	defer b.Close()
	if len(b.Missing()) > 0 {
		return epoch.ID{}, fmt.Errorf("the snapshot of epoch %s is %w", v.Epoch(), vfs.ErrDamaged)
	}
	snap, err := b.Finish(ctx)
	if err != nil {
		return epoch.ID{}, err
	}
	if err := s.Adopt(snap); err != nil {
		snap.Close()
		return epoch.ID{}, err
	}
	s.Swap(snap)
	return snap.ID(), nil
}
