package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func (s *Server) outcome(w http.ResponseWriter, r *http.Request, name string) error {
	paging, err := parseQuery(r)
	if err != nil {
		return err
	}
	q := api.OutcomeQuery{Node: name, Outcome: r.URL.Query().Get("outcome"), Prefix: paging.Prefix, After: paging.After, Limit: paging.Limit}
	if !slices.Contains(api.Outcomes, q.Outcome) {
		return api.Errorf(api.CodeBadRequest, "outcome must be one of %s", strings.Join(api.Outcomes, ", "))
	}
	if since := r.URL.Query().Get("since"); since != "" {
		q.Since, err = time.Parse(time.RFC3339, since)
		if err != nil {
			return api.Errorf(api.CodeBadRequest, "since must be a time such as 2027-01-05T04:30:00Z")
		}
	}
	page, err := s.backend.Outcome(r.Context(), q)
	if err != nil {
		return inView(err, page.View)
	}
	page.Values = orEmpty(page.Values)
	setView(w, &page.View)
	return sendJSON(compressing(w, r), page)
}
