package rejoin

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestRangesAreAskedForWithTheHello(t *testing.T) {
	w := smallWorld(t, simnet.Path{Delay: simnet.GEO.Delay})
	w.holder(3)
	w.holder(3)
	d := w.add(1)
	d.get(3)
	w.Run(7 * simnet.GEO.Delay) // a round trip each for TCP, TLS and the hello
	if got := len(d.fetch.arrivals); got != maxFirstWindow {
		t.Errorf("%d ranges have come", got)
	}
	w.await(3, d)
	d.fetchedAtMost(1.1, 1, 3)
}

func TestAGuessAtTheNumberOfRangesMayBeWrong(t *testing.T) {
	for _, extra := range []int{-50, 200} {
		w := smallWorld(t, simnet.GEO)
		w.holder(3)
		w.holder(3)
		d := w.add(1)
		d.get(3)
		d.fetch.wanted = nil
		d.fetch.guess(len(d.base.Manifest().Ranges) + extra)
		w.await(3, d)
		d.fetchedAtMost(1.3, 1, 3)
	}
}

func TestNothingIsGuessedAfterAnEarlierFetch(t *testing.T) {
	w := smallWorld(t, simnet.Path{Delay: simnet.GEO.Delay})
	w.holder(3)
	w.holder(3)
	w.holder(3) // the first is asked only for the manifest
	d := w.add(1)
	d.get(3)
	w.until("some ranges", func() bool { return d.Progress().RangesDone > 0 })
	d.Cancel()
	d.get(3)
	if w.Run(7 * simnet.GEO.Delay); len(d.fetch.arrivals) > 0 {
		t.Errorf("%d ranges came before the manifest", len(d.fetch.arrivals))
	}
	w.await(3, d)
}

// Or the node would wait for this epoch for ever, though there were newer ones.
func TestRangesWithoutAManifestPromiseNothing(t *testing.T) {
	w := smallWorld(t, simnet.GEO)
	holders, d := []*depot{w.holder(3), w.holder(3)}, w.add(1)
	d.get(3)
	w.until("a range", func() bool { return len(d.fetch.arrivals) > 0 })
	for _, h := range holders {
		h.node.Crash()
	}
	w.listed = nil
	if w.Run(2 * stallTimeout); d.fetch.manifest != nil || d.Promising() {
		t.Errorf("at %+v, promising is %v", d.Progress(), d.Promising())
	}
}

func TestALongPathHasMoreSources(t *testing.T) {
	for trip, want := range map[time.Duration]int{2 * simnet.LEO.Delay: 8, 2 * simnet.GEO.Delay: 24} {
		w := smallWorld(t, simnet.Path{Delay: trip / 2})
		for range 30 {
			w.holder(3)
		}
		d := w.add(1)
		d.Rejoin = New(d.node, Config{UplinkBytesPerSec: simnet.GEO.UplinkBytesPerSec, RoundTrip: func() time.Duration { return trip }}, d.shelf, d.holders)
		d.get(3)
		if w.Run(trip * 7 / 2); d.fetch.admittedSources() != want || d.node.Dials != want {
			t.Errorf("at %v, %d sources from %d dials", trip, d.fetch.admittedSources(), d.node.Dials)
		}
	}
}
