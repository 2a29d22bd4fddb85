package e2e

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestALeafOutlivesItsUpstream(t *testing.T) {
	f := newFleet(t, 3)
	ctx, depots := f.ctx, f.Depots()
	f.command(depots[1], `put crane/1 {"status":"idle"}`, 0, "ok")
	f.must(swarm.Converge(ctx, depots))
	began := time.Now()
	ship, err := f.AddLeaf(ctx, "--monthly-budget", "60GB")
	f.must(err)
	f.command(ship, "get crane/1", 0, "idle")
	f.command(ship, "status --wait", 0, "budget 60.0 GB")
	f.command(depots[0], "leaves", 0, "leaf-1")

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, ship.URL+"/v1/docs/none", nil)
	f.must(err)
	answer, err := http.DefaultClient.Do(request)
	f.must(err)
	f.must(answer.Body.Close())
	if asOf, err := time.Parse(time.RFC3339, answer.Header.Get(api.HeaderAsOf)); err != nil || asOf.Before(began.Add(-time.Second)) || asOf.After(time.Now()) {
		t.Fatalf("it started at %v, and answers as of %v: %v", began, asOf, err)
	}

	f.Cut(ship)
	f.command(ship, `patch crane/1 {"ship":"Ada"}`, 0, "ok")
	ship.Kill()
	f.must(ship.Start(ctx))
	f.command(ship, "get crane/1", 0, "Stale")
	f.command(depots[1], `patch crane/1 {"status":"busy"}`, 0, "ok")
	f.compact(depots...)
	f.compact(depots...)
	f.must(depots[0].Wipe())
	f.Heal(ship)
	left := []*swarm.Node{depots[1], depots[2], ship}
	f.must(swarm.Converge(ctx, left))
	f.must(swarm.Until(ctx, left, func(ctx context.Context) error {
		if doc, view, err := ship.Client.Get(ctx, "crane/1"); string(doc.Doc) != `{"ship":"Ada","status":"busy"}` || view.Stale {
			return fmt.Errorf("the leaf has %s in %+v: %v", doc.Doc, view, err)
		}
		return nil
	}))
	if status := f.status(ship); len(status.Voters) != 3 || len(status.Alarms) > 0 {
		t.Fatalf("the leaf's status is %+v", status)
	}
}
