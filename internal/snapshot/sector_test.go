package snapshot

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"tideline/internal/vfs"
)

// badSector is a disk that cannot read the first byte of one file.
type badSector struct {
	vfs.FS
	name string
}

type badSectorFile struct{ vfs.File }

func (d badSector) Open(name string) (vfs.File, error) {
	f, err := d.FS.Open(name)
	if err == nil && name == d.name {
		f = badSectorFile{f}
	}
	return f, err
}

func (f badSectorFile) ReadAt(b []byte, offset int64) (int, error) {
	if offset == 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestAnUnreadableSectorIsRepaired(t *testing.T) {
	steps, snaps := history(t, 9, 60, 1)
	healthy, _ := diskWith(t, 9, snaps[0])
	for _, name := range healthy.Files() {
		if !strings.HasSuffix(name, packSuffix) {
			continue
		}
		shelf := must(OpenShelf(badSector{healthy.Clone(), name}, "snapshots", tiny))
		snap := must(shelf.Open(snaps[0].ID()))
		if err := snap.Verify(t.Context()); !errors.Is(err, vfs.ErrDamaged) || !snap.Damaged() {
			t.Fatalf("%s: not taken for damage: %v", name, err)
		}
		repaired := must(fetch(t, shelf, snaps[0], snap))
		check(t, repaired.Verify(t.Context()))
		steps[0].expect(t, repaired)
	}
}
