package store

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Changes is those up to the next epoch's cut, which it keeps readable after the swap.
type Changes struct {
	view *view.View
	next *snapshot.Snapshot
}

// ChangesUpto returns nil unless the store has them all. The caller must close the result.
func (s *Store) ChangesUpto(next *snapshot.Snapshot) *Changes {
	if !s.Includes(next.Manifest().Cut) {
		return nil
	}
	v, err := s.layers()
	if err != nil {
		return nil
	}
	return &Changes{v, next.Retain()}
}

// Runs is [Store.Runs], as far as the cut. It fails if the overlay could not part its changes exactly there.
func (c *Changes) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	return c.view.Overlay.RunsUpto(ctx, after, c.next.Manifest().Cut)
}

// DifferenceBytes is what a node would fetch in their place. It makes that difference, to find out.
func (c *Changes) DifferenceBytes(ctx context.Context) (bytes int, err error) {
	parent := c.view.Snapshot.Manifest()
	unchanged := map[snapshot.Range]bool{}
	for _, r := range parent.Ranges {
		unchanged[r] = true
	}
	for i, r := range c.next.Manifest().Ranges {
		if unchanged[r] {
			continue
		}
		difference, err := c.next.Difference(ctx, i, parent.Number)
		if err != nil {
			return 0, err
		}
		bytes += len(difference)
	}
	return bytes, nil
}

// Close lets go of the memory and the files that only it needs.
func (c *Changes) Close() {
	c.view.Close()
	c.next.Close()
}
