package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// checkScope holds a token that is limited to prefixes to them. Whatever is not
// provided for here is refused, so a new route cannot leak other keys by oversight.
func (rt *route) checkScope(r *http.Request, arg string, grant token.Grant) error {
	switch {
	case grant.Prefixes == nil:
		return nil
	case rt.method == http.MethodGet && strings.HasPrefix(rt.path, rulesPath):
		return nil // their handlers show only the rules and the documents that the token is for
	case strings.Contains(rt.path, "{key}"):
		return grant.Check(arg)
	case slices.Contains(rt.parameters, "prefix"):
		return grant.Check(r.URL.Query().Get("prefix"))
	case strings.HasPrefix(rt.path, "/v1/quarantine/{id}"):
		return grant.Check(keyOfEntry(arg))
	}
	switch rt.path {
	case "/v1/batch", "/v1/query", "/v1/totals":
		return nil // their keys are in the body, so their handlers call checkKeys
	case "/v1/status", "/v1/epochs":
		return nil // they show no documents
	}
	return api.Errorf(api.CodeForbidden, "this needs a token that is not limited to prefixes")
}

// keyOfEntry takes the id of a quarantine entry or of a superseded value.
func keyOfEntry(id string) string {
	if value, ok := lists.ParseID(id); ok {
		return value.Key()
	}
	entry, _ := view.ParseQuarantineID(id)
	return entry.Key
}

// checkKeys refuses keys or prefixes that the request's token is not for.
func (s *Server) checkKeys(r *http.Request, need token.Role, keys ...string) error {
	grant, err := s.authorize(r, need)
	for i := 0; i < len(keys) && err == nil; i++ {
		err = grant.Check(keys[i])
	}
	return err
}

func (s *Server) tokens(w http.ResponseWriter, _ *http.Request, _ string) error {
	list, err := s.gate.List()
	if err != nil {
		return err
	}
	return sendJSON(w, api.Tokens{Tokens: orEmpty(list)})
}

func (s *Server) issueToken(w http.ResponseWriter, r *http.Request, _ string) error {
	var wanted struct {
		api.Token
		// These tell a null or an empty name, which is perhaps an unset variable, from a limit that was left out.
		SentPrefixes      json.RawMessage `json:"prefixes"`
		SentWritePrefixes json.RawMessage `json:"write_prefixes"`
		SentDepot         json.RawMessage `json:"depot"`
	}
	if err := s.readObject(w, r, &wanted); err != nil {
		return err
	}
	if err := cmp.Or(
		readOption("prefixes", wanted.SentPrefixes, &wanted.Prefixes),
		readOption("write_prefixes", wanted.SentWritePrefixes, &wanted.WritePrefixes),
		readOption("depot", wanted.SentDepot, &wanted.Depot),
	); err != nil {
		return api.Errorf(api.CodeBadRequest, "%v", err)
	}
	issued, err := s.gate.Issue(r.Context(), wanted.Token)
	if err != nil {
		return err
	}
	return sendJSON(w, issued)
}

func (s *Server) revokeToken(w http.ResponseWriter, r *http.Request, name string) error {
	if err := s.gate.Revoke(r.Context(), name); err != nil {
		return err
	}
	return s.sendOnceSpread(w, name, "")
}
