package httpapi

import (
	"net/http"

	"github.com/tidewater-freight/tideline/api"
)

func (s *Server) leaves(w http.ResponseWriter, r *http.Request, _ string) error {
	leaves, err := s.backend.Leaves(r.Context())
	if err != nil {
		return err
	}
	return sendJSON(w, api.Leaves{Leaves: orEmpty(leaves)})
}

// setAsOf must come before the request reads anything, so that its view is at least that new.
func (s *Server) setAsOf(w http.ResponseWriter) {
	if s.opts.AsOf == nil {
		return
	}
	if asOf := s.opts.AsOf(); !asOf.IsZero() {
		w.Header().Set(api.HeaderAsOf, asOf.UTC().Format("2006-01-02T15:04:05.000Z"))
	}
}
