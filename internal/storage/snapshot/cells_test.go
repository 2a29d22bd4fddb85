package snapshot

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// hotPlaces leaves out the last block, which ends only because the keys do, and so is never shared.
func hotPlaces(s *Snapshot) (places []place) {
	for _, b := range s.blocks[:len(s.blocks)-1] {
		places = append(places, b.hot.place)
	}
	return places
}

func TestShortEditsLeaveRecordsAlone(t *testing.T) {
	const keys = 200
	opts := Options{MoveBytes: 1}
	w, shelf := newWorld(1, keys), must(OpenShelf(memfs.New(1), "snapshots", opts))
	for i := range keys {
		w.edit(1, false, fmt.Sprint(i), crdt.Put, `{"a":"old","n":0,"long":"`+strings.Repeat("x", 200)+`"}`, false)
	}
	w.edit(1, false, "other", crdt.Put, `{"b":1}`, false)
	first := must(w.endEpoch().fold(t, shelf, nil))
	base := must(fetch(t, must(OpenShelf(memfs.New(2), "snapshots", opts)), first, nil))

	snap := first
	for range 3 {
		for i := range keys {
			writer := clock.WriterID(1 + w.IntN(4))
			w.edit(writer, false, fmt.Sprint(i), crdt.Patch, fmt.Sprintf(`{"%c":%d}`, 'a'+w.IntN(2), w.IntN(1000)), false)
			w.edit(writer, false, fmt.Sprint(i), crdt.Increment, `{"n":1}`, false)
		}
		snap = must(w.endEpoch().fold(t, shelf, snap))
	}
	built := must(fetch(t, base.shelf, snap, base))
	w.last.expect(t, snap)
	w.last.expect(t, built)
	if !slices.Equal(hotPlaces(snap), hotPlaces(first)) || !slices.Equal(hotPlaces(built), hotPlaces(base)) {
		t.Error("records were written again")
	}
	if c := built.Cursor(); c.Seek("7") {
		if stamp, _ := c.Stamp(); stamp != snap.ID().Number {
			t.Errorf("a document that epoch %d changed has the stamp %d", snap.ID().Number, stamp)
		}
	}
}

// Mostly short edits, with now and then one that makes a record take in its cells.
// Whichever epoch a disk has, the difference from it must give the same bytes.
func TestCellsFromEveryAncestor(t *testing.T) {
	const keys, fields = 12, 80
	for seed := range uint64(20) {
		w, shelf := newWorld(seed, keys), memShelf(memfs.New(seed))
		var steps []step
		var snaps []*Snapshot
		var snap *Snapshot
		for range 10 {
			for range w.IntN(6 * keys) {
				key, writer := fmt.Sprint("key/", w.IntN(1+w.IntN(keys))), clock.WriterID(1+w.IntN(4))
				switch field := w.IntN(1 + w.IntN(fields)); w.IntN(40) {
				case 0:
					w.edit(writer, false, key, crdt.Delete, "", false)
				case 1:
					w.randomEdit(key, crdt.Patch)
				case 2, 3, 4, 5, 6, 7, 8, 9:
					w.edit(writer, true, key, crdt.Increment, `{"f1":2}`, false)
				default:
					value := strings.Repeat("7", 1+w.IntN(2)*w.IntN(130))
					w.edit(writer, false, key, crdt.Patch, fmt.Sprintf(`{"f%d":%s}`, field, value), false)
				}
			}
			steps = append(steps, w.endEpoch())
			snap = must(w.last.fold(t, shelf, snap))
			snaps = append(snaps, snap)
			w.last.expect(t, snap)
		}
		for from := range snaps {
			for to := from + 1; to < len(snaps); to++ {
				_, base := diskWith(t, seed, snaps[from])
				built, err := fetch(t, base.shelf, snaps[to], base)
				if err != nil {
					t.Fatalf("seed %d, from epoch %d to %d: %v", seed, from+1, to+1, err)
				}
				steps[to].expect(t, built)
			}
		}
	}
}

func TestAWideDocumentOutgrowsItsCells(t *testing.T) {
	w, shelf := newWorld(1, 0), memShelf(memfs.New(1))
	set := func(from, to int, value string) {
		for i := from; i < to; i++ {
			w.edit(1, false, "wide", crdt.Patch, fmt.Sprintf(`{"f%d":%s}`, i, value), false)
		}
	}
	set(0, 60, "0")
	snap := must(w.endEpoch().fold(t, shelf, nil))
	_, base := diskWith(t, 1, snap)
	for from := 0; from < 60; from += 10 {
		set(from, from+10, strings.Repeat("7", 30))
		snap = must(w.endEpoch().fold(t, shelf, snap))
		w.last.expect(t, must(fetch(t, base.shelf, snap, base)))
		if size := snap.blocks[0].cells.rawBytes; size > docHeadBytes+maxDocCellBytes {
			t.Fatalf("one document has %d bytes of cells", size)
		}
	}
}

// A returning depot takes one range's blocks from several sources at once.
func TestADeltaIsTheSameFromEverySource(t *testing.T) {
	_, snaps := history(t, 2, 60, 4)
	_, base := diskWith(t, 1, snaps[1])
	built := must(fetch(t, base.shelf, snaps[3], base))
	for rng := range built.manifest.Ranges {
		if !bytes.Equal(must(built.Difference(t.Context(), rng, 1)), must(snaps[3].Difference(t.Context(), rng, 1))) {
			t.Fatalf("range %d differs", rng)
		}
	}
}

func TestAChangeIsThreeOrdinaryVarints(t *testing.T) {
	for width := range 65 {
		for _, v := range []uint64{1 << width, 1<<width - 1, 0xa5c3_96e1_7b2d_48f5 >> width} {
			want := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint([]byte{7}, uint64(uint32(v))), v), v/3)
			if got := appendChange([]byte{7}, uint32(v), clock.Seq(v), int64(v/3)); !slices.Equal(got, want) {
				t.Fatalf("%#x gave %x, want %x", v, got, want)
			}
		}
	}
}
