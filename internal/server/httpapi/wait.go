package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// parseWait reads how long a request may wait for other depots.
func parseWait(r *http.Request) (time.Duration, error) {
	text := r.URL.Query().Get("wait")
	if text == "" {
		return api.DefaultWait, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > api.MaxWait {
		return 0, api.Errorf(api.CodeBadRequest, "wait must be a time such as 5s, of at most %v", api.MaxWait)
	}
	return wait, nil
}

// parseCopies reads how many depots must have a write before it is answered. Zero means that it was not asked.
func parseCopies(r *http.Request) (want int, wait time.Duration, err error) {
	if r.URL.RawQuery == "" {
		return 0, 0, nil
	}
	if values := r.URL.Query(); values.Has("copies") {
		want, err = strconv.Atoi(values.Get("copies"))
		if err != nil || want < 1 || want > api.MaxCopies {
			return 0, 0, api.Errorf(api.CodeBadRequest, "copies must be from 1 to %d", api.MaxCopies)
		}
	}
	wait, err = parseWait(r)
	return want, wait, err
}

// awaitAfter holds a request until the node shows the writes that its Tideline-After names.
// A request may call it for several scopes, and has one wait for them all.
func (s *Server) awaitAfter(w http.ResponseWriter, r *http.Request, scope front.Scope) error {
	values := r.Header[api.HeaderAfter]
	if values == nil {
		return nil
	}
	wait, err := parseWait(r)
	if err != nil {
		return err
	}
	defer s.setAsOf(w, r, scope) // for a wait that times out, too
	x := exchangeOf(w)
	x.awaitsUntil = cmp.Or(x.awaitsUntil, time.Now().Add(wait))
	changes := strings.Split(strings.Join(values, ","), ",")
	for i := range changes {
		changes[i] = strings.TrimSpace(changes[i])
	}
	return s.backend.AwaitChange(r.Context(), strings.Join(changes, ","), scope, max(0, time.Until(x.awaitsUntil).Round(time.Millisecond)))
}

// scope is the documents that a request reads, as far as its URL says.
func (rt *route) scope(r *http.Request, arg string) front.Scope {
	switch {
	case strings.HasPrefix(rt.path, filesPath): // they are no documents, and are never urgent
	case strings.Contains(rt.path, "{key}"):
		return front.Scope{Key: arg}
	case slices.Contains(rt.parameters, "prefix"):
		return front.Scope{Key: r.URL.Query().Get("prefix"), IsPrefix: true}
	case strings.HasPrefix(rt.path, "/v1/quarantine/{id}"):
		return front.Scope{Key: keyOfEntry(arg)}
	}
	return front.Scope{}
}
