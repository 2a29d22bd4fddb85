package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Of twelve depots, some are away and each of those writes the same fields. The net change is
// one value for each field, however many they are. So four may cost at most twice what one does.
func TestBacklogsOnTheSameFieldsTravelAsOneNetChange(t *testing.T) {
	received := func(away int) int64 {
		swarm := newSwarmOf(t, 12)
		home, world := swarm[0], swarm[0].world
		patchAll := func(d *depot) {
			for i := range 6000 {
				doc := fmt.Appendf(nil, `{"seal":"%x%x"}`, world.Rand().Uint64(), world.Rand().Uint64())
				_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Patch, Key: fmt.Sprint("box/", i), Doc: doc}}, "")
				must(t, err)
			}
		}
		patchAll(home)
		awaitCurrent(swarm...)
		home.compactNow()
		awaitCurrent(swarm...)
		for _, d := range swarm[12-away:] {
			world.Isolate(d.node)
			patchAll(d)
			world.Run(time.Second)
		}
		world.Run(30 * time.Second)
		home.compactNow()
		before := home.relay.Stats()
		world.Heal()
		awaitCurrent(swarm...)
		after := home.relay.Stats()
		return int64(after.RunBytesIn + after.SpanBytesIn - before.RunBytesIn - before.SpanBytesIn)
	}
	if one, four := received(1), received(4); four > 2*one {
		t.Errorf("a depot received %.1f times the net change", float64(four)/float64(one))
	}
}
