package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// A few pages in the middle of both files of the log cannot be read for a minute. No byte is harmed.
func TestAReadErrorOfAMinuteCostsNoWrite(t *testing.T) {
	const writes = 100
	s := newSwarm(t, "a", "b", "c")
	d := s[2]
	d.world.Run(10 * time.Second)
	d.world.Isolate(d.node)
	d.await("it has no link left", func() bool { return len(d.links) == 0 })
	key := func(i int) string { return fmt.Sprintf("w/%03d", i) }
	for i := range writes {
		d.sendEdit(api.Put, key(i), `{"n":1}`)
	}
	d.node.Crash()
	spoilt := 0
	for _, name := range d.disk.Files() {
		file, err := vfs.ReadAll(d.disk, name)
		must(t, err)
		if at := bytes.Index(file, []byte(key(writes/2))); at >= 0 {
			must(t, d.disk.SpoilSector(name, at))
			spoilt++
		}
	}
	if spoilt != 2 {
		t.Fatalf("the write is in %d files", spoilt)
	}
	d.world.Heal()
	d.start()
	d.world.Run(time.Minute)
	d.disk.HealSectors()
	d.world.Run(10 * time.Minute)
	awaitCurrent(s...)

	lost := 0
	for i := range writes {
		if !s[0].shows(key(i)) && len(s[0].entries(key(i))) == 0 { // in the quarantine would do
			lost++
		}
	}
	if lost > 0 {
		t.Errorf("BUG: %d acknowledged writes are lost, though the disk can read them all", lost)
	}
}
