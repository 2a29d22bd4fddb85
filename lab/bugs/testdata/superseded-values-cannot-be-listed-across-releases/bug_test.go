package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestBugSupersededValuesAreListedAcrossReleases(t *testing.T) {
	ctx, next := prepare(t)
	f := newFleetOf(ctx, t, buildPreviousRelease(ctx, t), 3)
	all := f.Nodes()
	ship, port := all[0], all[1]
	f.did(port.Client.Put(ctx, "box/1", object{"status": "new"}))
	f.compact(all...)
	f.isolate(ship)
	f.did(ship.Client.Patch(ctx, "box/1", object{"status": "earlier"}))
	f.did(port.Client.Patch(ctx, "box/1", object{"status": "later"}))
	f.Heal(ship)
	f.must(swarm.Converge(ctx, all))
	listAt := func(ctx context.Context, c *client.Client) error {
		page, err := c.QuarantinePage(ctx, api.Query{Reason: api.ReasonSuperseded, Node: ship.Name})
		if err == nil && len(page.Entries) != 1 {
			err = fmt.Errorf("%d values are listed", len(page.Entries))
		}
		return err
	}
	f.must(swarm.Until(ctx, all, func(ctx context.Context) error {
		f.compact(all...)
		return listAt(ctx, port.Client)
	}))

	f.restartAs(port, next)
	f.must(swarm.Converge(ctx, all))
	soon, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	if err := listAt(soon, port.Client); err != nil {
		t.Fatalf("the upgraded depot does not list the value: %v", err)
	}
}
