package leafsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// TestRoughHistories adds to those of each kind of leaf: short stalls, large documents, wrong clocks, a budget, and claims that follow a leaf's own writes.
func TestRoughHistories(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var b bookings
			play(t, seed, []cast{wholeLeaves, partialLeaves, partialLeaves, lanes}[seed%4], roughen, b.book, b.check)
		})
	}
}

func roughen(h *history) {
	d, hub := pick(h.swarm, h.leaves...), pick(h.swarm, h.hubs...)
	switch n := h.rng.IntN(100); {
	case d.r == nil:
		d.skew, d.leaf.MonthlyBytes = pick(h.swarm, 0, 0, -time.Hour), pick(h.swarm, int64(0), 1e12)
	case n < 3:
		h.tracef("%s's link stalls", d.Name)
		h.Cut(simnet.Machines(h.hubs...), simnet.Machines(d))
		h.After(2*time.Second, h.Heal)
	case n < 5 && hub.awake():
		_, _ = hub.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: "own/photo", Doc: fmt.Appendf(nil, `{"v":%q}`, h.noise(h.rng.IntN(40_000)))}}, "") // the comparison at the end checks it
	}
}

// bookings are the keys that leaves have claimed, and that nobody else writes.
type bookings struct {
	count   int
	granted []*booking
}

type booking struct {
	key   string
	by    *depot
	disk  *memfs.FS
	shown bool
}

// book has a partial leaf claim a new key, one that it has just put, or one that it has been granted.
func (b *bookings) book(h *history) {
	d := pick(h.swarm, h.leaves...)
	if !d.awake() || !d.share.IsPartial() || h.rng.IntN(4) > 0 {
		return
	}
	b.count++
	claim, isTaken := &booking{key: fmt.Sprint("berth/booked/", b.count), by: d, disk: d.disk}, false
	switch h.rng.IntN(3) {
	case 0:
		_, err := d.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: claim.key, Doc: []byte(`{}`)}}, "")
		isTaken = err == nil
	case 1:
		for _, earlier := range b.granted {
			if earlier.disk == d.disk {
				claim, isTaken = earlier, true
			}
		}
	}
	d.r.Forward(claimOf(claim.key, ""), 0, func(_ api.Receipt, err error) {
		if err == nil && isTaken {
			h.fatalf("%s is granted %s, which it had written", d.Name, claim.key)
		} else if err == nil {
			b.granted = append(b.granted, claim)
		}
	})
}

// check requires that a leaf goes on showing what it has been granted.
func (b *bookings) check(h *history) {
	b.granted = slices.DeleteFunc(b.granted, func(g *booking) bool { return g.disk != g.by.disk })
	for _, g := range b.granted[max(len(b.granted)-20, 0):] {
		if g.by.r == nil {
			continue
		}
		_, _, err := g.by.r.Front().Get(ctx, g.key)
		if g.shown = g.shown || err == nil; g.shown && api.CodeOf(err) == api.CodeNotFound {
			h.fatalf("%s no longer shows %s", g.by.Name, g.key)
		}
	}
}
