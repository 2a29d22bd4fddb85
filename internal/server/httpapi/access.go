package httpapi

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

// checkCaller keeps web pages away from an API that has no tokens. A page can
// reach a loopback address in two ways: directly, when its Origin gives it away,
// or by pointing its own name at 127.0.0.1, when the Host does.
//
// A token is never sent by a browser unasked, so with tokens any page may call.
func (s *Server) checkCaller(w http.ResponseWriter, r *http.Request) error {
	origin := r.Header["Origin"]
	if s.opts.Tokens != nil {
		if origin != nil {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Header().Set("Access-Control-Expose-Headers", "*")
		}
		return nil
	}
	if !s.opts.AnyHost && !isLoopback((&url.URL{Host: r.Host}).Hostname()) {
		return api.Errorf(api.CodeForbidden, "without tokens this API answers only to a loopback name, not to %q", r.Host)
	}
	if origin != nil && s.opts.LocalPages && isLocalPage(origin[0]) {
		w.Header().Set("Access-Control-Allow-Origin", origin[0])
		w.Header().Set("Access-Control-Expose-Headers", "*")
		return nil
	}
	if origin != nil && origin[0] != "http://"+r.Host && origin[0] != "https://"+r.Host {
		return api.Errorf(api.CodeForbidden, "without tokens this API refuses pages from %q", origin[0])
	}
	// An <img> or a <script> sends no Origin, but could still start a backup.
	if site := r.Header["Sec-Fetch-Site"]; site != nil && site[0] != "same-origin" && site[0] != "none" && r.URL.Path != "/" {
		return api.Errorf(api.CodeForbidden, "without tokens this API refuses requests from other sites")
	}
	return nil
}

func isLocalPage(origin string) bool {
	page, err := url.Parse(origin)
	return err == nil && isLoopback(page.Hostname())
}

// isLoopback reports whether a host name or address can only mean this machine.
func isLoopback(host string) bool {
	if strings.EqualFold(host, "localhost") {
		return true
	}
	addr, err := netip.ParseAddr(host)
	return err == nil && addr.IsLoopback()
}

// authorize returns what the request's token allows, if that includes the role that is needed.
func (s *Server) authorize(r *http.Request, need token.Role) (token.Grant, error) {
	if need == token.None {
		return token.Grant{}, nil
	}
	grant, err := s.gate.Grant(secretOf(r))
	switch {
	case err != nil:
	case grant.Role == token.None:
		err = api.Errorf(api.CodeUnauthorized, "send a valid token as \"Authorization: Bearer TOKEN\"")
	case grant.Role < need:
		err = api.Errorf(api.CodeForbidden, "this needs the %s role, and the token has %s", need, grant.Role)
	}
	return grant.For(need), err
}

func secretOf(r *http.Request) string {
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(secret)
	}
	// URLs end up in logs, so only a watch may carry its token there: a
	// browser's EventSource has no other place for it.
	if r.URL.Path == watchPath {
		return r.URL.Query().Get("token")
	}
	return ""
}

// sourceOf tells one client's requests from another's, by their token or else their host.
func (s *Server) sourceOf(r *http.Request, key string) budget.Source {
	client, _, _ := net.SplitHostPort(r.RemoteAddr) // it is empty if there is no host
	if s.opts.Tokens != nil {
		client = secretOf(r)
	}
	return budget.Source{Client: client, Key: key}
}

// preflight answers a browser that asks what it may send. It grants nothing by
// itself: only checkCaller allows an origin.
func preflight(w http.ResponseWriter, methods string) error {
	w.Header().Set("Access-Control-Allow-Methods", methods)
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, Idempotency-Key, If-Match, If-None-Match, Last-Event-ID, Range, Tideline-Actor, Tideline-After")
	beginAnswer(w)
	w.WriteHeader(http.StatusNoContent)
	return nil
}
