package snapshot

import (
	"fmt"
	"runtime"
	"testing"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// BenchmarkAStartAndAFoldOfManyBlocks reports what each allocates, in copies of the blocks. The ranges that are read and dropped count too.
func BenchmarkAStartAndAFoldOfManyBlocks(b *testing.B) {
	const blocks = 100_000
	disk, _, err := vfs.OS(b.TempDir())
	check(b, err)
	opts, first := Options{Layout: Layout{BlockDocs: 1}, PackBytes: 1 << 20}, clock.Dot{Writer: 1, Seq: 1}
	entries, plan := must(crdt.Import([]byte(`{"n":1}`), first, 1)), epoch.Plan{Cut: clock.Vector{1: 1}}
	id := must(must(OpenShelf(disk, "snapshots", opts)).Import(b.Context(), epoch.Hash{7}, func(yield func(crdt.Doc, error) bool) {
		for i := 0; i < blocks && yield(crdt.Doc{Key: fmt.Sprintf("key/%07d", i), Entries: entries}, nil); {
			i++
		}
	}, plan)).ID()
	copies := func(unit string, do func()) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		do()
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/blocks/float64(unsafe.Sizeof(block{})), unit)
	}
	for b.Loop() {
		shelf := must(OpenShelf(disk, "snapshots", opts))
		var snap *Snapshot
		copies("copies/start", func() { snap = must(shelf.Open(id)) })
		copies("copies/fold", func() { must(shelf.Fold(b.Context(), snap, step{}.docs(), nil, plan)).Close() })
		check(b, shelf.Keep(only(id)))
		shelf.Close()
	}
}

func TestALongIndexIsStreamedOnlyIfBothCopiesAreSound(t *testing.T) {
	steps, snaps := history(t, 1, 300, 2)
	disk, snap := diskWith(t, 2, snaps[1])
	name := "snapshots/" + indexName(snap.ID())
	for i := -1; i < 20; i++ {
		harmed := disk.Clone()
		if at := disk.Written(name) * i / 20; i >= 0 {
			check(t, harmed.Zero(name, at, at+20))
		}
		shelf := memShelf(harmed)
		if _, _, streams := shelf.streamBlocks(shelf.listing(indexName(snap.ID()))); streams != (i < 0) {
			t.Fatalf("with damage %d, it streams: %v", i, streams)
		}
		opened := must(shelf.Open(snap.ID()))
		if opened.Damaged() != (i >= 0) || len(opened.blocks) != len(snap.blocks) {
			t.Fatalf("with damage %d, it has %d of %d blocks, and is damaged: %v", i, len(opened.blocks), len(snap.blocks), opened.Damaged())
		} else if i < 0 {
			steps[1].expect(t, opened)
		}
	}
}

func TestAFoldThatOutgrowsItsRoomKeepsEveryBlock(t *testing.T) {
	_, snaps := history(t, 1, 300, 1)
	all := snaps[0].blocks
	for _, expected := range []int{0, len(all) / 2, len(all)} {
		var g gathering
		g.expect(all[:expected])
		for i := range all[1:] {
			g.add(all[i : i+1])
		}
		if got := g.finish(all[len(all)-1:]); summarise(got) != summarise(all) {
			t.Errorf("with room for %d, it has %d of %d", expected, len(got), len(all))
		}
	}
}
