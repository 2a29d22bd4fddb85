package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Two depots reach the majority only through a third, whose link is thin. An outage too short to notice leaves it far behind.
func TestDepotsBehindALaggingNeighbourAreStale(t *testing.T) {
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
	a, gateway, behind := s[0], s[4], s[5:]
	chain := func() {
		behind[0].cutFrom(s[:4]...)
		behind[1].cutFrom(s[:5]...)
	}
	chain()
	for _, d := range s[:4] {
		d.uplink = 50_000 // so that a backlog leaves room for heartbeats
		d.restartOn(d.disk)
		a.world.Run(10 * time.Second)
	}
	a.world.Run(30 * time.Second)
	awaitCurrent(s...)

	split(s[4:]...)
	chain()
	noise, source := make([]byte, 1000), rand.NewChaCha8([32]byte{})
	for i := range 5000 {
		_, _ = source.Read(noise) // it never fails
		_, err := a.Front().Write(t.Context(), []api.Edit{{Op: api.Put, Key: fmt.Sprint("bulk/", i), Doc: fmt.Appendf(nil, `{"text":"%x"}`, noise)}}, "")
		must(t, err)
	}
	a.increment("last")
	a.world.Run(2 * time.Second)
	a.world.Heal()
	chain()
	gateway.node.Path.DownlinkBytesPerSec = 200_000
	a.world.Run(30 * time.Second)
	if _, denied, _ := gateway.readLast(); !denied {
		t.Fatal("the gateway is not behind")
	}
	if a.state != api.StateCurrent {
		t.Errorf("the writer, whose neighbours are a majority, is %s", a.state)
	}
	a.world.Await("they have caught up", 10*time.Minute, behind, func(d *depot) bool {
		_, denied, view := d.readLast()
		if denied && !view.Stale {
			t.Fatalf("%s lacks a write that was made long ago, and says that it is fresh, while %s is %s", d.node.Name, gateway.node.Name, gateway.state)
		}
		return !denied
	})
	awaitCurrent(s...)
}
