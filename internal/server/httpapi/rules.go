package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
	"github.com/tidewater-freight/tideline/internal/server/token"
)

const rulesPath = "/v1/rules"

// Rules is the part of a [Backend] that knows of the swarm's rules.
type Rules interface {
	// Rules counts no violations.
	Rules(ctx context.Context) (api.Rules, error)
	PutRule(ctx context.Context, name string, spec api.RuleSpec) error
	DeleteRule(ctx context.Context, name string) error
}

// visibleRules lists those that are about any key of the request's token. Others would name their prefixes and fields.
func (s *Server) visibleRules(r *http.Request) (api.Rules, token.Grant, error) {
	grant, err := s.authorize(r, token.Read)
	if err != nil {
		return api.Rules{}, grant, err
	}
	list, err := s.backend.Rules(r.Context())
	if grant.Prefixes != nil {
		keys := share.PrefixesOf(grant.Prefixes...)
		list.Rules = slices.DeleteFunc(list.Rules, func(rule api.Rule) bool { return !keys.Meets(rule.Prefix) })
	}
	return list, grant, err
}

func (s *Server) findRule(r *http.Request, name string) (api.Rule, token.Grant, error) {
	list, grant, err := s.visibleRules(r)
	if err != nil {
		return api.Rule{}, grant, err
	}
	i := slices.IndexFunc(list.Rules, func(rule api.Rule) bool { return rule.Name == name })
	if i < 0 {
		return api.Rule{}, grant, inView(rules.ErrNoSuch(name), list.View)
	}
	return list.Rules[i], grant, nil
}

func (s *Server) rules(w http.ResponseWriter, r *http.Request, _ string) error {
	list, _, err := s.visibleRules(r)
	if err != nil {
		return err
	}
	setView(w, &list.View)
	return sendJSON(w, list)
}

func (s *Server) rule(w http.ResponseWriter, r *http.Request, name string) error {
	rule, grant, err := s.findRule(r, name)
	if err != nil {
		return err
	}
	if r.Method != http.MethodPut && r.URL.Query().Get("count") != "false" && grant.Covers(rule.Prefix) {
		ctx, done := s.openEnded(w, r)
		defer done()
		if err := rules.Count(ctx, &rule, s.queryInTurn(r)); err != nil {
			return err
		}
	}
	setView(w, &rule.View)
	return sendJSON(w, rule)
}

func (s *Server) queryInTurn(r *http.Request) func(context.Context, api.Search) (api.Page, error) {
	return func(ctx context.Context, q api.Search) (api.Page, error) {
		return pageInTurn(s, r.WithContext(ctx), q, s.backend.Query)
	}
}

func (s *Server) putRule(w http.ResponseWriter, r *http.Request, name string) error {
	var sent struct {
		api.RuleSpec
		SentPrefix *string `json:"prefix"` // one that is left out by mistake must not bind every key
	}
	if err := s.readObject(w, r, &sent); err != nil {
		return err
	}
	if sent.SentPrefix == nil {
		return api.Errorf(api.CodeBadRequest, `a rule needs a "prefix"; for every key, give ""`)
	}
	if sent.Prefix = *sent.SentPrefix; string(sent.Require) == "null" {
		sent.Require = nil
	}
	if err := s.backend.PutRule(r.Context(), name, sent.RuleSpec); err != nil {
		return err
	}
	return s.rule(w, r, name)
}

func (s *Server) violations(w http.ResponseWriter, r *http.Request, name string) error {
	q, err := parseQuery(r)
	if err != nil {
		return err
	}
	rule, grant, err := s.findRule(r, name)
	if err != nil {
		return err
	}
	if strings.HasPrefix(rule.Prefix, q.Prefix) {
		q.Prefix = rule.Prefix
	} else if !strings.HasPrefix(q.Prefix, rule.Prefix) {
		return api.Errorf(api.CodeBadRequest, "the rule is about the keys under %q, and none of those starts with %.200q", rule.Prefix, q.Prefix)
	}
	if err := grant.Check(q.Prefix); err != nil {
		return err
	}
	s.setAsOf(w, r, front.Scope{Key: q.Prefix, IsPrefix: true})
	page, err := rules.Violations(r.Context(), rule, q, s.queryInTurn(r))
	if err != nil {
		return inView(err, page.View)
	}
	sendPage(w, r, page)
	return nil
}
