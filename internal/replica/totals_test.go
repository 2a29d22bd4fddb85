package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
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

func TestABallotLeavesNoTotalOpen(t *testing.T) {
	t.Parallel()
	swarm := newSwarm(t, "a", "b", "c")
	a := swarm[0]
	a.increment("k")
	awaitCurrent(swarm...)
	for range 2 { // the close may miss the first cut
		a.compactNow()
	}
	if doc, _ := a.get("k"); a.unsummed("k") > 0 || doc != `{"n":1}` {
		t.Errorf("the document is %s, with %d totals apart from its sum", doc, a.unsummed("k"))
	}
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

func TestTheSuperblockDoesNotRepeatThePastCuts(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	for range 10 {
		a.increment("k")
		a.compactNow()
	}
	cuts := a.manifest.Cuts.Encoded(a.manifest.Cuts.Len())
	saved, _, err := vfs.ReadSome(a.disk, "superblock")
	if must(t, err); strings.Contains(string(saved), cuts) {
		t.Error("every checkpoint writes them again")
	}
	a.node.Crash()
	if a.start(); a.manifest.Cuts.Encoded(a.manifest.Cuts.Len()) != cuts {
		t.Errorf("after a restart the manifest has %d cuts", a.manifest.Cuts.Len())
	}
	a.node.Crash()
	names, err := a.disk.List("snapshots")
	must(t, err)
	for _, name := range names {
		if strings.Contains(name, ".index") {
			must(t, a.disk.Remove("snapshots/"+name))
		}
	}
	if a.start(); a.manifest.ID() != a.epoch {
		t.Error("without its snapshot, the node's manifest passes for another epoch's, and every successor for a fork")
	}
}

// incrementMany adds to as many counters as are worth closing.
func (d *depot) incrementMany() {
	for batch := range crdt.ManyTotals / 256 {
		var edits []api.Edit
		for i := range 256 {
			edits = append(edits, api.Edit{Op: api.Increment, Key: fmt.Sprint("k", batch*256+i), Doc: []byte(`{"n":1}`)})
		}
		_, err := d.Front().Write(d.t.Context(), edits, "")
		must(d.t, err)
	}
}

func TestADepotWithManyTotalsClosesThemBeforeItCanBeLost(t *testing.T) {
	t.Parallel()
	swarm := newSwarm(t, "a", "b", "c")
	a, c := swarm[0], swarm[2]
	for range 3 { // it comes to no new counter after the first round, so the rest share one total
		c.incrementMany()
		awaitCurrent(swarm...)
	}
	c.node.Crash()
	a.compactNow()
	snap := a.store.Snapshot()
	defer snap.Close()
	summed, err := snap.SummedBy("k7")
	must(t, err)
	if doc, _ := a.get("k7"); len(summed) != 1 || a.unsummed("k7") != 1 || doc != `{"n":3}` {
		t.Errorf("the document is %s, with %d sums and %d totals apart", doc, len(summed), a.unsummed("k7"))
	}
}
