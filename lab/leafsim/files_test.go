package leafsim

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/lab/filesim"
)

// TestHistoriesWithFiles plays histories of the same sort as [TestHistories], in which clients also use files.
func TestHistoriesWithFiles(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*histories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var c *filesim.Clients
			play(t, seed, []cast{wholeLeaves, partialLeaves}[seed%2], func(h *history) {
				if c == nil {
					c = h.fileClients()
				}
				switch d, n := pick(h.swarm, h.all()...), h.rng.IntN(40); {
				case n < 4 && d.awake():
					c.Work(d.site())
					c.Check()
				case n == 4:
					c.Rot(d.site())
				}
			})
			c.Settle()
		})
	}
}

func (d *depot) site() filesim.Site {
	site := filesim.Site{Name: d.Name, Disk: d.disk}
	if d.awake() {
		site.Replica = d.r
	}
	return site
}

func (s *swarm) fileClients() *filesim.Clients {
	keys := []string{"crate/a", "own/b", "crate" + secret}
	return &filesim.Clients{Rand: s.rng, Failf: s.fatalf, Tracef: s.tracef, Run: s.Run, Keys: keys, Sites: func() (sites []filesim.Site) {
		for _, d := range s.all() {
			sites = append(sites, d.site())
		}
		return sites
	}}
}
