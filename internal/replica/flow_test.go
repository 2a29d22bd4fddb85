package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// writeNoise makes so many changes of a kilobyte each, which do not compress.
func (d *depot) writeNoise(changes int) {
	d.t.Helper()
	var seed [32]byte
	copy(seed[:], d.node.Name)
	noise, source := make([]byte, 1000), rand.NewChaCha8(seed)
	for i := range changes {
		_, _ = source.Read(noise) // it never fails
		edit := api.Edit{Op: api.Put, Key: fmt.Sprint("bulk/", d.node.Name, i), Doc: fmt.Appendf(nil, `{"text":"%x"}`, noise)}
		_, err := d.Front().Write(d.t.Context(), []api.Edit{edit}, "")
		must(d.t, err)
	}
}

// Two depots reach the majority only through a third, whose link is thin. An outage too short to notice leaves it far behind.
func TestDepotsBehindALaggingNeighbourAreStale(t *testing.T) {
	t.Parallel()
	t.Run("only the writer has the backlog", func(t *testing.T) { checkStaleBehindALaggard(t, 1) })
	t.Run("a majority has it", func(t *testing.T) { checkStaleBehindALaggard(t, 4) })
}

func hasLast(d *depot) bool {
	_, denied, _ := d.readLast()
	return !denied
}

func checkStaleBehindALaggard(t *testing.T, holders int) {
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
	a.writeNoise(5000)
	a.increment("last")
	for _, d := range s[1:holders] { // by hand, since their uplinks are too thin
		spans, err := a.store.Runs(t.Context(), []clock.Dot{{Writer: a.store.Writer(), Seq: d.store.Clock()[a.store.Writer()]}})
		must(t, err)
		must(t, d.store.Apply(spans))
		if d.relay.NoteApplied(spans); !d.store.Clock().Includes(a.store.Clock()) {
			t.Fatalf("%s lacks the backlog", d.node.Name)
		}
	}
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
	// While the backlog has yet to leave its writer, that is as good as cut off, and must make nobody else stale.
	if isAtItsWriter := holders == 1; isAtItsWriter {
		a.world.Await("it has left its writer", 10*time.Minute, s[1:4], func(d *depot) bool {
			_, denied, _ := d.readLast()
			if i := slices.IndexFunc(s, func(o *depot) bool { return o.state != api.StateCurrent }); denied && i >= 0 && !slices.ContainsFunc(s[1:], hasLast) {
				t.Fatalf("%s is %s for the writer's thin uplink", s[i].node.Name, s[i].state)
			}
			return !denied
		})
		a.world.Run(20 * time.Second)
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

// newLaggingStar has some spokes each take a backlog in an outage too short to notice, which their uplinks need minutes for.
func newLaggingStar(t *testing.T, thin int) (hub *depot, spokes []*depot) {
	s := newSwarm(t, "hub", "b", "c", "d", "e", "f")
	hub, spokes = s[0], s[1:]
	star := func() {
		for i, d := range spokes {
			d.cutFrom(spokes[i+1:]...)
		}
	}
	star()
	for _, d := range spokes[:thin] {
		d.uplink = 5000
	}
	for _, d := range s {
		d.compactEvery = time.Minute
		d.restartOn(d.disk)
		hub.world.Run(10 * time.Second)
	}
	awaitCurrent(s...)
	split(spokes[:thin]...)
	star()
	for _, d := range spokes[:thin] {
		d.writeNoise(3000)
	}
	hub.world.Run(2 * time.Second)
	hub.world.Heal()
	star()
	hub.world.Run(30 * time.Second)
	return hub, spokes
}

func TestAHubThatWaitsForOneBacklogLeavesTheOthersFresh(t *testing.T) {
	t.Parallel()
	hub, spokes := newLaggingStar(t, 1)
	if hub.synced() {
		t.Fatal("the hub is not behind")
	}
	for _, d := range spokes[1:] {
		d.await("it is current", func() bool { return d.state == api.StateCurrent })
	}
	if hub.store.Clock().Includes(spokes[0].store.Clock()) {
		t.Error("they had to wait for the backlog")
	}
}

func TestTheTimerProposesEpochsThoughAllAreStaleBehindAHub(t *testing.T) {
	t.Parallel()
	hub, spokes := newLaggingStar(t, 4)
	for _, d := range append(spokes, hub) {
		if d.state != api.StateRejoining {
			t.Fatalf("%s is %s", d.node.Name, d.state)
		}
	}
	if hub.compact.Imminent() {
		t.Fatal("an epoch was proposed before they were stale")
	}
	if !hub.world.RunUntil(hub.compact.Imminent, 3*time.Minute) {
		t.Errorf("an epoch is due every minute, and none has been proposed: %s", spokes[4].Describe())
	}
}

func TestDepotsBehindANeighbourThatIsFetchingAnEpochAreStale(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g")
	a, site, gateway := s[0], s[4:6], s[6]
	gateway.node.Crash()
	a.writeNoise(15_000)
	awaitCurrent(s[:6]...)
	a.compactNow()
	awaitCurrent(s[:6]...)
	gateway.node.Path.DownlinkBytesPerSec = 200_000
	gateway.start()
	a.world.Run(20 * time.Second)
	for _, d := range site {
		d.cutFrom(s[:4]...)
	}
	a.world.Run(30 * time.Second)
	for range 20 {
		a.world.Run(time.Second)
		if gateway.epoch == a.epoch {
			t.Fatal("the gateway has the epoch already")
		} else if site[0].state == api.StateCurrent || a.state != api.StateCurrent {
			t.Fatalf("the site is %s, and the majority %s", site[0].state, a.state)
		}
	}
}
