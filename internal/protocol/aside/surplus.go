package aside

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A depot that may have listed too much after a homecoming says that it has missed some, so custodians add just what was dropped.
// Those values have no details. Once they have the manifest's tally, they are known to be all, and the depot settles the others that it found.
// It rewrites no segment meanwhile, since that would mix the two.

// tendSurplus starts to look whether that can be done, if the list has changed. It reports whether a surplus is still to be dealt with.
func (a *Aside) tendSurplus(d *duty, src source) bool {
	surplus, isAwaited := a.node.Store.Surplus()
	if surplus == nil || d.List != a.Superseded() {
		return false
	}
	if !isAwaited {
		a.run("give up waiting for custodians", func(context.Context) error { a.node.Store.ForgetSurplus(surplus); return nil }, func(error) {})
	} else if now := a.host.Now(); now.Sub(d.weighedAt) >= weighEvery && !slices.Equal(d.weighed, src.segments) {
		d.weighedAt = now
		a.run("settle values that lost no race", func(context.Context) error { return a.settleSurplus(src, surplus) }, func(err error) {
			if err == nil {
				d.weighed = src.segments
			}
		})
	}
	return true
}

// weighEvery spaces those looks, each of which reads the whole list.
const weighEvery = 2 * time.Second

func (a *Aside) settleSurplus(src source, surplus *store.Surplus) error {
	var values []segment.Value
	for _, s := range src.segments {
		all, err := s.All()
		if err != nil {
			return err
		}
		values = append(values, slices.DeleteFunc(all, func(v segment.Value) bool {
			return !slices.ContainsFunc(surplus.Backlogs, func(b crdt.Backlog) bool {
				return b.Writer == v.Change.Writer && b.From < v.Change.Seq && v.Change.Seq <= b.To
			})
		})...)
	}
	needless, isKnown := needlessAmong(values, surplus)
	if !isKnown {
		return nil
	}
	listed := make([]Listed, len(needless))
	for i, v := range needless {
		listed[i] = Listed{v, src.List, v.Place()}
	}
	err := a.Settle(listed)
	if err == nil {
		a.node.Store.ForgetSurplus(surplus)
	}
	return err
}

// needlessAmong returns the values of some backlogs that only the depot's own search listed, once the custodians' are all there.
func needlessAmong(values []segment.Value, surplus *store.Surplus) (needless []segment.Value, isKnown bool) {
	var dropped, added crdt.Tally
	for _, b := range surplus.Backlogs {
		dropped = dropped.Plus(b.Dropped)
	}
	lost, counted := map[segment.Serial]bool{}, map[segment.Serial]bool{}
	for _, v := range values {
		serial := v.Serial()
		lost[serial] = lost[serial] || v.Beaten().Epoch != surplus.Epoch
		if v.Details == "" && !counted[serial] {
			added, counted[serial] = added.Plus(crdt.TallyOf(v.Key, &crdt.Conflict{Path: crdt.PathAt(v.Field), Dot: v.Change})), true
		}
	}
	return slices.DeleteFunc(values, func(v segment.Value) bool { return lost[v.Serial()] }), added == dropped
}
