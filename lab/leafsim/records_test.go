package leafsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/recordsim"
)

// TestHistoriesWithRecords plays histories of the same sort as [TestHistories], in which some documents have a history of their own.
func TestHistoriesWithRecords(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*histories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var c *recordsim.Clients
			disks, unwitnessed := map[*depot]*memfs.FS{}, map[string]bool{}
			play(t, seed, []cast{wholeLeaves, partialLeaves}[seed%2], func(h *history) {
				if c == nil {
					c = &recordsim.Clients{Rand: h.rng, Failf: h.fatalf, Tracef: h.tracef, Run: h.Run, Sites: h.fileClients().Sites, Prefix: "own/log"}
					h.quietAfter = 5 * time.Minute
					c.Keys = []string{"own/log/1", "own/log/2", "own/log/11"}
					c.IsUnwitnessed = func(site string) bool { return unwitnessed[site] }
					h.afterFault = func(d *depot) {
						unwitnessed[d.Name] = unwitnessed[d.Name] || d.disk != disks[d] && d.origin == catchup.Original
					}
				}
				for _, d := range h.all() {
					disks[d] = d.disk
				}
				if d := pick(h.swarm, h.all()...); d.awake() && h.rng.IntN(2) == 0 {
					c.Work(d.site())
				}
			})
			c.Settle()
			t.Logf("answers had %d records that they had to", c.Checked)
		})
	}
}
