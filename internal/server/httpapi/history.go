package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/history"
)

const historiesPath, historyPath = "/v1/histories", "/v1/history"

// Histories is the part of a [Backend] that has documents' histories.
type Histories interface {
	Histories(ctx context.Context) (api.Histories, error)
	PutHistory(ctx context.Context, name string, spec api.HistorySpec) error
	DeleteHistory(ctx context.Context, name string) error
	History(ctx context.Context, key string, q api.Query, wait time.Duration) (api.RecordPage, error)
	EraseHistory(ctx context.Context, key string) (api.Receipt, error)
}

func actorOf(h http.Header) (string, error) {
	switch values := h[api.HeaderActor]; {
	case values == nil:
		return "", nil
	case len(values) > 1 || len(values[0]) > api.MaxActorBytes || !utf8.ValidString(values[0]) || strings.ContainsFunc(values[0], unicode.IsControl):
		return "", api.Errorf(api.CodeBadRequest, "%s is given once, and has at most %d bytes of UTF-8 with no control characters", api.HeaderActor, api.MaxActorBytes)
	default:
		return values[0], nil
	}
}

func (s *Server) histories(w http.ResponseWriter, r *http.Request, _ string) error {
	list, err := s.backend.Histories(r.Context())
	if err != nil {
		return err
	}
	setView(w, &list.View)
	return sendJSON(w, list)
}

func (s *Server) declaredHistory(w http.ResponseWriter, r *http.Request, name string) error {
	list, err := s.backend.Histories(r.Context())
	i := slices.IndexFunc(list.Histories, func(h api.DeclaredHistory) bool { return h.Name == name })
	if err != nil || i < 0 {
		return inView(cmp.Or(err, history.ErrNoSuch(name)), list.View)
	}
	setView(w, &list.View)
	return sendJSON(w, list.Histories[i])
}

func (s *Server) putHistory(w http.ResponseWriter, r *http.Request, name string) error {
	var sent struct{ Prefix, Keep *string }
	switch err := s.readObject(w, r, &sent); {
	case err != nil:
		return err
	case sent.Prefix == nil:
		return api.Errorf(api.CodeBadRequest, `a history needs a "prefix"; for every key, give ""`)
	case sent.Keep != nil && *sent.Keep == "":
		return api.Errorf(api.CodeBadRequest, `"keep" is empty: give it a value, or leave it out to keep records for ever`)
	}
	if err := s.backend.PutHistory(r.Context(), name, api.HistorySpec{Prefix: *sent.Prefix, Keep: *cmp.Or(sent.Keep, new(""))}); err != nil {
		return err
	}
	return s.declaredHistory(w, r, name)
}

func (s *Server) history(w http.ResponseWriter, r *http.Request, key string) error {
	q, badQuery := parseQuery(r)
	wait, err := parseWait(r)
	if err = cmp.Or(badQuery, err); err != nil {
		return err
	}
	ctx, done := s.openEnded(w, r)
	defer done()
	page, err := s.backend.History(ctx, key, q, wait)
	if err != nil {
		return inView(err, page.View)
	}
	setView(w, &page.View)
	return sendJSON(compressing(w, r), page)
}

func (s *Server) eraseHistory(w http.ResponseWriter, r *http.Request, key string) error {
	copies, wait, err := parseCopies(r)
	if err != nil {
		return err
	}
	receipt, err := s.backend.EraseHistory(r.Context(), key)
	if err != nil {
		return inView(err, receipt.View)
	}
	s.sendOnceCopied(w, r, receipt, copies, wait)
	return nil
}
