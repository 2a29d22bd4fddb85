package snapshot

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// TestFailureAtEveryStep goes from one epoch to another, each way that there
// is, with the power cut or one call failing at every step in turn.
func TestFailureAtEveryStep(t *testing.T) {
	steps, snaps := history(t, 5, 40, 2)
	old, target := snaps[0].ID(), snaps[1].ID()
	for name, advance := range map[string]func(*Snapshot) (*Snapshot, error){
		"fold":  func(base *Snapshot) (*Snapshot, error) { return steps[1].fold(t, base.shelf, base) },
		"build": func(base *Snapshot) (*Snapshot, error) { return fetch(t, base.shelf, snaps[1], base) },
		"twice": func(base *Snapshot) (*Snapshot, error) { // the second replaces the first
			snap, err := fetch(t, base.shelf, snaps[1], nil)
			if err != nil {
				return nil, err
			}
			snap.Close()
			return steps[1].fold(t, base.shelf, base)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const triesPerStep = 8 // crashes keep different things each time
			for n, reached := triesPerStep, true; reached; n++ {
				disk, base := diskWith(t, uint64(n), snaps[0])
				if powerCut := n%triesPerStep > 1; powerCut {
					disk.FailFrom(n / triesPerStep)
				} else {
					disk.FailAt(n / triesPerStep)
				}
				promised := old
				if snap, err := advance(base); err == nil {
					promised = snap.ID()
					snap.Close()
				}
				base.Close()
				kept := base.shelf.Keep(func(id epoch.ID) bool { return id.Number >= promised.Number })
				if reached = disk.Failed(); !reached && (kept != nil || promised != target) {
					t.Fatalf("failed with no fault: %v", kept)
				}

				disk.Crash()
				shelf := memShelf(disk)
				if !slices.Contains(shelf.Held(), promised) {
					t.Fatalf("step %d: epoch %s is lost", n/triesPerStep, promised)
				}
				for _, id := range shelf.Held() {
					snap, err := shelf.Open(id)
					check(t, err)
					steps[id.Number-1].expect(t, snap)
				}
				if promised == old {
					steps[1].expect(t, must(advance(must(shelf.Open(old)))))
				}
			}
		})
	}
}

func TestBuildResumesAfterACrash(t *testing.T) {
	steps, snaps := history(t, 7, 120, 1)
	disk := memfs.New(7)
	for crashes, missing := 0, len(snaps[0].Manifest().Ranges)+1; ; crashes++ {
		b := must(memShelf(disk).Build(t.Context(), snaps[0].Manifest(), nil))
		if len(b.Missing()) >= missing {
			t.Fatalf("no progress after %d crashes", crashes)
		}
		missing = len(b.Missing())
		must(fill(t, b, snaps[0], b.Missing()[:min(missing, 4)]))
		if missing <= 4 {
			steps[0].expect(t, must(b.Finish(t.Context())))
			return
		}
		disk.Crash()
	}
}

func TestFullDiskRecovers(t *testing.T) {
	steps, snaps := history(t, 8, 60, 2)
	disk, base := diskWith(t, 8, snaps[0])
	used := disk.Used()
	disk.SetCapacity(used + 2000)
	if _, err := steps[1].fold(t, base.shelf, base); err == nil || errors.Is(err, vfs.ErrDamaged) {
		t.Fatalf("fold on a full disk gave %v", err)
	}
	check(t, base.shelf.Keep(only(base.ID())))
	if disk.Used() != used {
		t.Fatalf("the failed fold left %d bytes", disk.Used()-used)
	}
	disk.SetCapacity(0)
	steps[1].expect(t, must(steps[1].fold(t, base.shelf, base)))
}

// TestDamageIsFoundAndRepaired flips a bit in each file, or removes it.
func TestDamageIsFoundAndRepaired(t *testing.T) {
	steps, snaps := history(t, 9, 60, 1)
	healthy, _ := diskWith(t, 9, snaps[0])
	id, random := snaps[0].ID(), newWorld(9, 0)
	for _, name := range healthy.Files() {
		for trial := range 10 {
			disk := healthy.Clone()
			removed := trial == 0 && strings.HasSuffix(name, packSuffix)
			if removed {
				check(t, disk.Remove(name))
			} else {
				check(t, disk.FlipBit(name, random.Uint64()))
			}
			shelf := memShelf(disk)
			snap, err := shelf.Open(id)
			if err == nil {
				for key, want := range steps[0].want {
					if got, err := snap.Get(key); !errors.Is(err, vfs.ErrDamaged) && !sameEntries(got, want) {
						t.Fatalf("%s: read %v, %v", name, got, err)
					}
				}
				if err = snap.Verify(t.Context()); !snap.Damaged() {
					t.Fatalf("%s: the snapshot is not marked", name)
				}
			}
			if !errors.Is(err, vfs.ErrDamaged) {
				t.Fatalf("%s: %v", name, err)
			}

			check(t, shelf.Keep(only(id)))
			b := must(shelf.Build(t.Context(), snaps[0].Manifest(), snap))
			if !removed && len(b.Missing()) > 1 {
				t.Fatalf("%s: one bit cost ranges %v", name, b.Missing())
			}
			check(t, shelf.Keep(func(epoch.ID) bool { return trial%2 == 0 })) // the builder needs no help to keep its files
			must(fill(t, b, snaps[0], b.Missing()))
			repaired := must(b.Finish(t.Context()))
			b.Close()
			check(t, shelf.Keep(only(id)))
			steps[0].expect(t, repaired)
			disk.Crash()
			steps[0].expect(t, must(memShelf(disk).Open(id)))
		}
	}
}

func TestKnownDamageIsNotInherited(t *testing.T) {
	steps, snaps := history(t, 10, 60, 2)
	healthy, _ := diskWith(t, 10, snaps[0])
	for i, name := range healthy.Files() {
		for trial := 0; trial < 6 && strings.HasSuffix(name, packSuffix); trial++ {
			disk := healthy.Clone()
			check(t, disk.FlipBit(name, uint64(i+7919*trial)))
			opts := tiny
			opts.MoveBytes = 1 // or moving the blocks would be what finds the damage
			base := must(must(OpenShelf(disk, "snapshots", opts)).Open(snaps[0].ID()))
			if err := base.Verify(t.Context()); !errors.Is(err, vfs.ErrDamaged) {
				t.Fatal(err)
			}
			b := must(base.shelf.Build(t.Context(), snaps[1].Manifest(), base))
			for _, rng := range b.Missing() {
				if _, err := fill(t, b, snaps[1], []int{rng}); errors.Is(err, vfs.ErrDamaged) {
					must(fill(t, b, snaps[1], []int{rng}))
				}
			}
			steps[1].expect(t, must(b.Finish(t.Context())))
			if folded, err := steps[1].fold(t, base.shelf, base); !errors.Is(err, vfs.ErrDamaged) {
				check(t, err)
				steps[1].expect(t, folded)
			}
		}
	}
}
