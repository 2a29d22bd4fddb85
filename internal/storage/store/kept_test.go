package store_test

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func (d *depot) packInPlace(run crdt.Span) []string {
	snap := d.Snapshot()
	defer snap.Close()
	packed, _, err := codec.Abridge(run, snap.Keys(d.t.Context()))
	if err != nil || !codec.IsInPlace(string(packed)) {
		d.t.Fatalf("the run cannot be read in place: %v", err)
	}
	return []string{string(packed)}
}

func (d *depot) keep(run crdt.Span) {
	d.t.Helper()
	if taken, err := d.Ingest(d.t.Context(), d.packInPlace(run), 0); len(taken) != 1 {
		d.t.Fatalf("the run was not kept: %v", err)
	}
}

func TestARunThatOutlivesItsEpochHoldsTheSnapshotUntilItIsSpeltOut(t *testing.T) {
	d := newDepot(t, 1)
	d.keep(runOf(50, 0, 10, "a", "b"))
	noError(t, d.hear(1))
	parent, m := d.Epoch()
	next, err := d.Fold(t.Context(), parent, epoch.Plan{Cut: d.Clock(), Voters: m.Voters})
	noError(t, err)
	snap, err := d.Shelf().Open(next)
	noError(t, errors.Join(err, d.Adopt(snap)))
	d.keep(runOf(51, 0, 100, "a", "b"))
	late := d.packInPlace(runOf(52, 0, 1000, "a", "b"))
	d.Swap(snap)
	if taken, err := d.Ingest(t.Context(), late, 0); len(taken) > 0 || !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("of a run by the last epoch's keys it took %v: %v", taken, err)
	}

	wantSnapshots := func(want int) {
		t.Helper()
		noError(t, d.Shelf().Keep(func(id epoch.ID) bool { return id == next }))
		if held := d.Shelf().Held(); len(held) != want {
			t.Fatalf("the shelf has %v; want %d", held, want)
		}
		d.wantMoves(110)
	}
	wantSnapshots(2)
	d.crash()
	wantSnapshots(2)
	noError(t, d.Merge(t.Context()))
	wantSnapshots(1)
	d.crash()
	wantSnapshots(1)
}
