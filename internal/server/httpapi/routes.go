package httpapi

import (
	"cmp"
	_ "embed"
	"fmt"
	"net/http"
	"net/http/pprof"
	"net/url"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// handler answers a request, or returns the error to answer with. arg is the
// part of the path that its route leaves open.
type handler func(w http.ResponseWriter, r *http.Request, arg string) error

// route is one operation. Its path may have one {placeholder}, which matches
// anything, slashes included. That is why http.ServeMux is not used: it would
// redirect the keys "a//b" and "a/../b" to other keys.
type route struct {
	method string
	path   string
	role   token.Role
	handle handler
	// parameters are the names that its query may have.
	parameters []string
	// headers are those of the [bindingHeaders] that it honours.
	headers []string

	before, after string // the path around its placeholder
}

const watchPath = "/v1/watch"

func (s *Server) table() []route {
	var routes []route
	// A pattern is a path, and after a question mark the parameters that it takes.
	add := func(method, pattern string, role token.Role, handle handler, headers ...string) {
		path, query, _ := strings.Cut(pattern, "?")
		parameters := strings.FieldsFunc(query, func(r rune) bool { return r == '&' })
		before, rest, _ := strings.Cut(path, "{")
		_, after, _ := strings.Cut(rest, "}")
		routes = append(routes, route{method, path, role, handle, parameters, headers, before, after})
	}
	conditional := []string{"If-Match", "If-None-Match", api.HeaderIdempotencyKey}
	add("GET", "/v1/docs/{key}?at&wait", token.Read, s.get)
	add("PATCH", "/v1/docs/{key}?ttl&copies&wait", token.Write, s.edit(api.Patch), conditional...)
	add("POST", "/v1/increment/{key}?min&ttl&copies&wait", token.Write, s.edit(api.Increment), conditional...)
	add("PUT", "/v1/docs/{key}?ttl&copies&wait", token.Write, s.edit(api.Put), conditional...)
	add("DELETE", "/v1/docs/{key}?copies&wait", token.Write, s.edit(api.Delete), conditional...)
	add("POST", "/v1/batch?copies&wait", token.Write, s.batch, api.HeaderIdempotencyKey)
	add("GET", "/v1/docs?prefix&after&limit&authors&wait", token.Read, s.list(s.backend.Scan))
	add("GET", watchPath+"?prefix&docs&where&fields&last_event_id&token", token.Read, s.watch)
	add("POST", "/v1/query?wait", token.Read, s.query)
	add("POST", "/v1/totals?wait", token.Read, s.totals)
	add("GET", "/v1/changes?prefix&since&limit&dated", token.Read, s.changes)
	add("DELETE", "/v1/changes?prefix&dry_run", token.Admin, s.dropFeeds)
	add("GET", "/v1/indexes", token.Read, s.indexes)
	add("GET", "/v1/indexes/{name}", token.Read, s.index)
	add("PUT", "/v1/indexes/{name}", token.Admin, s.putIndex)
	add("DELETE", "/v1/indexes/{name}", token.Admin, s.named(s.backend.DeleteIndex))
	add("GET", rulesPath, token.Read, s.rules)
	add("GET", rulesPath+"/{name}/violations?prefix&after&limit", token.Read, s.violations)
	add("GET", rulesPath+"/{name}?count", token.Read, s.rule)
	add("PUT", rulesPath+"/{name}", token.Admin, s.putRule)
	add("DELETE", rulesPath+"/{name}", token.Admin, s.named(s.backend.DeleteRule))
	add("GET", filesPath+"?prefix&after&limit", token.Read, s.listFiles)
	add("GET", filesPath+"/{key}?upload&wait", token.Read, s.getFile)
	add("POST", filesPath+"/{key}?copies&wait", token.Write, s.putFile, api.HeaderIdempotencyKey)
	add("DELETE", filesPath+"/{key}?upload&copies&wait", token.Write, s.deleteFile, api.HeaderIdempotencyKey)
	add("GET", historiesPath, token.Read, s.histories)
	add("GET", historiesPath+"/{name}", token.Read, s.declaredHistory)
	add("PUT", historiesPath+"/{name}", token.Admin, s.putHistory)
	add("DELETE", historiesPath+"/{name}", token.Admin, s.named(s.backend.DeleteHistory))
	add("GET", historyPath+"/{key}?after&limit&wait", token.Read, s.history)
	add("DELETE", historyPath+"/{key}?copies&wait", token.Admin, s.eraseHistory)
	add("GET", "/v1/conflicts?prefix&after&limit", token.Read, s.list(s.backend.Conflicts))
	add("GET", "/v1/quarantine?prefix&reason&node&after&limit", token.Read, s.quarantine)
	add("GET", "/v1/quarantine/counts?prefix&reason&node", token.Read, s.countQuarantine)
	add("POST", "/v1/quarantine/retry?prefix&reason&node&all&dry_run&after&limit", token.Write, s.settleMany(s.backend.RetryInBulk, s.previewRetry, true))
	add("POST", "/v1/quarantine/discard?prefix&reason&node&all&dry_run&after&limit", token.Write, s.settleMany(s.backend.Discard, previewDiscard, false))
	add("POST", "/v1/quarantine/{id}/retry?bulk", token.Write, s.retryOne, api.HeaderIdempotencyKey)
	add("DELETE", "/v1/quarantine/{id}", token.Write, s.settleOne(s.backend.Discard), api.HeaderIdempotencyKey)
	add("GET", "/v1/status?clock&confirm", token.Read, s.status)
	add("GET", "/v1/digest?expired", token.Read, s.digest)
	add("GET", "/v1/epochs", token.Read, s.epochs)
	add("POST", "/v1/epochs", token.Admin, s.compact)
	add("GET", "/v1/members", token.Read, s.members)
	add("GET", "/v1/members/{name}/writes?outcome&since&prefix&after&limit", token.Read, s.outcome)
	add("DELETE", "/v1/members/{name}?force&unlisted", token.Admin, s.remove)
	add("POST", "/v1/members/{name}/vouch", token.Admin, s.named(s.backend.Vouch))
	add("POST", "/v1/members/{name}/revoke?serial", token.Admin, s.revoke)
	add("GET", "/v1/leaves", token.Read, s.leaves)
	add("GET", "/v1/fleet", token.Read, s.fleet)
	add("GET", "/v1/homes", token.Read, s.zones)
	add("POST", "/v1/homes/{name}/move?to", token.Admin, s.moveZone)
	add("POST", "/v1/homes/{name}?take_over", token.Admin, s.openZone)
	add("DELETE", "/v1/losses/{id}", token.Admin, s.clearLoss)
	add("GET", "/v1/tokens", token.Admin, s.tokens)
	add("POST", "/v1/tokens", token.Admin, s.issueToken)
	add("DELETE", "/v1/tokens/{name}", token.Admin, s.revokeToken)
	add("GET", "/v1/backup", token.Admin, s.backup)
	add("GET", "/healthz", token.None, s.healthy)
	add("GET", "/readyz", token.None, s.ready)
	add("GET", "/openapi.json", token.None, describe)
	add("GET", "/debug/pprof/", token.Admin, profile)
	add("GET", "/debug/pprof/{profile}?seconds&debug&gc", token.Admin, profile)
	if s.opts.Dev != nil {
		add("GET", "/dev/{path}", token.Admin, mount(s.opts.Dev))
		add("POST", "/dev/{path}", token.Admin, mount(s.opts.Dev))
	}
	if s.opts.Metrics != nil {
		add("GET", "/metrics?depots&census", token.Read, mount(s.opts.Metrics))
	}
	return routes
}

func (rt *route) match(path string) (arg string, ok bool) {
	if rt.before == rt.path {
		return "", path == rt.path
	}
	arg, ok = strings.CutPrefix(path, rt.before)
	if !ok {
		return "", false
	}
	return strings.CutSuffix(arg, rt.after)
}

// checkParameters refuses a query that the route would not understand in full.
// Ignoring part of it would be worse: a misspelt prefix selects every key.
func (rt *route) checkParameters(r *http.Request) error {
	if r.URL.RawQuery == "" {
		return nil
	}
	values, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return api.Errorf(api.CodeBadRequest, "parse the query: %v", err)
	}
	for name, given := range values {
		switch {
		case !slices.Contains(rt.parameters, name):
			known := cmp.Or(strings.Join(rt.parameters, ", "), "none")
			return api.Errorf(api.CodeBadRequest, "unknown query parameter %q; this request takes %s", name, known)
		case len(given) > 1:
			return api.Errorf(api.CodeBadRequest, "the query parameter %q is given more than once", name)
		case !utf8.ValidString(given[0]):
			return api.Errorf(api.CodeBadRequest, "the query parameter %q is not UTF-8", name)
		case choices[name] != nil && !slices.Contains(choices[name], given[0]):
			return api.Errorf(api.CodeBadRequest, "%s must be %s, or left out", name, strings.Join(choices[name], " or "))
		}
	}
	return nil
}

// choices has the values of each parameter that is a switch. Any other would read as "off".
var choices = map[string][]string{
	"all": {"true", "false"}, "force": {"true", "false"}, "unlisted": {"true", "false"}, "confirm": {"true", "false"},
	"expired": {"true", "false"}, "bulk": {"true"}, "dry_run": {"true", "false"}, "clock": {"full"},
	"at": {"home"}, "take_over": {"true", "false"}, "count": {"true", "false"},
}

// bindingHeaders limit whether a request may take effect, how often, or on what.
var bindingHeaders = []string{"If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range", api.HeaderIdempotencyKey}

// readsByBody reports whether a POST only reads, under a prefix that is in its body.
func readsByBody(path string) bool { return path == "/v1/query" || path == "/v1/totals" }

// changes reports whether the route's requests take any effect.
func (rt *route) changes() bool { return rt.method != http.MethodGet && !readsByBody(rt.path) }

// checkHeaders refuses a change that the route would make without keeping to its terms.
func (rt *route) checkHeaders(r *http.Request) error {
	if !rt.changes() {
		return nil
	}
	for _, name := range bindingHeaders {
		switch {
		case r.Header[name] == nil || slices.Contains(rt.headers, name):
		case rt.path == "/v1/batch" && strings.HasPrefix(name, "If-"):
			return api.Errorf(api.CodeBadRequest, `a batch takes its conditions in each edit, as "if_match" or "if_absent"`)
		default:
			return api.Errorf(api.CodeBadRequest, "%s %s cannot honour the header %s, and has changed nothing", rt.method, rt.path, name)
		}
	}
	return nil
}

// ServeHTTP answers one request.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x := &exchange{ResponseWriter: w, server: s, request: r, answer: s.opts.Budget.Share()}
	defer x.end()
	defer s.answerPanic(x, r)
	if err := s.dispatch(x, r); err != nil {
		s.refuse(x, r, err)
	}
}

// answerPanic answers 500 where net/http would only hang up, unless an answer has begun.
func (s *Server) answerPanic(w http.ResponseWriter, r *http.Request) {
	if w.Header()["Content-Type"] != nil {
		return
	}
	if p := recover(); p != nil {
		s.refuse(w, r, fmt.Errorf("panic: %v\n%s", p, debug.Stack()))
	}
}

func (s *Server) dispatch(w http.ResponseWriter, r *http.Request) error {
	if err := s.checkCaller(w, r); err != nil {
		return err
	}
	method, path := r.Method, r.URL.Path
	if method == http.MethodHead && path != watchPath {
		method = http.MethodGet
	}
	for i := range s.routes {
		rt := &s.routes[i]
		if rt.method != method {
			continue
		}
		if arg, ok := rt.match(path); ok {
			return s.take(rt, w, r, arg)
		}
	}
	if allowed := strings.Join(s.methods(path), ", "); allowed != "" {
		w.Header().Set("Allow", allowed)
		if method == http.MethodOptions {
			return preflight(w, allowed)
		}
		return api.Errorf(api.CodeMethodNotAllowed, "%s is not allowed here; use %s", r.Method, allowed)
	}
	if s.opts.Console != nil && method == http.MethodGet && !strings.HasPrefix(path, "/v1/") {
		return mount(s.opts.Console)(w, r, "")
	}
	return api.Errorf(api.CodeUnknownRoute, "nothing is served at %q; see /openapi.json", path)
}

// take passes a request through the checks that every route has, and then to its handler.
func (s *Server) take(rt *route, w http.ResponseWriter, r *http.Request, arg string) error {
	exchangeOf(w).need = rt.role
	grant, err := s.authorize(r, rt.role)
	if err != nil {
		return err
	}
	if rt.role != token.None {
		defer keepConnection(r.Context())()
	}
	if err := cmp.Or(rt.checkParameters(r), rt.checkHeaders(r), s.checkRepeat(r.Header)); err != nil {
		return err
	}
	if err := rt.checkScope(r, arg, grant); err != nil {
		return err
	}
	if s.partial != nil { // to find the scope would cost every other node a little
		if err := s.checkShare(rt.scope(r, arg)); err != nil {
			return err
		}
	}
	awaitsByItself := readsByBody(rt.path) // once it has read its prefix from the body
	if r.Header[api.HeaderAfter] != nil && rt.role != token.None && !awaitsByItself {
		if err := s.awaitAfter(w, r, rt.scope(r, arg)); err != nil {
			return err
		}
		if err := exchangeOf(w).authorizeAgain(); err != nil {
			return err
		}
	}
	if rt.changes() {
		x := exchangeOf(w)
		ctx := store.Guarded(r.Context(), x.authorizeAgain)
		if x.author.Actor, err = actorOf(r.Header); err != nil {
			return err
		} else if x.author.Token = grant.Name; x.author != (record.Author{}) {
			ctx = record.By(ctx, &x.author)
		}
		r = r.WithContext(ctx)
	}
	if rt.role != token.None && s.opts.Leaf != nil {
		s.setAsOf(w, r, rt.scope(r, arg))
	}
	return rt.handle(w, r, arg)
}

func (s *Server) methods(path string) (methods []string) {
	for _, rt := range s.routes {
		if _, ok := rt.match(path); ok {
			methods = append(methods, rt.method)
		}
	}
	slices.Sort(methods)
	return slices.Compact(methods)
}

func mount(h http.Handler) handler {
	return func(w http.ResponseWriter, r *http.Request, _ string) error {
		beginAnswer(w)
		h.ServeHTTP(w, r)
		return nil
	}
}

//go:embed openapi.json
var description []byte

func describe(w http.ResponseWriter, _ *http.Request, _ string) error {
	send(w, http.StatusOK, jsonType, description)
	return nil
}

func profile(w http.ResponseWriter, r *http.Request, name string) error {
	// A profile is sent only after it has been taken.
	seconds, _ := strconv.Atoi(r.FormValue("seconds"))
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Duration(seconds)*time.Second + writeTimeout))
	switch name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	default:
		pprof.Index(w, r)
	}
	return nil
}
