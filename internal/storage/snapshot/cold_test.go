package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// churned is three epochs of one block, whose long values share a part at first.
// The second epoch creates a document among them and deletes the one that holds
// gone, and the third edits a short value.
func churned(t *testing.T) (steps []step, snaps []*Snapshot, gone string) {
	w := newWorld(1, 0)
	shelf := must(OpenShelf(memfs.New(1), "snapshots", Options{Layout: Layout{BlockDocs: 1000, ColdBytes: 64 << 10}}))
	create := func(key string) string {
		var noise strings.Builder
		for range 100 {
			fmt.Fprintf(&noise, "%016x", w.Uint64())
		}
		w.edit(1, false, key, crdt.Put, `{"a":"`+noise.String()+`"}`, false)
		return noise.String()
	}
	var parent *Snapshot
	endEpoch := func() {
		s := w.endEpoch()
		parent = must(s.fold(t, shelf, parent))
		steps, snaps = append(steps, s), append(snaps, parent)
	}
	for i := range 20 {
		if value := create(fmt.Sprintf("k%02d", i)); i == 12 {
			gone = value
		}
	}
	endEpoch()
	create("k05.1")
	w.edit(1, false, "k12", crdt.Delete, "", false)
	endEpoch()
	w.edit(1, false, "k00", crdt.Patch, `{"b":1}`, false)
	endEpoch()
	return steps, snaps, gone
}

// holdsText reports whether any part that the blocks refer to has the text.
func holdsText(r *reader, blocks []block, text string) bool {
	for i := range blocks {
		for _, x := range append([]extent{blocks[i].hot.whole()}, blocks[i].cold...) {
			if strings.Contains(must(r.raw(&x.part, nil)), text) {
				return true
			}
		}
	}
	return false
}

func TestBuildLeavesNeighboursAloneAndFoldTidies(t *testing.T) {
	steps, snaps, gone := churned(t)
	disk, base := diskWith(t, 1, snaps[0])
	before := disk.Used()
	base.shelf.opts.MoveBytes = 1
	b := must(base.shelf.Build(t.Context(), snaps[1].Manifest(), base))
	must(fill(t, b, snaps[1], b.Missing()))
	if stored := disk.Used() - before; stored > 5000 || !holdsText(b.newReader(t.Context()), b.verified(0), gone) {
		t.Fatalf("one document of 1,600 bytes took %d to store", stored)
	}
	built := must(b.Finish(t.Context()))
	steps[1].expect(t, built)

	if _, copied := diskWith(t, 2, built); holdsText(copied.bulkReader(t.Context()), copied.blocks, gone) {
		t.Fatal("a deleted value was sent to a peer")
	}

	base.shelf.opts.MoveBytes = 100_000 // too little for emptying the pack
	folded := must(steps[2].fold(t, base.shelf, built))
	steps[2].expect(t, folded)
	if folded.ID() != snaps[2].ID() || len(folded.blocks[0].cold) != 1 || holdsText(folded.bulkReader(t.Context()), folded.blocks, gone) {
		t.Fatalf("the fold left epoch %s in %v", folded.ID(), folded.blocks[0].cold)
	}
}

func TestSmallBuildKeepsNoDeletedValue(t *testing.T) {
	steps, snaps, gone := churned(t)
	_, base := diskWith(t, 1, snaps[0])
	built := must(fetch(t, base.shelf, snaps[1], base))
	if steps[1].expect(t, built); holdsText(built.bulkReader(t.Context()), built.blocks, gone) {
		t.Fatal("the deleted value is still there")
	}
}

// Memory can go bad between hashing a value and taking its part's checksum.
func TestWrongValueWithARightChecksumIsFound(t *testing.T) {
	steps, snaps, gone := churned(t)
	snap, j := snaps[0], snaps[0].shelf.startJob()
	x := &snap.blocks[0].cold[0]
	wrong := bytes.Replace([]byte(must(snap.bulkReader(t.Context()).value(*x))), []byte(gone[:16]), slices.Repeat([]byte("x"), 16), 1)
	*x = j.cold.compress(wrong, column.Fast, nil).whole()
	check(t, j.flush())

	if _, err := fetch(t, memShelf(memfs.New(1)), snap, nil); !errors.Is(err, ErrMismatch) {
		t.Errorf("a peer got %v", err)
	}
	if err := snap.Verify(t.Context()); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("verifying gave %v", err)
	}
	if _, err := steps[2].fold(t, snap.shelf, snap); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("folding gave %v", err)
	}
}
