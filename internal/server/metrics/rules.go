package metrics

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
)

// ruleCensus counts violations, which takes a scan. It has a ration of its own, so that a long one delays no other figure.
type ruleCensus struct {
	*ration
	node Node
	last atomic.Pointer[[]api.Rule]
}

func newRuleCensus(node Node) *ruleCensus {
	c := &ruleCensus{node: node}
	c.ration = newRation(c.take)
	return c
}

// take counts once. After a failure, which the node reports by other means, the last figures stand.
func (c *ruleCensus) take(ctx context.Context) (took time.Duration) {
	began := time.Now()
	list, err := c.node.Rules(ctx)
	for i := 0; i < len(list.Rules) && err == nil; i++ {
		err = rules.Count(ctx, &list.Rules[i], c.queryUnlessRejoining)
	}
	if err == nil {
		c.last.Store(&list.Rules)
	}
	return time.Since(began)
}

func (c *ruleCensus) queryUnlessRejoining(ctx context.Context, q api.Search) (api.Page, error) {
	if c.node.PutsOffUpkeep() {
		return api.Page{}, errRejoining
	}
	return c.node.Query(ctx, q)
}

func (c *ruleCensus) read(_ context.Context, out sink) error {
	last := c.last.Load()
	if last == nil {
		return nil
	}
	for _, r := range *last {
		out.gauge("tideline_rule_violations", "Documents that break a rule, at the last count.", float64(*r.Violations), "rule", r.Name)
		if r.WaitingFor != nil {
			out.gauge("tideline_rule_waiting_sites", "Sites that a rule waited for, at the last count.", float64(len(r.WaitingFor)), "rule", r.Name)
		}
	}
	return nil
}
