package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// epochsMadeByAReturn has one depot of three miss an epoch and then the given number of writes.
// It returns how many epochs are made from its return until some minutes later.
func epochsMadeByAReturn(t *testing.T, compactEvery, foldTakes time.Duration, writes int) uint64 {
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	for _, d := range s {
		d.node.Crash()
		d.compactEvery = compactEvery
		d.start()
	}
	awaitCurrent(s...)
	a.compactNow() // so that their votes are sure again
	awaitCurrent(s...)
	a.world.Isolate(c.node)
	a.foldTakes, s[1].foldTakes = foldTakes, foldTakes
	a.compactNow()
	a.world.Run(time.Minute)

	write := func(n int) {
		for i := range n {
			a.increment(fmt.Sprint("k", i))
		}
	}
	write(writes)
	// On this link a thousand of those writes are enough for a storm, but far from large.
	for _, d := range s {
		d.cfg.DownlinkBytesPerSec = 1500
	}
	before := a.epoch.Number
	if a.world.Run(time.Minute); a.epoch.Number != before {
		t.Fatalf("it compacted before the return, with an overlay of %v", a.overlayCrossingTime())
	}
	c.busyFor = 20 * time.Second
	a.world.Heal()
	a.world.Run(15 * time.Second)
	if a.epoch.Number > before {
		write(writes) // as much again, while the depot is still on its way
	}
	a.world.Run(30 * time.Second)
	c.busyFor = 0
	a.world.Run(3 * time.Minute)
	awaitCurrent(s...)
	return a.epoch.Number - before
}

func TestAStormBringsOneCompactionForwardIfMuchHasChanged(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name   string
		every  time.Duration
		fold   time.Duration
		writes int
		want   uint64
	}{
		{"much has changed", time.Hour, 0, 1000, 1},
		{"a fold would come too late", time.Hour, 15 * time.Second, 1000, 0},
		{"little has", time.Hour, 0, 10, 0},
		{"compaction is only on request", 0, 0, 1000, 0},
	} {
		if made := epochsMadeByAReturn(t, c.every, c.fold, c.writes); made != c.want {
			t.Errorf("%s: %d epochs, want %d", c.name, made, c.want)
		}
	}
}

func TestManyUndecidedClaimsBringOneCompactionForward(t *testing.T) {
	t.Parallel()
	a := newSwarm(t, "a")[0]
	a.node.Crash()
	a.compactEvery = time.Hour
	a.start()
	a.cfg.MaxUndecided = 100
	before := a.epoch.Number
	for i := range 150 {
		claim := api.Edit{Op: api.Put, Key: fmt.Sprint("slot", i), Doc: []byte(`{}`), IfAbsent: true}
		_, err := a.Front().Write(t.Context(), []api.Edit{claim}, "")
		must(t, err)
	}
	a.world.Run(10 * time.Minute)
	if made := a.epoch.Number - before; made != 1 {
		t.Errorf("it made %d epochs, want one", made)
	}
}
