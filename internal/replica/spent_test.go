package replica

import (
	"fmt"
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

// book claims a key and releases it 700 times a second.
func (d *depot) book(lasting time.Duration) (claims int) {
	for end := d.world.Now().Add(lasting); d.world.Now().Before(end); d.world.Run(time.Second / 700) {
		claims++
		key := fmt.Sprint("berth/", claims)
		for _, edit := range []api.Edit{{Op: api.Put, Key: key, Doc: fmt.Appendf(nil, `{"booking":%d}`, d.world.Rand().Uint32()), IfAbsent: true}, {Op: api.Delete, Key: key, IfMatch: "*"}} {
			_, err := d.Front().Write(d.t.Context(), []api.Edit{edit}, "")
			must(d.t, err)
		}
	}
	return claims
}

// Its links take seconds to be given up. All that it streamed or packed for them counted as sent, and every depot had to judge that.
func TestABusyDepotSpendsWhatItClaimsWhileItsLinksDie(t *testing.T) {
	t.Parallel()
	swarm := newSwarm(t, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l")
	a, b := swarm[0], swarm[1]
	before := a.book(100 * time.Millisecond)
	awaitCurrent(swarm...)
	a.world.Isolate(a.node)
	made := a.book(6 * time.Second)
	a.world.Heal()
	awaitCurrent(swarm...)
	if judged := b.store.Undecided() - before; judged > made/10 {
		t.Errorf("the others had to judge %d of its %d claims", judged, made)
	}
}

func TestABusyDepotStreamsAgainAfterAShortSilence(t *testing.T) {
	t.Parallel()
	swarm := newSwarm(t, "a", "b", "c")
	a, b := swarm[0], swarm[1]
	a.book(100 * time.Millisecond)
	awaitCurrent(swarm...)
	a.world.Isolate(a.node)
	a.book(1500 * time.Millisecond)
	a.world.Heal()
	a.world.Run(3 * time.Second)
	if w := a.store.Writer(); b.store.Seq(w) != a.store.Seq(w) {
		t.Errorf("a neighbour has %d changes of %d", b.store.Seq(w), a.store.Seq(w))
	}
}
