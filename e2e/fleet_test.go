package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// awaitSite returns a node's word of a site, once that is as wanted.
func (f *fleet) awaitSite(at, of *swarm.Node, isWanted func(api.Site) bool) (site api.Site) {
	f.must(swarm.Until(f.ctx, []*swarm.Node{at}, func(ctx context.Context) error {
		all, err := at.Client.Fleet(ctx)
		if i := slices.IndexFunc(all.Sites, func(s api.Site) bool { return s.Name == of.Name }); i >= 0 && isWanted(all.Sites[i]) {
			site = all.Sites[i]
			return nil
		}
		return fmt.Errorf("%s says %+v: %v", at.Name, all, err)
	}))
	return site
}

func TestTheShoreRemembersAShip(t *testing.T) {
	f := newFleet(t, 3)
	ctx, depots := f.ctx, f.Depots()
	ship, err := f.AddLeaf(ctx, "--monthly-budget", "60GB")
	f.must(err)
	hub, shore := depots[0], depots[2]
	f.awaitSite(shore, hub, func(s api.Site) bool { return s.Stage == api.StageLevel && s.MonthBytes > 0 })
	f.awaitSite(shore, ship, func(s api.Site) bool { return s.State == api.StateCurrent && s.MonthBytes > 0 && s.BudgetBytes == 60e9 })
	f.command(shore, "fleet leaf-1", 0, "of 60.0 GB")
	f.command(shore, "fleet --sort bill", 0, "4 sites:")
	f.command(shore, "fleet leaf-9", 3, "no site named")
	f.command(shore, "fleet --state lost", 2, "--state is one of")
	f.command(ship, "fleet", 2, "Ask any full node")

	ship.Kill()
	_, err = shore.Client.PutRule(ctx, "audit", api.RuleSpec{Prefix: "audit/", CreateOnly: true})
	f.must(err)
	was := f.awaitSite(shore, ship, func(s api.Site) bool { return s.State == api.StateAway && slices.Contains(s.HoldsUp, "rule:audit") })
	f.command(shore, "fleet --state away", 0, "rule:audit")
	f.must(shore.Stop(ctx))
	hub.Kill()
	depots[1].Kill()
	f.must(shore.Start(ctx))
	got := f.awaitSite(shore, ship, func(s api.Site) bool { return s.State == api.StateUnknown })
	if got.LastHeard.IsZero() || !got.LastHeard.Equal(was.LastHeard) || got.MonthBytes != was.MonthBytes || got.Upstream != was.Upstream || got.Unsent != nil {
		t.Fatalf("it was %+v, and is %+v", was, got)
	}
	f.command(shore, "fleet", 0, "cannot tell who is away")
}
