package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Partial is what a [Backend] adds if it may be a partial leaf.
type Partial interface {
	IsPartial() bool
	// CheckRead fails with outside_share for a key that the node does not hold, or a prefix under which it can hold none.
	CheckRead(key string, isPrefix bool) error
	// ForwardToDepot follows a Write that has failed with [store.ErrCannotJudge]. It reports whether this node came to show the write within the wait.
	ForwardToDepot(ctx context.Context, edits []api.Edit, idempotencyKey string, wait time.Duration) (r api.Receipt, shown bool, err error)
}

// asPartial is nil unless the backend is a partial leaf.
func asPartial(backend Backend) Partial {
	if p, ok := backend.(Partial); ok && p.IsPartial() {
		return p
	}
	return nil
}

// checkShare leaves a key that is bad in itself to be refused as that.
func (s *Server) checkShare(scope front.Scope) error {
	if s.partial == nil || !scope.IsPrefix && store.CheckKey(scope.Key) != nil {
		return nil
	}
	return s.partial.CheckRead(scope.Key, scope.IsPrefix)
}

// hasOnlyPartOf reports whether some keys under a prefix are outside the node's share.
func (s *Server) hasOnlyPartOf(prefix string) bool {
	return s.partial != nil && s.partial.CheckRead(prefix, false) != nil
}

func (s *Server) forwardToDepot(w http.ResponseWriter, r *http.Request, edits []api.Edit, idempotencyKey string) (api.Receipt, bool, error) {
	wait, _ := parseWait(r) // which has succeeded already
	ctx, done := s.openEnded(w, r)
	defer done()
	return s.partial.ForwardToDepot(ctx, edits, idempotencyKey, wait)
}
