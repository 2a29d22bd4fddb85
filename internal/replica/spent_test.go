package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

func TestASpentClaimStaysInItsOwnList(t *testing.T) {
	t.Parallel()
	for _, losesItsName := range []bool{false, true} {
		a := newSwarm(t, "a", "b", "c")[0]
		a.world.Isolate(a.node)
		spent := a.Aside().Own(api.ReasonSpent)
		must(t, a.Aside().AddUnshared(spent, []segment.Value{{Key: "berth", Value: "{}", Keep: time.Hour}}))
		if losesItsName {
			must(t, a.store.DeleteSystem([]string{crdt.SystemPrefix + "aside/spent/a"}))
		}
		a.world.Heal()
		a.world.Run(3 * time.Minute)
		page, err := a.Aside().Read(spent, aside.Query{})
		if superseded := a.listed(); err != nil || len(page.Values) != 1 || len(superseded) > 0 {
			t.Errorf("%d values are spent and %d superseded: %v", len(page.Values), len(superseded), err)
		}
		if files := strings.Join(a.disk.Files(), " "); strings.Contains(files, ".pin") {
			t.Errorf("a pin is left though the list has been copied: %s", files)
		}
	}
}
