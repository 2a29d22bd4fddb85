package replica

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// unsummed counts the running totals that the depot's snapshot keeps apart from a key's sum.
func (d *depot) unsummed(key string) (totals int) {
	snap := d.store.Snapshot()
	defer snap.Close()
	entries, err := snap.Get(key)
	if must(d.t, err); len(entries) == 0 {
		d.t.Fatalf("the snapshot lacks %s", key)
	}
	for _, e := range entries {
		if e.Kind == crdt.Shard && e.Writer != 0 {
			totals++
		}
	}
	return totals
}

func TestADepotThatStopsLeavesNoTotalOpen(t *testing.T) {
	t.Parallel()
	swarm := newSwarm(t, "a", "b", "c")
	a, c := swarm[0], swarm[2]
	c.increment("k")
	awaitCurrent(swarm...)
	c.node.Crash()
	must(t, c.Close())
	c.start()
	awaitCurrent(swarm...)
	a.compactNow()
	if doc, _ := a.get("k"); a.unsummed("k") > 0 || doc != `{"n":1}` {
		t.Errorf("the document is %s, with %d totals apart from its sum", doc, a.unsummed("k"))
	}
}
