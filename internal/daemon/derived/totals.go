package derived

import (
	"context"
	"math"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// Totals counts all the documents that match in one view, and adds up their fields.
// It may take long, so it gives way to other readers after each page's worth of work.
func (t *Tables) Totals(ctx context.Context, q api.TotalsQuery) (totals api.Totals, err error) {
	tally, err := selector.NewTally(q.GroupBy, q.Sum)
	if err != nil {
		return totals, api.Errorf(api.CodeBadRequest, "%v", err)
	}
	if err := t.tallies.Acquire(ctx, 1); err != nil {
		return totals, err
	}
	defer t.tallies.Release(1)
	turn := &turn{front: t.cfg.Front}
	if err := turn.take(ctx); err != nil {
		return totals, err
	}
	defer turn.end()
	f, err := newFilter(ctx, turn, q.Prefix, q.Where)
	if err != nil {
		return totals, err
	}
	p, err := t.propose(f, wanted{prefix: q.Prefix, atLeast: math.MaxInt})
	if err != nil {
		return totals, front.Problem(err)
	}
	defer p.view.Close()
	totals.View, totals.Index = t.cfg.Front.Describe(p.view.Epoch()), p.index

	add := func(key string, doc []byte) error {
		if err := tally.Add(key, doc); err != nil {
			return api.Errorf(api.CodeBadRequest, "%v", err)
		}
		return nil
	}
	if pick := f.pick(tally.Reads()...); p.index == "" {
		err = f.eachUnder(p.view, pick, add)
	} else {
		err = f.eachOf(p.keys, p.view, pick, add)
	}
	if err == nil {
		totals.Groups = tally.Groups()
	}
	return totals, front.Problem(err)
}
