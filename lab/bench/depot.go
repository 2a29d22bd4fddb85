// Package bench measures a swarm from outside, through the HTTP API alone, so
// that any two versions of Tideline can be compared.
//
// A Depot plays one depot's share of a workload against its node, in phases:
// Play writes hours of history as fast as it can, Start applies open-loop load
// at the real rate, and Audit checks what the node holds afterwards. Each phase
// yields a Part. Depots never talk to one another, except by the beacon
// documents that they write, so they can run on separate machines. Merge turns
// their Parts into a Result. Rejoin does all of this on a local swarm.
package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// requestTimeout is when a request that has had no answer counts as refused.
const requestTimeout = 30 * time.Second

// A Depot drives one node. Its phases must run one at a time, and nothing else
// may write as that depot.
type Depot struct {
	work     *workload.Workload
	node     *client.Client
	bookmark *Bookmark
}

// NewDepot returns a Depot that goes on from where bookmark says it was, and keeps
// bookmark up to date. The client must not retry: that would hide refusals.
func NewDepot(work *workload.Workload, node *client.Client, bookmark *Bookmark) *Depot {
	return &Depot{work: work, node: node, bookmark: bookmark}
}

func (d *Depot) newPart() *Part {
	return &Part{Version: partVersion, Spec: d.work.Spec, Depot: d.bookmark.Depot}
}

func (d *Depot) edit(w workload.Write) api.Edit {
	return api.Edit{Op: api.Op(w.Op), Key: d.work.Key(w.Doc), Doc: d.work.Body(w)}
}

// write sends an edit the way that an application would, not as a batch.
func (d *Depot) write(ctx context.Context, e api.Edit) (err error) {
	switch e.Op {
	case api.Put:
		_, err = d.node.Put(ctx, e.Key, e.Doc)
	case api.Patch:
		_, err = d.node.Patch(ctx, e.Key, e.Doc)
	case api.Increment:
		_, err = d.node.Increment(ctx, e.Key, e.Doc)
	case api.Delete:
		_, err = d.node.Delete(ctx, e.Key)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", e.Op, e.Key, err)
	}
	return nil
}

// scan calls each for every page of documents under prefix.
func (d *Depot) scan(ctx context.Context, prefix string, each func(api.Page)) error {
	for query := (api.Query{Prefix: prefix, Limit: api.MaxPageLimit}); ; {
		page, err := d.node.ScanPage(ctx, query)
		if err != nil {
			return fmt.Errorf("scan %s: %w", prefix, err)
		}
		each(page)
		if page.Next == nil {
			return nil
		}
		query.After = *page.Next
	}
}
