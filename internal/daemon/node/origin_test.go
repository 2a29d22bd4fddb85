package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

func TestAFolderShowsWhetherItIsACopy(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(dir string) vfs.FS {
		disk, unlock, err := vfs.OS(dir)
		check(err)
		t.Cleanup(func() { unlock.Close() })
		return disk
	}
	expect := func(what string, disk vfs.FS, want catchup.Origin) {
		t.Helper()
		if got := loadOrigin(disk); got != want {
			t.Errorf("%s has origin %d, not %d", what, got, want)
		}
	}
	dir := t.TempDir()
	first, second := open(dir), open(t.TempDir())
	expect("a folder with no mark", first, catchup.Copied)
	for _, o := range []catchup.Origin{catchup.Copied, catchup.Original} {
		check(saveOrigin(first, o))
		expect("a marked folder", first, o)
	}
	mark, err := vfs.ReadAll(first, originFile)
	check(err)
	check(vfs.Replace(second, originFile, mark))
	expect("a copy", second, catchup.Copied)

	check(saveOrigin(first, catchup.Original))
	check(os.WriteFile(filepath.Join(dir, originFile), mark, 0o600))
	expect("a folder with an older copy written over it", first, catchup.Copied)
}
