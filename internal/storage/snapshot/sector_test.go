package snapshot

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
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

// Nothing is swept while a fetch lasts, so a build that such an index stopped would fail for ever.
func TestAnUnreadableIndexOfAnAncestorDoesNotStopABuild(t *testing.T) {
	steps, snaps := history(t, 9, 60, 3)
	disk, base := diskWith(t, 9, snaps[0])
	must(fetch(t, base.shelf, snaps[1], base)).Close()
	shelf := must(OpenShelf(badSector{disk.Clone(), base.shelf.path(indexName(snaps[1].ID()))}, "snapshots", tiny))
	built, err := fetch(t, shelf, snaps[2], must(shelf.Open(base.ID())))
	check(t, err)
	steps[2].expect(t, built)
}
