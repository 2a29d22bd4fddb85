package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"

	"github.com/tidewater-freight/tideline/api"
)

// PutRule sets a rule for the whole swarm, or changes the one of that name. Each node
// that has it refuses a write which would break it, with [api.CodeRuleBroken].
func (c *Client) PutRule(ctx context.Context, name string, spec api.RuleSpec) (api.Rule, error) {
	body, err := json.Marshal(spec)
	if err != nil {
		return api.Rule{}, api.Errorf(api.CodeBadRequest, "encode the rule: %v", err)
	}
	return call[api.Rule](ctx, c, request{method: http.MethodPut, path: rulePath(name), body: body})
}

// Rule describes a rule, and counts its violations. That reads every document under its prefix.
func (c *Client) Rule(ctx context.Context, name string) (api.Rule, error) {
	return call[api.Rule](ctx, c, get(rulePath(name)))
}

// RuleUncounted is [Client.Rule] without the count. Use it to wait until a rule is settled.
func (c *Client) RuleUncounted(ctx context.Context, name string) (api.Rule, error) {
	return call[api.Rule](ctx, c, get(rulePath(name)+"?count=false"))
}

// Rules describes all the rules, and counts no violations.
func (c *Client) Rules(ctx context.Context) ([]api.Rule, error) {
	answer, err := call[api.Rules](ctx, c, get("/v1/rules"))
	return answer.Rules, err
}

// DeleteRule drops a rule from the whole swarm.
func (c *Client) DeleteRule(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodDelete, path: rulePath(name)})
	return err
}

// ViolationsPage reads one page of the documents that break a rule. It may be short, or empty, and still have a Next.
func (c *Client) ViolationsPage(ctx context.Context, name string, q api.Query) (api.Page, error) {
	return call[api.Page](ctx, c, get(listPath(rulePath(name)+"/violations", q)))
}

// Violations yields all the documents that break a rule, in the manner of [Client.Scan].
func (c *Client) Violations(ctx context.Context, name string) iter.Seq2[api.Doc, error] {
	return pages(api.Query{}, func(q api.Query) ([]api.Doc, *string, error) {
		page, err := c.ViolationsPage(ctx, name, q)
		return page.Docs, page.Next, err
	})
}

func rulePath(name string) string { return "/v1/rules/" + url.PathEscape(name) }
