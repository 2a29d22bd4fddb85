package httpapi

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/derived"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

// readObject decodes a small body. A member that it does not know is refused, not ignored.
func (s *Server) readObject(w http.ResponseWriter, r *http.Request, into any) error {
	body, err := s.readBody(w, r, api.MaxSearchBytes)
	if err != nil {
		return err
	}
	if !utf8.Valid(body) {
		return api.Errorf(api.CodeBadRequest, "the body is not UTF-8")
	}
	dec := strictDecoder(body)
	if err := dec.Decode(into); err != nil {
		return api.Errorf(api.CodeBadRequest, "read the body: %v", err)
	}
	if _, err := dec.Token(); err != io.EOF {
		return api.Errorf(api.CodeBadRequest, "more follows the body's object")
	}
	return nil
}

func (s *Server) query(w http.ResponseWriter, r *http.Request, _ string) error {
	q := api.Search{Limit: api.DefaultPageLimit}
	if err := s.readObject(w, r, &q); err != nil {
		return err
	}
	if q.Limit < 1 || q.Limit > api.MaxPageLimit {
		return api.Errorf(api.CodeBadRequest, "limit must be from 1 to %d", api.MaxPageLimit)
	}
	if err := s.admitRead(w, r, q.Prefix); err != nil {
		return err
	}
	var page api.Page
	var err error
	if len(q.Sort) > 0 { // it may take many turns, so it must not keep one
		page, err = s.backend.Query(r.Context(), q)
	} else {
		page, err = pageInTurn(s, r, q, s.backend.Query)
	}
	if err != nil {
		return inView(err, page.View)
	}
	page.Partial = s.hasOnlyPartOf(q.Prefix)
	sendPage(w, r, page)
	return nil
}

func (s *Server) totals(w http.ResponseWriter, r *http.Request, _ string) error {
	var q api.TotalsQuery
	if err := s.readObject(w, r, &q); err != nil {
		return err
	}
	if err := s.admitRead(w, r, q.Prefix); err != nil {
		return err
	}
	totals, err := s.backend.Totals(r.Context(), q)
	if err != nil {
		return inView(err, totals.View)
	}
	totals.Partial = s.hasOnlyPartOf(q.Prefix)
	setView(w, &totals.View)
	return sendJSON(compressing(w, r), totals)
}

// admitRead does for a prefix in the body what [Server.take] does for one in the URL.
func (s *Server) admitRead(w http.ResponseWriter, r *http.Request, prefix string) error {
	scope := front.Scope{Key: prefix, IsPrefix: true}
	if err := cmp.Or(s.checkKeys(r, token.Read, prefix), s.checkShare(scope)); err != nil {
		return err
	}
	if err := s.awaitAfter(w, r, scope); err != nil {
		return err
	}
	s.setAsOf(w, r, scope)
	return nil
}

func (s *Server) dropFeeds(w http.ResponseWriter, r *http.Request, _ string) error {
	query := r.URL.Query()
	if !query.Has("prefix") {
		return api.Errorf(api.CodeBadRequest, "say which feeds to drop with ?prefix=. An empty one drops all")
	}
	dropped, err := s.backend.DropFeeds(r.Context(), query.Get("prefix"), query.Get("dry_run") == "true")
	if err != nil {
		return err
	}
	return sendJSON(w, api.DroppedFeeds{Prefixes: append([]string{}, dropped...)})
}

func (s *Server) changes(w http.ResponseWriter, r *http.Request, _ string) error {
	q, err := parseQuery(r)
	if err != nil {
		return err
	}
	q.After = r.URL.Query().Get("since")
	grant, err := s.authorize(r, token.Read)
	if err != nil {
		return err
	}
	ctx := r.Context()
	if grant.Prefixes != nil && !slices.Contains(grant.Prefixes, q.Prefix) {
		ctx = derived.WithFeedLimit(ctx, derived.LimitedFeeds)
	} else if grant.Role == token.Admin {
		ctx = derived.WithFeedLimit(ctx, derived.AdminsFeeds)
	}
	page, err := s.backend.Changes(ctx, q)
	if err != nil {
		return inView(err, page.View)
	}
	const framing = 100 // about what a change's names and time take
	size := 0
	for _, change := range page.Changes {
		size += len(change.Key) + len(change.Doc) + framing
	}
	sendListed(w, r, page.View, size, func(b []byte) []byte {
		b = append(b, `"changes":[`...)
		for i, change := range page.Changes {
			b = appendString(append(comma(b, i), `{"key":`...), change.Key)
			if change.Deleted {
				b = append(b, `,"deleted":true`...)
			} else {
				b = appendRaw(append(b, `,"doc":`...), change.Doc)
			}
			if change.ForGood {
				b = append(b, `,"for_good":true`...)
			}
			b = append(appendTime(b, "created", change.Created), '}')
		}
		b = appendTime(appendString(append(b, `],"next":`...), page.Next), "time", page.Time)
		return strconv.AppendBool(append(b, `,"more":`...), page.More)
	})
	return nil
}

func (s *Server) indexes(w http.ResponseWriter, r *http.Request, _ string) error {
	list, err := s.backend.Indexes(r.Context())
	if err != nil {
		return err
	}
	return sendJSON(w, api.Indexes{Indexes: orEmpty(list)})
}

func (s *Server) index(w http.ResponseWriter, r *http.Request, name string) error {
	list, err := s.backend.Indexes(r.Context())
	if err != nil {
		return err
	}
	i := slices.IndexFunc(list, func(x api.Index) bool { return x.Name == name })
	if i < 0 {
		return api.Errorf(api.CodeNotFound, "no index is named %q", name)
	}
	return sendJSON(w, list[i])
}

func (s *Server) putIndex(w http.ResponseWriter, r *http.Request, name string) error {
	var spec api.IndexSpec
	if err := s.readObject(w, r, &spec); err != nil {
		return err
	}
	if err := s.backend.PutIndex(r.Context(), name, spec); err != nil {
		return err
	}
	return s.index(w, r, name)
}
