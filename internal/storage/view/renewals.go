package view

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// SparesRenewals reports that a plan would expire no document which this view knows to have been renewed beyond its cut.
func (v *View) SparesRenewals(ctx context.Context, plan epoch.Plan) (bool, error) {
	held := v.Overlay.Clock()
	common := make(clock.Vector, len(held))
	for writer, seq := range held {
		common.Raise(clock.Dot{Writer: writer, Seq: min(seq, plan.Cut[writer])})
	}
	isLeftOut := func(e crdt.Entry) bool { return e.Renews(plan.Time) && !plan.Cut.Covers(e.Dot()) }
	for doc, err := range v.Overlay.Beyond(plan.Cut).Docs(ctx, "") {
		if err != nil {
			return false, err
		}
		if !slices.ContainsFunc(doc.Entries, isLeftOut) {
			continue
		}
		isEnded := func(s *crdt.State) bool {
			return slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return isLeftOut(e) && s.EndsBy(plan.Time, e.Incarnation) })
		}
		if ended, err := v.holdsWithin(ctx, common, doc.Key, isEnded); err != nil || ended {
			return false, err
		}
	}
	return true, nil
}

// holdsWithin tests a document as the changes inside a cut leave it.
func (v *View) holdsWithin(ctx context.Context, cut clock.Vector, key string, test func(*crdt.State) bool) (bool, error) {
	folded, err := v.Snapshot.Get(key)
	if err != nil {
		return false, err
	}
	docs, err := v.Overlay.UptoFrom(ctx, cut, key)
	if err != nil {
		return false, err
	}
	r := record{key: key, folded: folded}
	for doc, err := range docs {
		if err != nil {
			return false, err
		}
		if doc.Key == key {
			r.changes = doc.Entries
		}
		return test(crdt.Resolve(r.entries(), v)), nil // before the scan takes its entries back
	}
	return test(crdt.Resolve(folded, v)), nil
}
