package httpapi

import (
	"net/http"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
)

// Leaf is what a leaf adds to a [Backend]. It may have a second view, of its urgent prefixes.
type Leaf interface {
	// AsOfKeys is zero if there is no view.
	AsOfKeys(front.Scope) time.Time
	WatchOf(prefix string) (*watch.Hub, error)
	TimeOfDay() time.Time
}

func (s *Server) hubFor(prefix string) (*watch.Hub, error) {
	if s.opts.Leaf != nil {
		return s.opts.Leaf.WatchOf(prefix)
	}
	return s.backend.Watch(), nil
}

func (s *Server) leaves(w http.ResponseWriter, r *http.Request, _ string) error {
	leaves, err := s.backend.Leaves(r.Context())
	if err != nil {
		return err
	}
	return sendJSON(compressing(w, r), api.Leaves{Leaves: orEmpty(leaves)})
}

// setAsOf must come before the request reads anything, so that its view is at least that new.
func (s *Server) setAsOf(w http.ResponseWriter, r *http.Request, scope front.Scope) {
	if s.opts.Leaf == nil {
		return
	}
	if outcome := r.URL.Query().Get("outcome"); outcome != "" && outcome != api.OutcomeKept { // the view of every key answers, whatever the prefix
		scope.Key = ""
	}
	if asOf := s.opts.Leaf.AsOfKeys(scope); !asOf.IsZero() {
		exchangeOf(w).beganStale = s.opts.Leaf.TimeOfDay().Sub(asOf) > leaf.FreshFor
		w.Header().Set(api.HeaderAsOf, asOf.UTC().Format("2006-01-02T15:04:05.000Z"))
	}
}
