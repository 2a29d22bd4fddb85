package store

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Changes is those up to the next epoch's cut, which it keeps readable after the swap.
type Changes struct {
	view *view.View
	cut  clock.Vector
}

// ChangesUpto returns nil unless the store has them all. The caller must close the result.
func (s *Store) ChangesUpto(cut clock.Vector) *Changes {
	if !s.Clock().Includes(cut) {
		return nil
	}
	v, err := s.layers()
	if err != nil {
		return nil
	}
	return &Changes{v, cut}
}

// Runs is [Store.Runs], as far as the cut. It fails if the overlay could not part its changes exactly there.
func (c *Changes) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	return c.view.Overlay.RunsUpto(ctx, after, c.cut)
}

// Close lets go of the memory and the files that only it needs.
func (c *Changes) Close() { c.view.Close() }
