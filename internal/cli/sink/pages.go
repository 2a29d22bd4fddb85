package sink

import (
	"context"
	"iter"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// fetched is a page of the feed, and when it was asked for.
type fetched struct {
	api.Changes
	asked time.Duration
}

// pagesFrom yields the feed's pages until one has no more, or there is an error. After a cursor
// that has gone it starts again with none. It runs beside the sink, so it uses nothing that changes.
func (s *Sink) pagesFrom(cursor string) func(context.Context) iter.Seq2[fetched, error] {
	node, prefix, opened := s.cfg.Node, s.cfg.Prefix, s.doubts.opened
	return func(ctx context.Context) iter.Seq2[fetched, error] {
		return func(yield func(fetched, error) bool) {
			for more := true; more; {
				asked := time.Since(opened)
				page, err := node.DatedChanges(ctx, prefix, cursor, api.MaxPageLimit)
				if api.CodeOf(err) == api.CodeBadRequest { // as an older release says
					page, err = node.Changes(ctx, prefix, cursor, api.MaxPageLimit)
				}
				cursor = page.Next
				more = yield(fetched{page, asked}, err) && (page.More || api.CodeOf(err) == api.CodeCursorGone)
			}
		}
	}
}
