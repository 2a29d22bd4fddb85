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
// The list may have been whole already, if the depot is on an old disk. It then settles whatever only such searches have listed, on any of its disks.
// It rewrites no segment meanwhile, since that would mix the two.

// tendSurplus starts to look whether that can be done. It reports whether a surplus is still to be dealt with.
func (a *Aside) tendSurplus(d *duty, src source, current bool) bool {
	surplus, isAwaited := a.node.Store.Surplus()
	if surplus == nil || d.List != a.Superseded() {
		return false
	}
	if !isAwaited {
		a.run("give up waiting for custodians", func(context.Context) error { a.node.Store.ForgetSurplus(surplus); return nil }, func(error) {})
	} else if now := a.host.Now(); now.Sub(d.weighedAt) >= weighEvery {
		d.weighedAt = now
		hasChanged, abandoned := !slices.Equal(d.weighed, src.segments), a.abandonedDrafts(d)
		a.run("settle values that lost no race", func(context.Context) error {
			if whole, isWhole := a.wholeWithout(surplus, abandoned); isWhole && current {
				return a.settleSurplus(whole, surplus, true)
			} else if !hasChanged {
				return nil
			}
			return a.settleSurplus(src, surplus, false)
		}, func(err error) {
			if err == nil {
				d.weighed = src.segments
			}
		})
	}
	return true
}

// weighEvery spaces those looks, each of which may read the whole list.
const weighEvery = 2 * time.Second

// wholeWithout returns this depot's list, if all of it is on this disk and it needs nothing of a surplus's searches.
// It reads the catalog after the word that says so, and so finds the segments for which that word stands.
func (a *Aside) wholeWithout(surplus *store.Surplus, abandoned []segment.ID) (src source, isWhole bool) {
	if !a.node.Store.IsWholeWithout(surplus) {
		return src, false
	}
	r, err := a.catalog.get(a.Superseded())
	if err != nil {
		return src, false
	}
	src = a.sourceOf(r)
	isToCome := func(e entry) bool { return e.stage == waiting && !a.has(e.id) && !slices.Contains(abandoned, e.id) }
	return src, !src.short && !slices.ContainsFunc(r.segments, isToCome)
}

// abandonedDrafts returns those that every other holder has said it lacks. They went with a disk before they were copied, so no word rests on them.
func (a *Aside) abandonedDrafts(d *duty) (ids []segment.ID) {
	others := slices.DeleteFunc(a.holders(d.record), func(name string) bool { return name == a.name })
	for _, e := range d.segments {
		mayHave := func(name string) bool { return !d.reports[name].lacks(e.id) }
		if e.stage == waiting && len(others) > 0 && !slices.ContainsFunc(others, mayHave) {
			ids = append(ids, e.id)
		}
	}
	return ids
}

func (a *Aside) settleSurplus(src source, surplus *store.Surplus, isWhole bool) error {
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
	if !isKnown && !isWhole {
		return nil
	} else if !isKnown {
		searches := append(a.node.Store.NeedlessSearches(), surplus.Searches...)
		needless = listedOnlyBy(values, func(b segment.Beaten) bool { return slices.Contains(searches, b.Search) })
	}
	rewritten, err := a.rewrittenAmong(values)
	if err != nil {
		return err
	}
	needless = append(needless, rewritten...)
	listed := make([]Listed, len(needless))
	for i, v := range needless {
		listed[i] = Listed{v, src.List, v.Place()}
	}
	err = a.Settle(listed)
	if err == nil {
		a.node.Store.ForgetSurplus(surplus)
	}
	return err
}

// rewrittenAmong returns the values that only custodians listed, and whose fields this depot had written again by then.
// Such a write found nothing in the list to settle, and a search leaves its value out.
func (a *Aside) rewrittenAmong(values []segment.Value) (rewritten []segment.Value, err error) {
	for _, v := range listedOnlyBy(values, func(b segment.Beaten) bool { return b == segment.Beaten{} }) {
		if is, err := a.node.Store.HasRewritten(v.Key, crdt.PathAt(v.Field), v.Change); err != nil {
			return nil, err
		} else if is {
			rewritten = append(rewritten, v)
		}
	}
	return rewritten, nil
}

// needlessAmong returns the values of some backlogs that only the depot's own search listed, once the custodians' are all there.
func needlessAmong(values []segment.Value, surplus *store.Surplus) (needless []segment.Value, isKnown bool) {
	var dropped, added crdt.Tally
	for _, b := range surplus.Backlogs {
		dropped = dropped.Plus(b.Dropped)
	}
	counted := map[segment.Serial]bool{}
	for _, v := range values {
		if serial := v.Serial(); v.Details == "" && !counted[serial] {
			added, counted[serial] = added.Plus(crdt.TallyOf(v.Key, &crdt.Conflict{Path: crdt.PathAt(v.Field), Dot: v.Change})), true
		}
	}
	return listedOnlyBy(values, func(b segment.Beaten) bool { return b.Epoch == surplus.Epoch }), added == dropped
}

// listedOnlyBy returns the values of which every copy has such details.
func listedOnlyBy(values []segment.Value, isDoubted func(segment.Beaten) bool) []segment.Value {
	lost := map[segment.Serial]bool{}
	for _, v := range values {
		if !isDoubted(v.Beaten()) {
			lost[v.Serial()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(values), func(v segment.Value) bool { return lost[v.Serial()] })
}

// sharedDetails is for the one copy that a rewrite keeps of two. If they name different searches it names none, since the list may need the other.
func sharedDetails(v, other *segment.Value) string {
	b := v.Beaten()
	switch search := other.Beaten().Search; {
	case b.Search == 0 || b.Search == search:
		return v.Details
	case search == 0:
		return other.Details
	}
	b.Search = 0
	return b.Encode()
}
