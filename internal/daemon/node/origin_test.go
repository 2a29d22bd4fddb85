package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/memfs"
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
		if got := loadOrigin(disk).Origin; got != want {
			t.Errorf("%s has origin %d, not %d", what, got, want)
		}
	}
	dir := t.TempDir()
	first, second := open(dir), open(t.TempDir())
	expect("a folder with no mark", first, catchup.Copied)
	for _, o := range []catchup.Origin{catchup.Copied, catchup.Unwitnessed, catchup.Original} {
		check(saveOrigin(first, o))
		expect("a marked folder", first, o)
	}
	check(os.Remove(witnessOf(first.Identity(originFile))))
	expect("a folder whose machine has rebooted", first, catchup.Unwitnessed)
	check(saveOrigin(first, catchup.Original))
	image := filepath.Join(dir, "image") // which keeps the file's identity, as one of the disk does
	check(os.Link(filepath.Join(dir, originFile), image))
	check(saveOrigin(first, catchup.Original))
	check(os.Rename(image, filepath.Join(dir, originFile)))
	expect("a disk that is put back under a running machine", first, catchup.Unwitnessed)

	mark, err := vfs.ReadAll(first, originFile)
	check(err)
	check(vfs.Replace(second, originFile, mark))
	expect("a copy", second, catchup.Copied)

	check(saveOrigin(first, catchup.Original))
	check(os.WriteFile(filepath.Join(dir, originFile), mark, 0o600))
	expect("a folder with an older copy written over it", first, catchup.Copied)
}

func TestWhatAStartMakesOfItsFolder(t *testing.T) {
	dir := t.TempDir()
	disk, unlock, err := vfs.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer unlock.Close()
	expect := func(what string, prepared error, neverPutBack bool, want catchup.Origin, ranSince bool) {
		t.Helper()
		var rc replica.Config
		if err := errors.Join(prepared, traceOrigin(Config{DataDir: dir, NeverPutBack: neverPutBack}, disk, &rc)); err != nil || rc.Origin != want || rc.RanSinceCopied != ranSince {
			t.Errorf("%s has origin %d, and has run since it was copied: %t. %v", what, rc.Origin, rc.RanSinceCopied, err)
		}
	}
	expect("a rebooted machine", saveOrigin(disk, catchup.Unwitnessed), false, catchup.Unwitnessed, true)
	expect("one that is never put back", nil, true, catchup.Original, true)
	file := filepath.Join(dir, originFile)
	upgraded := map[bool]catchup.Origin{false: catchup.Unwitnessed}[runtime.GOOS == "linux"]
	expect("an upgrade", os.WriteFile(file, fmt.Appendf(nil, originFormat, disk.Identity(originFile), 0), 0o600), false, upgraded, true)
	expect("a disk that is put back to before its upgrade", nil, false, catchup.Unwitnessed, true)
	expect("a second upgrade", os.Chtimes(file, time.Time{}, time.Now().Add(time.Second)), false, upgraded, true)
	expect("an upgrade with a reboot", errors.Join(os.RemoveAll(upgradeOf(disk)), os.Chtimes(file, time.Time{}, time.Unix(1, 0))), false, catchup.Unwitnessed, true)
	expect("a copy that has run", saveOrigin(disk, catchup.Copied), true, catchup.Copied, true)

	lanes := filepath.Join(dir, LaneDir, LaneStoreDir, originFile)
	expect("a new copy", errors.Join(os.Remove(file), os.MkdirAll(filepath.Dir(lanes), 0o700), os.WriteFile(lanes, nil, 0o600)), true, catchup.Copied, false)
	if _, err := os.Stat(lanes); err == nil {
		t.Error("its lane passes for an original")
	}
}

func TestAnOriginThatCannotBeReadIsNoCopy(t *testing.T) {
	disk := memfs.New(rand.Uint64())
	if err := errors.Join(saveOrigin(disk, catchup.Unwitnessed), disk.SpoilSector(originFile, 0)); err != nil {
		t.Fatal(err)
	}
	if loadOrigin(disk).Origin == catchup.Copied {
		t.Error("it is taken for one")
	}
}
