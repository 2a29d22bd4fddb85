package snapshot

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// sparselyEdited is five epochs of 600 documents. The second gives all of them cells,
// and each later one edits, creates and deletes a few in every block.
func sparselyEdited(t testing.TB) (steps []step, snaps []*Snapshot) {
	w := newWorld(1, 0)
	shelf := must(OpenShelf(memfs.New(1), "snapshots", Options{}))
	var parent *Snapshot
	for round := range 5 {
		for i := range 600 {
			key := fmt.Sprintf("k%03d", i)
			created := fmt.Sprintf(`{"a":0,"id":"%x","text":"%x%x%x"}`, w.Uint64(), w.Uint64(), w.Uint64(), w.Uint64())
			switch {
			case round == 0:
				w.edit(1, false, key, crdt.Put, created, false)
			case round == 1 || i%20 == round:
				w.edit(1, false, key, crdt.Patch, fmt.Sprintf(`{"a":%d}`, w.Uint64()), false)
			case i%40 == round+5:
				w.edit(1, false, key, crdt.Delete, "", false)
			case i%40 == round+30:
				w.edit(1, false, key+".1", crdt.Put, created, false)
			}
		}
		s := w.endEpoch()
		parent = must(s.fold(t, shelf, parent))
		steps, snaps = append(steps, s), append(snaps, parent)
	}
	return steps, snaps
}

// patchedDisk holds only the third of those epochs, which it has built on the second.
func patchedDisk(t testing.TB, snaps []*Snapshot) (disk *memfs.FS, built *Snapshot, written int64) {
	disk = memfs.New(1)
	opts := Options{MoveBytes: 1} // or a snapshot this small would be copied whole, for tidiness
	shelf := must(OpenShelf(disk, "snapshots", opts))
	base := must(fetch(t, shelf, snaps[1], nil))
	before := shelf.DiskBytes()
	must(fetch(t, shelf, snaps[2], base)).Close()
	written = shelf.DiskBytes() - before
	base.Close()
	check(t, shelf.Keep(only(snaps[2].ID())))
	disk.Crash()
	return disk, must(must(OpenShelf(disk, "snapshots", opts)).Open(snaps[2].ID())), written
}

func TestARebuildWritesLittleMoreThanWhatChanged(t *testing.T) {
	steps, snaps := sparselyEdited(t)
	_, built, written := patchedDisk(t, snaps)
	if whole := built.shelf.DiskBytes(); written > whole/4 {
		t.Errorf("a tenth of the documents changed, and %d bytes of %d were written", written, whole)
	}
	steps[2].expect(t, built)

	// Whatever can be done with a snapshot can be done with a patched one.
	_, copied := diskWith(t, 2, built)
	steps[2].expect(t, copied)
	steps[4].expect(t, must(fetch(t, built.shelf, snaps[4], built)))
	built.shelf.opts.MoveBytes = 1 << 30
	folded := must(steps[3].fold(t, built.shelf, built))
	if steps[3].expect(t, folded); folded.ID() != snaps[3].ID() {
		t.Errorf("the fold gave %s, want %s", folded.ID(), snaps[3].ID())
	}
}

func TestDamageBeneathAPatchIsFoundAndRepaired(t *testing.T) {
	steps, snaps := sparselyEdited(t)
	for kind := range 3 {
		disk, built, _ := patchedDisk(t, snaps)
		var base place
		for i := 0; base.pack == 0; i++ {
			base = built.blocks[i].patchables()[kind].base
		}
		check(t, disk.Zero(built.shelf.path(base.pack.packName()), int(base.offset), int(base.offset+base.bytes)))
		if err := built.Verify(t.Context()); !errors.Is(err, vfs.ErrDamaged) {
			t.Fatalf("verifying gave %v", err)
		}
		if _, err := steps[3].fold(t, built.shelf, built); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("folding gave %v", err)
		}
		steps[2].expect(t, must(fetch(t, built.shelf, snaps[2], built)))
	}
}

// A block without long values has the zero part for their hashes, and so has a reader that has read
// nothing. Text left over from the range before once passed for that part, and became a patch's base.
func TestAReaderThatHasForgottenOffersNoBase(t *testing.T) {
	_, snaps := sparselyEdited(t)
	r := snaps[1].bulkReader(t.Context())
	at := slices.IndexFunc(snaps[1].blocks, func(b block) bool { return b.valueHashes.rawBytes > 0 })
	must(r.value(snaps[1].blocks[at].valueHashes.whole()))
	if r.forget(); r.coldText != "" {
		t.Errorf("%d bytes pass for the text of part %v", len(r.coldText), r.coldOf)
	}
}

func FuzzPatch(f *testing.F) {
	_, snaps := sparselyEdited(f)
	_, built, _ := patchedDisk(f, snaps)
	for _, b := range built.blocks {
		if b.cells.isPatch() {
			f.Add(must(built.bulkReader(f.Context()).stored(&b.cells.part))[1:], uint16(b.cells.rawBytes))
		}
	}
	f.Fuzz(func(t *testing.T, patch []byte, size uint16) {
		text, err := built.bulkReader(t.Context()).unpatch(&part{rawBytes: uint32(size)}, append([]byte{patchForm}, patch...), nil)
		if err == nil && len(text) != int(size) {
			t.Fatalf("got %d bytes, want %d", len(text), size)
		}
	})
}
