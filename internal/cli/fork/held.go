package fork

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// readHeld returns, by key, what the forked side has in its quarantine or keeps aside, and the kept side does not.
func (c *Carry) readHeld(ctx context.Context) (map[string][]Listed, error) {
	held, shared := map[string][]Listed{}, map[string]bool{}
	add := func(e api.QuarantineEntry) {
		if change, err := front.ParseChange(e.Change); !shared[e.ID] && (err != nil || len(change) == 0 || anyBeyond(c.clocks.kept, change...)) {
			held[e.Key] = append(held[e.Key], Listed{Key: e.Key, Why: wasQuarantined + ": " + e.Reason, Value: e.Doc, Deleted: e.Deletes, Node: e.Node})
		}
	}
	if err := eachQuarantined(ctx, c.Kept, func(e api.QuarantineEntry) { shared[e.ID] = e.Change == "" }); err != nil {
		return nil, err
	}
	for _, v := range c.Segments {
		if v.Change == (clock.Dot{}) || !c.clocks.kept.Covers(v.Change) {
			held[v.Key] = append(held[v.Key], Listed{Key: v.Key, Why: wasAside, Field: v.Field, Value: json.RawMessage(v.Value), Node: v.Node})
		}
	}
	if err := eachQuarantined(ctx, c.Forked, add); err != nil || c.Aside == nil {
		return held, err
	}
	for e, err := range c.Aside {
		if err != nil {
			return nil, err
		}
		add(e)
	}
	return held, nil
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
