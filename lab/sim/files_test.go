package sim

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/filesim"
)

var fileHistories = flag.Uint64("file-histories", usualHistories/5, "how many histories with files to play")

// These are the usual histories, in which clients also upload, read and delete files, and those rot.
func TestHistoriesWithFiles(t *testing.T) {
	t.Parallel()
	expected := expectedFailures(t, "files")
	for seed := *firstSeed; seed < *firstSeed+*fileHistories; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			if err := expected[seed].judge(t, play(seed, nil, (*swarm).historyWithFiles).Err); err != nil {
				if *story {
					play(seed, os.Stdout, (*swarm).historyWithFiles)
				}
				t.Fatal(err)
			}
		})
	}
}

func (s *swarm) historyWithFiles() {
	s.hubs = pick(s, 0, 0, 1, 2)
	siteOf := func(d *depot) filesim.Site {
		site := filesim.Site{Name: d.Name, Disk: d.disk.FS, MayLoseWrites: d.disk.rotten}
		if d.awake() {
			site.Replica = d.replica
		}
		return site
	}
	c := &filesim.Clients{Rand: s.rng, Failf: s.failf, Tracef: s.tracef, Run: s.world.Run, Keys: []string{"a", "a/1", "b", "c"}, Sites: func() (sites []filesim.Site) {
		for _, d := range s.depots {
			sites = append(sites, siteOf(d))
		}
		return sites
	}}
	s.repeat(pick(s, 200*time.Millisecond, time.Second), func() {
		if d := pick(s, s.depots...); !s.unupgraded[d.Name] {
			d.serve(func() { c.Work(siteOf(d)) })
		}
		c.Check()
	})
	rot := func(d *depot) { d.disk.filesWounded = c.Rot(siteOf(d)) || d.disk.filesWounded }
	crash := func(d *depot) { s.crashAtStep(d); d.disk.fuseArea = "files" }
	fail := func(d *depot) { s.failAtStep(d); d.disk.fuseArea = "files" }
	s.moreFaults = []func(*depot){rot, rot, rot, rot, crash, crash, crash, fail, fail}
	s.history()
	c.Settle()
}
