package store_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Its tables are spoilt, to show that it reads none of them.
func TestADepotOfARegionSealsItsBundleWithoutReadingTheOthersChanges(t *testing.T) {
	for seed := range uint64(30) {
		random, depots := rand.New(rand.NewPCG(seed, 0)), depotsApart(t, seed, 4)
		d, fellow, byRuns, folder := depots[0], depots[1], depots[2], depots[3]
		for range 4 {
			fellow.writeAtRandom(random, 60)
			fellow.sendRuns(d, byRuns, folder)
			d.writeAtRandom(random, 15)
		}
		noError(t, d.CloseTotals())
		noError(t, d.Checkpoint(t.Context()))
		d.sendRuns(byRuns)
		for _, file := range d.disk.Files() {
			if strings.HasSuffix(file, ".table") {
				d.rot(file, 10)
			}
		}
		noError(t, folder.Slices().Keep(d.seal(0, nil).Slices...))

		parent, m := byRuns.Epoch()
		plan := epoch.Plan{Cut: byRuns.Clock(), Voters: m.Voters}
		want, err := byRuns.Fold(t.Context(), parent, plan)
		noError(t, err)
		if got, err := folder.Fold(t.Context(), parent, plan); got != want {
			t.Fatalf("seed %d: the bundle gives %s (%v), and runs give %s", seed, got, err, want)
		}
	}
}
