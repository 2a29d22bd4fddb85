package node

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Rules is [rules.Book.List].
func (n *Node) Rules(ctx context.Context) (api.Rules, error) { return n.replica.Rules().List(ctx) }

// DeleteRule is [rules.Book.Delete].
func (n *Node) DeleteRule(ctx context.Context, name string) error {
	return n.replica.Rules().Delete(ctx, name)
}

// ownReportWithin bounds the wait for a node's own report, which at a depot takes one tick and one write.
const ownReportWithin = time.Second

// PutRule is [rules.Book.Put]. It gives the node a moment to report, so that the answer does not wait for the node itself.
func (n *Node) PutRule(ctx context.Context, name string, spec api.RuleSpec) error {
	if err := n.replica.Rules().Put(ctx, name, spec); err != nil {
		return err
	}
	waitsForItself := func(r api.Rule) bool { return r.Name == name && slices.Contains(r.WaitingFor, n.name) }
	for began := time.Now(); time.Since(began) < ownReportWithin; time.Sleep(lookEvery) {
		if list, _ := n.Rules(ctx); !slices.ContainsFunc(list.Rules, waitsForItself) { // the rule stands, even if it cannot be read back
			break
		}
	}
	return nil
}
