package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Pin keeps the cuts that can be folded now within reach for a while.
func (s *Store) Pin() (release func()) { return s.overlay.Pin() }

// Fold builds the candidate that a plan gives on top of parent. It
// fails if the overlay cannot part its changes exactly at the cut.
func (s *Store) Fold(ctx context.Context, parent epoch.ID, plan epoch.Plan) (epoch.ID, error) {
	return s.FoldKeeping(ctx, parent, plan, nil)
}

// FoldKeeping is [Store.Fold] for a caller that keeps what lapses, unless lapses is nil.
func (s *Store) FoldKeeping(ctx context.Context, parent epoch.ID, plan epoch.Plan, lapses Lapses) (epoch.ID, error) {
	f := s.NewFolding(parent, plan)
	defer f.Close()
	return f.Fold(ctx, lapses)
}

// Folding can fold one plan more than once. It keeps the view of its first fold, since later writes may put the cut
// out of the overlay's reach. It is for one goroutine at a time.
type Folding struct {
	store   *Store
	parent  epoch.ID
	plan    epoch.Plan
	view    *view.View
	headway *snapshot.Headway
}

// NewFolding reads nothing yet. The caller must close the result.
func (s *Store) NewFolding(parent epoch.ID, plan epoch.Plan) *Folding {
	return &Folding{store: s, parent: parent, plan: plan}
}

// Reserve takes the view now, for a fold that must wait. If it cannot, the fold tries again.
func (f *Folding) Reserve() {
	if v, err := f.store.layers(); err == nil && v.Epoch() == f.parent {
		f.view = v
	} else if err == nil {
		v.Close()
	}
}

// TakeView has f use another's view, if that is for the same cut.
func (f *Folding) TakeView(other *Folding) {
	if other != nil && other.parent == f.parent && maps.Equal(other.plan.Cut, f.plan.Cut) {
		f.view, other.view = other.view, nil
	}
}

// Follow returns the headway of the next fold.
func (f *Folding) Follow() *snapshot.Headway {
	f.headway = &snapshot.Headway{Sleep: f.store.cfg.Sleep}
	return f.headway
}

// Number is that of the epoch that it folds.
func (f *Folding) Number() uint64 { return f.parent.Number + 1 }

// Close lets go of the view. It may be called on nil.
func (f *Folding) Close() {
	if f != nil && f.view != nil {
		f.view.Close()
		f.view = nil
	}
}

// Fold is [Store.FoldKeeping].
func (f *Folding) Fold(ctx context.Context, lapses Lapses) (_ epoch.ID, err error) {
	if f.view == nil {
		if f.view, err = f.store.viewOn(f.parent); err != nil {
			return epoch.ID{}, err
		}
	}
	s, v, plan := f.store, f.view, f.plan
	s.overlay.Expect(plan.Cut)
	changes, err := s.changesToFold(ctx, v, plan, bundle.Keys{}, nil, nil)
	if err != nil {
		return epoch.ID{}, err
	}
	start, done := s.judge.StartFold(ctx, v, plan.Cut, f.headway)
	defer done()
	changes.Headway, changes.Start = f.headway, start
	snap, err := s.shelf.FoldKeeping(ctx, v.Snapshot, changes, plan, s.byDepot(v, plan, lapses))
	if err != nil {
		return epoch.ID{}, err
	}
	defer snap.Close()
	return snap.ID(), nil
}

// viewOn fails as if it had been cancelled, once the store has left an epoch.
func (s *Store) viewOn(id epoch.ID) (*view.View, error) {
	v, err := s.RawView()
	if err == nil && v.Epoch() != id {
		v.Close()
		return nil, context.Canceled
	}
	return v, err
}

// changesToFold is what the fold of some keys needs: of each writer, a slice if there is one, and otherwise what the overlay has.
func (s *Store) changesToFold(ctx context.Context, v *view.View, plan epoch.Plan, keys bundle.Keys, bundles []bundle.ID, imports *string) (snapshot.Changes, error) {
	sliced, err := s.slices.Changes(keys, v.Snapshot.Manifest().Cut, plan.Cut, bundles)
	if err == nil && imports != nil {
		err = sliced.Import(*imports)
	} else if err == nil && sliced.IsDivided() {
		err = errUnsurveyed
	}
	if err != nil {
		return snapshot.Changes{}, err
	}
	all, err := v.Overlay.Upto(ctx, sliced.Rest)
	if err != nil {
		return snapshot.Changes{}, err
	}
	sifts := v.Overlay.SiftsInCut().Where(func(s *crdt.Sift) bool { return sliced.Rest.Covers(s.Dot) })
	for doc, err := range sliced.System() {
		if err != nil {
			return snapshot.Changes{}, err
		}
		sifts = v.Foresee(doc, sifts)
	}
	docs, docsErr := v.Overlay.UptoFrom(ctx, sliced.Rest, keys.From)
	toFold, toFoldErr := docs, docsErr
	if len(sifts) == 0 {
		toFold, toFoldErr = v.Overlay.ToFold(ctx, sliced.Rest, keys.From)
	}
	txns, txnsErr := v.Overlay.UptoFrom(ctx, sliced.Rest, crdt.TxnPrefix)
	changes := snapshot.Changes{
		Docs: v.Withdrawing(ctx, sliced.Docs(toFold), sifts, keys.From, keys.To),
		Txns: sliced.Notices(txns, crdt.TxnPrefix), Endings: sliced.Notices(all, ""),
		Deletes: func(key string) (bool, error) {
			held, err := v.Overlay.UptoFrom(ctx, sliced.Rest, key)
			if err != nil {
				return false, err
			}
			for doc, err := range sliced.Common(held, key) {
				return doc.Key == key && slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return e.Kind == crdt.End && !e.Guarded }), err
			}
			return false, nil
		},
	}
	if records := changes.Txns; keys != (bundle.Keys{}) {
		changes = onlyFor(changes, sliced.Docs(docs), func() (*bundle.Census, error) {
			return bundle.TakeCensus(keys, plan.Cut, v.Snapshot.Undecided(), records)
		})
	}
	return changes, errors.Join(docsErr, toFoldErr, txnsErr)
}
