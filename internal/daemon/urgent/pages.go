package urgent

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

// Scan is [node.Node.Scan].
func (l *Leaf) Scan(ctx context.Context, q api.Query) (api.Page, error) {
	return l.page(q, func(n *node.Node, q api.Query) (api.Page, error) { return n.Scan(ctx, q) })
}

// Conflicts is [node.Node.Conflicts].
func (l *Leaf) Conflicts(ctx context.Context, q api.Query) (api.Page, error) {
	return l.page(q, func(n *node.Node, q api.Query) (api.Page, error) { return n.Conflicts(ctx, q) })
}

// Query is [node.Node.Query].
func (l *Leaf) Query(ctx context.Context, search api.Search) (api.Page, error) {
	if len(search.Sort) > 0 {
		return inOneView(ctx, l, search.Prefix, func(n *node.Node) (api.Page, error) { return n.Query(ctx, search) })
	}
	return l.page(api.Query{Prefix: search.Prefix, After: search.After}, func(n *node.Node, q api.Query) (api.Page, error) {
		search.Prefix, search.After = q.Prefix, q.After
		return n.Query(ctx, search)
	})
}

// Totals is [node.Node.Totals].
func (l *Leaf) Totals(ctx context.Context, q api.TotalsQuery) (api.Totals, error) {
	return inOneView(ctx, l, q.Prefix, func(n *node.Node) (api.Totals, error) { return n.Totals(ctx, q) })
}

// inOneView has one node answer for all the keys under a prefix. If they are of both kinds that is
// the bulk, once the leaf's own urgent writes have come back there.
func inOneView[T any](ctx context.Context, l *Leaf, prefix string, answer func(*node.Node) (T, error)) (none T, _ error) {
	n, err := l.nodeFor(prefix)
	if err != nil {
		return none, err
	}
	if n == l.Node && l.AwaitWithinBudget(ctx, l.written.under(prefix), feedWait) != nil {
		return none, api.Errorf(api.CodeUnavailable, "this prefix has urgent keys and others, and no one view has the leaf's writes to both "+
			"until the urgent ones have come back from its upstream. Ask for a prefix of one kind")
	}
	return answer(n)
}

// page ends where an urgent prefix begins or ends, so that it is all of one view. It passes over the stretches that have no document.
func (l *Leaf) page(q api.Query, list func(*node.Node, api.Query) (api.Page, error)) (page api.Page, err error) {
	s := l.state.Load()
	switch {
	case !s.prefixes.Meets(q.Prefix):
		return list(l.Node, q)
	case s.served.Has(q.Prefix):
		return list(s.lane, q)
	case s.changing:
		return page, errChanging
	}
	var stale bool
	// try reads the stretch of keys before end, and reports whether that gives the page.
	try := func(n *node.Node, q api.Query, end string) bool {
		page, err = list(n, q)
		stale = stale || page.Stale
		before, _ := slices.BinarySearchFunc(page.Docs, end, func(doc api.Doc, key string) int { return strings.Compare(doc.Key, key) })
		page.Stale, page.Docs = stale, page.Docs[:before]
		if page.Next != nil && *page.Next < end {
			return true
		} else if len(page.Docs) > 0 {
			page.Next = new(page.Docs[len(page.Docs)-1].Key)
		}
		return err != nil || len(page.Docs) > 0
	}
	for _, prefix := range s.prefixes {
		within, end := q, prefix+"\xff"
		if within.Prefix = prefix; !strings.HasPrefix(prefix, q.Prefix) || end <= q.After {
			continue
		} else if q.After < prefix && try(l.Node, q, prefix) || try(s.lane, within, end) {
			return page, err
		}
		q.After = end
	}
	page, err = list(l.Node, q)
	page.Stale = page.Stale || stale
	return page, err
}
