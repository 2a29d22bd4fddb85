package e2e

import (
	"context"
	"testing"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestBugAnOldDepotDoesNotListWhatAnUpgradedOneHasSettled(t *testing.T) {
	ctx, next := prepare(t)
	l := ledger{newFleetOf(ctx, t, buildPreviousRelease(ctx, t), 3), map[*swarm.Node]map[string]string{}}
	old, upgraded := l.Nodes()[0], l.Nodes()[1]
	l.lose("box", 3, upgraded)
	l.awaitWithdrawn()
	l.restartAs(upgraded, next)
	l.settle(upgraded, upgraded)
	l.expect("while it is in touch", old)
	l.must(swarm.Converge(ctx, l.Nodes()))

	l.must(upgraded.Stop(ctx))
	var listed map[string]string
	l.must(swarm.Until(ctx, []*swarm.Node{old}, func(ctx context.Context) (err error) {
		listed, _, err = listedAt(ctx, old, upgraded)
		return err
	}))
	if len(listed) != 1 {
		t.Fatalf("the old release lists %d values, want 1", len(listed))
	}
}
