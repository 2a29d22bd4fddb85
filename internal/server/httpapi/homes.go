package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/home"
)

// Homes is the part of a [Backend] that knows of zones.
type Homes interface {
	// Forward follows a Write that has failed with [home.Elsewhere]. It reports whether this node came to show the grant within the wait.
	// That is negative if the client named none.
	Forward(ctx context.Context, to *home.Elsewhere, edits []api.Edit, idempotencyKey string, wait time.Duration) (r api.Receipt, shown bool, err error)
	// GetAtHome is Get, as the key's home answers it.
	GetAtHome(ctx context.Context, key string, wait time.Duration) (api.Doc, api.View, error)
	Zones(ctx context.Context) (api.Zones, error)
	OpenZone(ctx context.Context, name string, takeOver bool) (api.Zone, error)
	MoveZone(ctx context.Context, name, to string) (api.Zone, error)
}

func (s *Server) forward(w http.ResponseWriter, r *http.Request, to *home.Elsewhere, edits []api.Edit, idempotencyKey string, wait time.Duration) (api.Receipt, bool, error) {
	if !r.URL.Query().Has("wait") && !r.URL.Query().Has("copies") {
		wait = -1
	}
	ctx, done := s.openEnded(w, r)
	defer done()
	return s.backend.Forward(ctx, to, edits, idempotencyKey, wait)
}

// read gets a document from this node, or from its home if the request says so.
func (s *Server) read(w http.ResponseWriter, r *http.Request, key string) (api.Doc, api.View, error) {
	if r.URL.RawQuery == "" || !r.URL.Query().Has("at") {
		done, err := s.opts.Budget.AwaitRead(r.Context(), s.sourceOf(r, key), false)
		if err != nil {
			return api.Doc{}, api.View{}, err
		}
		defer done()
		return s.backend.Get(r.Context(), key)
	}
	wait, err := parseWait(r)
	if err != nil {
		return api.Doc{}, api.View{}, err
	}
	ctx, done := s.openEnded(w, r)
	defer done()
	return s.backend.GetAtHome(ctx, key, wait)
}

func (s *Server) zones(w http.ResponseWriter, r *http.Request, _ string) error {
	zones, err := s.backend.Zones(r.Context())
	if err != nil {
		return err
	}
	zones.Homes = orEmpty(zones.Homes)
	setView(w, &zones.View)
	return sendJSON(w, zones)
}

func (s *Server) openZone(w http.ResponseWriter, r *http.Request, name string) error {
	ctx, done := s.openEnded(w, r)
	defer done()
	zone, err := s.backend.OpenZone(ctx, name, r.URL.Query().Get("take_over") == "true")
	if err != nil {
		return err
	}
	return sendJSON(w, zone)
}

func (s *Server) moveZone(w http.ResponseWriter, r *http.Request, name string) error {
	ctx, done := s.openEnded(w, r)
	defer done()
	zone, err := s.backend.MoveZone(ctx, name, r.URL.Query().Get("to"))
	if err != nil {
		return err
	}
	return sendJSON(w, zone)
}
