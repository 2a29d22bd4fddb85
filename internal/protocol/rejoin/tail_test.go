package rejoin

import (
	"context"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// shortValues has values that become cells.
var shortValues = sync.OnceValue(func() *history {
	return newHistory(shape{ranges: 60, docsPerRange: 200, valueBytes: 21, changeEvery: 1}, 2)
})

// giveTail lets a depot find the values of epoch 2 in its own changes, for the keys before a limit.
func (d *depot) giveTail(limit string) (open *int) {
	snap, open := must(must(snapshot.OpenShelf(d.w.disks[2].Clone(), "shelf", d.w.opts)).Open(d.w.ids[2])), new(int)
	tail := func(_ context.Context, from, end string) iter.Seq2[crdt.Doc, error] {
		return func(yield func(crdt.Doc, error) bool) {
			c := snap.Cursor()
			for more := c.Seek(from); more && c.Key() < min(end, limit) && yield(crdt.Doc{Key: c.Key(), Entries: c.Entries()}, nil); {
				more = c.Next()
			}
		}
	}
	d.cfg.Tail = func(*snapshot.Manifest) (snapshot.Tail, func()) {
		*open++
		return tail, func() { *open-- }
	}
	return open
}

// The one neighbour of the last depot is itself sent few of the values, and the second has none to find them in.
func TestDepotsWithAndWithoutTheTailServeOneAnother(t *testing.T) {
	w := newWorld(t, shortValues(), simnet.Config{Path: slow})
	chain := []*depot{w.add(2), w.add(1), w.add(1), w.add(1)}
	open := []*int{chain[1].giveTail("z"), chain[3].giveTail("z")}
	for i, d := range chain[1:] {
		w.Link(d, chain[i])
		d.get(2)
	}
	w.await(2, chain[1:]...)
	w.Run(time.Second)
	for i, most := range []float64{0.35, 1.1, 0.35} {
		if got, net := chain[i+1].Stats().FetchedBytes, w.netBytes(1, 2); float64(got) > most*float64(net) || chain[i+1].Stats().BadPieces > 0 {
			t.Errorf("depot %d has %+v, for a net change of %d", i+1, chain[i+1].Stats(), net)
		}
	}
	if made := chain[2].Stats().DifferencesMade; made > 0 || *open[0]+*open[1] > 0 {
		t.Errorf("the depot that was sent full pieces made %d; %d and %d tails are open", made, *open[0], *open[1])
	}
}

func TestAnEpochOfManyWritersIsFetchedWithoutTheTail(t *testing.T) {
	for writers, wantsSearch := range map[int]bool{maxTailWriters: true, maxTailWriters + 1: false} {
		h := newHistory(shape{ranges: 60, docsPerRange: 200, valueBytes: 21, changeEvery: 1, idleWriters: writers - 1}, 2)
		w := newWorld(t, h, simnet.Config{Path: slow})
		w.holder(2)
		d := w.add(1)
		d.giveTail("z")
		d.get(2)
		w.await(2, d)
		if got, net := d.Stats().FetchedBytes, w.netBytes(1, 2); (got < net/2) != wantsSearch {
			t.Errorf("with %d writers it fetched %d bytes, for a net change of %d", writers, got, net)
		}
	}
}

func TestATailThatFailsCostsLittleAndNobodyIsBlamed(t *testing.T) {
	w := newWorld(t, shortValues(), simnet.Config{Path: slow})
	w.holder(2)
	d := w.add(1)
	d.giveTail("")
	d.get(2)
	w.await(2, d)
	d.fetchedAtMost(1.1, 1, 2)
	if stats := d.Stats(); stats.BadPieces > 0 {
		t.Errorf("got %+v", stats)
	}
}

func TestLookingAgainKeepsTheLeanPiecesThatAreOnTheirWay(t *testing.T) {
	w := newWorld(t, shortValues(), simnet.Config{Path: slow})
	w.holder(2)
	d := w.add(1)
	d.giveTail("z")
	d.get(2)
	for d.finished == 0 {
		w.until("a lean piece", func() bool { return d.finished != 0 || d.fetch.hits > 0 && len(d.fetch.arrivals) > 0 })
		d.LookAgain()
		w.Run(50 * time.Millisecond)
	}
	w.await(2, d)
	if stats := d.Stats(); stats.DuplicateBytes > 0 || stats.FetchedBytes > w.netBytes(1, 2)/3 {
		t.Errorf("got %+v", stats)
	}
}
