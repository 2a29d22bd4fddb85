package snapshot

import (
	"errors"
	"runtime"
	"strings"
	"testing"
	"weak"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// aged folds so many epochs in which only other keys are written, by 200 writers. It returns the last, and the cuts by number.
func aged(t *testing.T, shelf *Shelf, epochs int, format func(number int) epoch.Format, each func(parent, child *Snapshot)) (*Snapshot, []clock.Vector) {
	cuts := []clock.Vector{{}, {1: 1}}
	snap := must(shelf.Import(t.Context(), epoch.Hash{7}, step{}.docs(), epoch.Plan{Cut: cuts[1], Format: format(1)}))
	for number := 2; number <= epochs; number++ {
		cut := cuts[number-1].Clone()
		for w := range clock.WriterID(200) {
			cut[w+1] += 5000 + clock.Seq(number)*clock.Seq(w)%3000
		}
		child := must(shelf.Fold(t.Context(), snap, step{}.docs(), nil, epoch.Plan{Cut: cut, Format: format(number)}))
		each(snap, child)
		snap.Close()
		snap, cuts = child, append(cuts, cut)
	}
	return snap, cuts
}

func newest(int) epoch.Format { return NewestFormat }

func TestAManifestDoesNotGrowWithThePastCuts(t *testing.T) {
	const epochs = 120
	for _, convertsAt := range []int{0, 50} {
		var sizes []int
		whole := 0
		format := func(number int) epoch.Format {
			if number < convertsAt {
				return epoch.Format10
			}
			return epoch.Format11
		}
		last, cuts := aged(t, memShelf(memfs.New(1)), epochs, format, func(parent, child *Snapshot) {
			m := child.Manifest()
			sizes = append(sizes, len(m.Cuts.Encoded(m.Cuts.Len())))
			if string(parent.Manifest().Complete(m.Abridge(parent.Manifest().Held()))) != string(m.Encode()) {
				whole++
			}
		})
		if most := 200 * (11 + 2*2*tiny.Layout.BlockDocs); sizes[len(sizes)-1] > most || whole > 0 {
			t.Errorf("its cuts have %v bytes, and may have %d. %d could not be abridged", sizes, most, whole)
		}
		_, fetched := diskWith(t, 2, last)
		for number := 0; number < epochs; number += 7 {
			if first, _ := fetched.Cuts().FirstBeyond(cuts[number]); first != number+1 || fetched.Misreads() > 0 {
				t.Fatalf("the first cut beyond %d is %d: %v", number, first, fetched.Misread(0))
			}
		}
	}
}

func TestAnOldSwarmsEpochDoesNotKeepItsAncestorsInMemory(t *testing.T) {
	shelf := memShelf(memfs.New(1))
	var ancestors []weak.Pointer[Snapshot]
	last, _ := aged(t, shelf, 20, newest, func(parent, _ *Snapshot) { ancestors = append(ancestors, weak.Make(parent)) })
	check(t, shelf.Keep(func(id epoch.ID) bool { return id == last.ID() }))
	runtime.GC()
	for _, p := range ancestors {
		if old := p.Value(); old != nil {
			t.Errorf("epoch %s is still there", old.ID())
		}
	}
	if last.Cuts().Sealed() == 0 {
		t.Error("no cut has been sealed")
	}
}

func TestASealedCutThatCannotBeReadIsCounted(t *testing.T) {
	last, _ := aged(t, memShelf(memfs.New(1)), 20, newest, func(_, _ *Snapshot) {})
	disk, snap := diskWith(t, 2, last)
	for _, name := range disk.Files() {
		if strings.HasSuffix(name, packSuffix) {
			check(t, disk.Zero(name, 0, disk.Written(name)))
		}
	}
	snap = must(memShelf(disk).Open(snap.ID()))
	if snap.Cuts().Course(7, snap.Cuts().Len()-2); snap.Misreads() > 0 {
		t.Error("a recent cut was read from the disk")
	}
	if snap.Cuts().Course(7, 0); !errors.Is(snap.Misread(0), vfs.ErrDamaged) || !snap.Damaged() {
		t.Errorf("the failure is %v", snap.Misread(0))
	}
}
