package overlay

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Rest has at least those of a view's changes that a later cut lacks, and reads no layer that has none. It lasts as long as the view.
type Rest struct {
	view     *View
	excerpts []excerpt
}

// Beyond returns that.
func (v *View) Beyond(cut clock.Vector) Rest {
	r := Rest{view: v}
	for s := range v.excerpts {
		if !s.isWithin(cut) {
			r.excerpts = append(r.excerpts, s)
		}
	}
	return r
}

// isWithin reports whether it is a table of which a clock covers all.
func (s *excerpt) isWithin(cut clock.Vector) bool {
	return s.table != nil && len(beyond(cut, layer{extent: s.table.extent})) == 0
}

// TableEntries counts all those of its tables.
func (r Rest) TableEntries() (entries int64) {
	for _, s := range r.excerpts {
		if s.table != nil {
			entries += s.table.entries
		}
	}
	return entries
}

// Get is [View.Get].
func (r Rest) Get(key string) ([]crdt.Entry, error) {
	if err := r.view.version.err; err != nil {
		return nil, err
	}
	return r.view.get(key, slices.Values(r.excerpts))
}

// Docs is [View.Docs].
func (r Rest) Docs(ctx context.Context, from string) iter.Seq2[crdt.Doc, error] {
	if r.view.version.err != nil {
		return r.view.Docs(ctx, from)
	}
	return scan(ctx, r.excerpts, r.view.sifts.late, from)
}
