package rejoin

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestASmallFetchFromANeighbourTakesOneRoundTrip(t *testing.T) {
	const trip = time.Second
	w := newWorld(t, newHistory(shape{ranges: 12, docsPerRange: 10, valueBytes: 400, changeEvery: 10}, 3), simnet.Config{Path: simnet.Path{Delay: trip / 2}})
	holder, d := w.add(3), w.add(1)
	holder.node.DialOnly = true
	w.Link(holder, d)
	w.Run(3 * trip)
	began := w.Elapsed()
	d.get(3)
	if w.await(3, d); d.finished-began > trip*5/4 {
		t.Errorf("it took %v", d.finished-began)
	}
}

func TestOnlyALongWidePathToASoleNeighbourGetsMoreConnections(t *testing.T) {
	thin := simnet.GEO
	thin.UplinkBytesPerSec = 32_000
	for path, want := range map[simnet.Path]int{simnet.GEO: minGuests, simnet.LEO: 0, thin: 0} {
		w := smallWorld(t, path)
		w.toldUplink = path.UplinkBytesPerSec
		holder, d := w.add(3), w.add(1)
		w.Link(holder, d)
		w.Run(10 * time.Second)
		if d.get(3); len(d.fetch.dialled) != want {
			t.Errorf("%d more on %+v", len(d.fetch.dialled), path)
		}
		w.await(3, d)
		d.fetchedAtMost(1.3, 1, 3)
	}
}

func TestAGuessAtTheNumberOfRangesMayBeWrong(t *testing.T) {
	for _, extra := range []int{-50, 200} {
		w := smallWorld(t, simnet.GEO)
		w.holder(3)
		w.holder(3)
		d := w.add(1)
		d.get(3)
		set, ranges := d.fetch.offer.set, len(d.base.Manifest().Ranges)
		set.WantNothing()
		set.Want(transfer.Piece{Index: manifestIndex})
		d.fetch.guess(ranges + extra)
		w.await(3, d)
		d.fetchedAtMost(1.3, 1, 3)
	}
}

func TestNothingIsGuessedAfterAnEarlierFetch(t *testing.T) {
	w := smallWorld(t, slow)
	w.holder(3)
	w.holder(3)
	d := w.add(1)
	d.get(3)
	w.until("some ranges", func() bool { return d.Progress().RangesDone > 0 })
	d.Cancel()
	d.get(3)
	if d.fetch.guessed > 0 {
		t.Errorf("%d ranges are asked for before the manifest", d.fetch.guessed)
	}
	w.await(3, d)
}

// Or the node would wait for this epoch for ever, though there were newer ones.
func TestRangesWithoutAManifestPromiseNothing(t *testing.T) {
	w := smallWorld(t, simnet.GEO)
	holders, d := []*depot{w.holder(3), w.holder(3)}, w.add(1)
	d.get(3)
	d.fetch.offer.set.Unwant(manifestIndex) // so that a range comes first
	w.until("a range", func() bool { return len(d.fetch.arrivals) > 0 })
	for _, h := range holders {
		h.node.Crash()
	}
	w.listed = nil
	d.fetch.offer.set.Want(transfer.Piece{Index: manifestIndex})
	if w.Run(30 * time.Second); d.fetch.manifest != nil || d.Promising() {
		t.Errorf("at %+v, promising is %v", d.Progress(), d.Promising())
	}
}
