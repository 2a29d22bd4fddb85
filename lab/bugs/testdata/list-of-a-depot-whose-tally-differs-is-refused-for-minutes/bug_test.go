package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A depot says that it has missed some of its dropped values, which lie in every shard. A segment is needed on its maker's disk and on the list's four.
func TestBugStandingInCostsAFewCopiesForEachShard(t *testing.T) {
	for _, stayers := range []int{9, 27} {
		t.Run(fmt.Sprint(stayers), func(t *testing.T) { standIn(t, stayers) })
	}
}

func standIn(t *testing.T, stayers int) {
	const values, allowed = sharedCounters / 10, 5
	c := newComeback(t, stayers, 3, func(_ int, d *depot) { d.homecomings.ShardRows = 6000 / stayers })
	stayer, returner := c.stayers[1], c.returners[0]
	c.idle = c.stayers
	setAll := func(d *depot, status string) {
		for i := range values {
			_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Patch, Key: fmt.Sprint("k", 10*i), Doc: fmt.Appendf(nil, `{"s":%q}`, status)}}, "")
			must(t, err)
		}
		c.world.Run(2 * time.Second)
	}
	setAll(stayer, "seen")
	c.part(false)
	setAll(returner, "beaten")
	setAll(stayer, "wins")
	number, name := stayer.epoch.Number+1, returner.node.Name
	c.world.Heal()
	for steps := 0; returner.epoch.Number < number && steps < 20_000; steps++ {
		c.world.Run(5 * time.Millisecond)
	}
	returner.store.ForgetListing() // as if its tally had differed
	returner.await("it says so", func() bool { return returner.store.WordOf(name, number) == store.SomeMissed })

	copies, segments, disks, refused := map[string]bool{}, map[string]bool{}, map[*depot]bool{}, time.Duration(0)
	for ; returner.store.LacksDropped(name) && refused < time.Minute; refused += 100 * time.Millisecond {
		c.world.Run(100 * time.Millisecond)
		for _, d := range c.all {
			for _, file := range d.disk.Files() {
				if base, isAside := strings.CutPrefix(file, segment.Dir+"/"); isAside && len(base) >= 2*len(segment.ID{}) {
					copies[d.node.Name+file], segments[file], disks[d] = true, true, true
				}
			}
		}
	}
	if c.awaitNoSpools(); len(returner.listed()) != values {
		t.Fatalf("it lists %d of %d values", len(returner.listed()), values)
	}
	t.Logf("refused for %v, with %d copies of %d segments on %d of %d disks", refused, len(copies), len(segments), len(disks), len(c.all))
	if len(copies) > allowed*len(segments) {
		t.Errorf("each segment was copied to %d disks", len(copies)/len(segments))
	}
}
