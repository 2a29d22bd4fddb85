package rig

import (
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// rebuildByTail has a node that stayed fetch an epoch of the changes that it holds. It is its own source, and stays on the parent.
func rebuildByTail(n *node, m meter) (Count, error) {
	tails, err := tailsFile.load(n.Rig)
	if err = errors.Join(err, n.closeTotals(stays)); err != nil {
		return Count{}, err
	}
	parent := n.snapshot()
	dropSuccessor := func() error { return n.Shelf().Keep(func(id epoch.ID) bool { return id == parent.ID() }) }
	manifest, pieces, err := n.leanPieces()
	if err = errors.Join(err, dropSuccessor()); err != nil {
		return Count{}, err
	}
	count := Count{Units: tally(tails).Units}
	for _, piece := range pieces {
		count.Bytes += len(piece)
	}
	err = m(func() error {
		tail, release := n.Tail(manifest)
		defer release()
		return n.build(manifest, pieces, tail, func(built *snapshot.Snapshot) error { built.Close(); return nil })
	})
	return count, errors.Join(err, dropSuccessor())
}

// leanPieces folds all that the store holds, and returns each range's difference without the tail's values.
func (n *node) leanPieces() (_ *snapshot.Manifest, pieces [][]byte, _ error) {
	parent, old := n.Epoch()
	id, err := n.Fold(n.ctx, parent, epoch.Plan{Cut: n.Clock(), Voters: old.Voters, Time: n.nowMs})
	if err != nil {
		return nil, nil, err
	}
	snap, err := n.Shelf().Open(id)
	if err != nil {
		return nil, nil, err
	}
	defer snap.Close()
	for rng := range snap.Manifest().Ranges {
		full, err := snap.Difference(n.ctx, rng, parent.Number)
		if err != nil {
			return nil, nil, err
		}
		pieces = append(pieces, []byte(snapshot.WithoutTail(snap.Manifest(), string(full))))
	}
	return snap.Manifest(), pieces, nil
}
