package fork

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// readHeld returns, by key, what the forked side has in its quarantine or keeps aside, that the kept side never had, and that no run has listed.
func (c *Carry) readHeld(ctx context.Context) (held map[string][]Listed, err error) {
	held, shared, known := map[string][]Listed{}, map[string]bool{}, map[string]bool{}
	add := func(e api.QuarantineEntry, why string, hasMore bool) {
		change, bad := front.ParseChange(e.Change)
		l := Listed{Key: e.Key, Why: why, Value: e.Doc, Deleted: e.Deletes, Node: e.Node, Change: cmp.Or(e.Change, e.ID)}
		isNamed := !hasMore && bad == nil && len(change) > 0 && change[0].Writer != 0
		if shared[e.ID] || isNamed && !anyBeyond(c.clocks.kept, change...) || known[listedKey(l)] {
			return
		}
		was, failure := c.wasListed(l)
		if known[listedKey(l)], err = true, cmp.Or(err, failure); !was {
			held[e.Key] = append(held[e.Key], l)
		}
	}
	if err := cmp.Or(
		eachQuarantined(ctx, c.Kept, func(e api.QuarantineEntry) { shared[e.ID] = e.Change == "" }),
		eachQuarantined(ctx, c.Forked, func(e api.QuarantineEntry) { add(e, wasQuarantined+": "+e.Reason, false) }),
	); err != nil {
		return nil, err
	}
	for _, e := range c.Aside {
		if !e.Settled {
			add(e.QuarantineEntry, wasAside, c.lapses.mayHaveNews(e))
		}
	}
	return held, err
}

// wasListed reports that an earlier run has listed a value that was set aside, whether or not that has been settled since.
func (c *Carry) wasListed(l Listed) (bool, error) {
	marked, err := c.Kept.Get(markKey(listedKey(l)))
	return marked.Doc != nil, err
}

func eachQuarantined(ctx context.Context, v *view.View, visit func(api.QuarantineEntry)) error {
	var after view.QuarantineID
	for {
		page, err := v.Quarantine(ctx, "", after, api.MaxPageLimit)
		for _, e := range page.Entries {
			visit(e)
		}
		if err != nil || page.Next == nil {
			return err
		}
		after, _ = view.ParseQuarantineID(*page.Next) // the view has just made it
	}
}

func conflictsOnlyIn(forked, kept api.Doc) (listed []Listed) {
	for _, field := range slices.Sorted(maps.Keys(forked.Conflicts)) {
		for _, f := range forked.Conflicts[field] {
			same := func(k api.Conflict) bool { return k.Node == f.Node && jsonvalue.Same(string(k.Value), string(f.Value)) }
			if !slices.ContainsFunc(kept.Conflicts[field], same) {
				listed = append(listed, Listed{Key: forked.Key, Why: wasBeaten, Field: field, Value: f.Value, Node: f.Node})
			}
		}
	}
	return listed
}

// firstChanges names the first change of each writer that a side has heard of.
func firstChanges(v *view.View) []clock.Dot {
	dots := v.Overlay.Clock().Dots()
	for i := range dots {
		dots[i].Seq = 1
	}
	return dots
}
