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
		if deadline, err := v.deadlineWithin(ctx, common, doc.Key); err != nil || deadline != 0 && deadline <= plan.Time {
			return false, err
		}
	}
	return true, nil
}

// deadlineWithin is a document's deadline by the changes inside a cut, or zero.
func (v *View) deadlineWithin(ctx context.Context, cut clock.Vector, key string) (int64, error) {
	folded, err := v.Snapshot.Get(key)
	if err != nil {
		return 0, err
	}
	docs, err := v.Overlay.UptoFrom(ctx, cut, key)
	if err != nil {
		return 0, err
	}
	r := record{key: key, folded: folded}
	for doc, err := range docs {
		if err != nil {
			return 0, err
		}
		if doc.Key == key {
			r.changes = doc.Entries
		}
		return crdt.Resolve(r.entries(), v).Expires(), nil // before the scan takes its entries back
	}
	return crdt.Resolve(folded, v).Expires(), nil
}
