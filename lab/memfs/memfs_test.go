package memfs

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, disk vfs.FS, name, text string) vfs.File {
	t.Helper()
	f, err := disk.Create(name)
	must(t, err)
	_, err = io.WriteString(f, text)
	must(t, err)
	return f
}

func contents(disk vfs.FS, name string) string {
	b, err := vfs.ReadAll(disk, name)
	if err != nil {
		return "missing"
	}
	return string(b)
}

func TestMemBehavesLikeTheRealThing(t *testing.T) {
	folder, lock, err := vfs.OS(t.TempDir() + "/new/data")
	must(t, err)
	defer lock.Close()
	for name, disk := range map[string]vfs.FS{"vfs.OS": folder, "FS": New(1)} {
		t.Run(name, func(t *testing.T) {
			_, createErr := disk.Create("d/x")
			_, openErr := disk.Open("x")
			_, listErr := disk.List("d")
			for i, err := range []error{createErr, openErr, listErr, disk.Remove("x"), disk.Rename("x", "y"), disk.SyncDir("d")} {
				if !errors.Is(err, fs.ErrNotExist) {
					t.Errorf("call %d on something missing: %v", i, err)
				}
			}

			must(t, disk.MkdirAll("d/sub"))
			old := write(t, disk, "d/b", "old")
			must(t, errors.Join(old.Sync(), write(t, disk, "d/b", "new").Close(), disk.Rename("d/b", "d/a"), disk.SyncDir("d")))
			b := make([]byte, 5)
			if n, err := old.ReadAt(b, 1); string(b[:n]) != "ld" || err != io.EOF {
				t.Errorf("a replaced file reads %q, %v", b[:n], err)
			}
			if names, _ := disk.List("d"); !slices.Equal(names, []string{"a", "sub"}) || contents(disk, "d/a") != "new" {
				t.Errorf("the folder has %v, and the file %q", names, contents(disk, "d/a"))
			}
			if must(t, old.Close()); !errors.Is(old.Close(), fs.ErrClosed) {
				t.Error("closed twice")
			}

			padded := write(t, disk, "padded", "a")
			must(t, errors.Join(padded.Pad(4), padded.Pad(2)))
			for _, want := range []string{"abc\xa5", "abcbc"} {
				_, err := padded.Write([]byte("bc"))
				if got := contents(disk, "padded"); got != want || err != nil {
					t.Errorf("a padded file reads %q, not %q: %v", got, want, err)
				}
			}
		})
	}
}

func TestFolderIsLocked(t *testing.T) {
	dir := t.TempDir()
	_, lock, err := vfs.OS(dir)
	must(t, err)
	if _, _, err := vfs.OS(dir); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("second open: %v", err)
	}
	must(t, lock.Close())
	_, lock, err = vfs.OS(dir)
	must(t, err)
	must(t, lock.Close())
}

func TestCrashKeepsWhatWasSyncedAndAnythingMayBefallTheRest(t *testing.T) {
	crash := func(seed uint64) (kept, unnamed string) {
		m := New(seed)
		f := write(t, m, "kept", "synced")
		must(t, errors.Join(f.Sync(), m.SyncDir("."), write(t, m, "unnamed", "x").Sync()))
		_, err := io.WriteString(f, "tail")
		must(t, err)
		if m.Crash(); f.Sync() == nil {
			t.Fatal("a handle outlived the crash")
		}
		return contents(m, "kept"), contents(m, "unnamed")
	}
	seen := map[string]bool{}
	for seed := range uint64(300) {
		kept, unnamed := crash(seed)
		if again, _ := crash(seed); !strings.HasPrefix(kept, "synced") || again != kept {
			t.Fatalf("seed %d: %q, then %q", seed, kept, again)
		}
		seen[kept], seen[unnamed] = true, true
	}
	for _, outcome := range []string{"synced", "syncedta", "syncedtail", "syncedt\x00il", "x", "missing"} {
		if !seen[outcome] {
			t.Errorf("never left %q", outcome)
		}
	}
}

func TestFailedSyncLosesDataEvenIfALaterOneSucceeds(t *testing.T) {
	m := New(1)
	f := write(t, m, "f", "ab")
	if m.FailSyncs(); !errors.Is(f.Sync(), ErrInjected) {
		t.Fatal("synced")
	}
	m.Heal()
	_, err := io.WriteString(f, "c")
	must(t, errors.Join(err, f.Sync(), m.SyncDir(".")))
	backup := m.Clone()
	m.Crash()
	backup.Crash()
	if contents(m, "f") != "\x00\x00c" || contents(backup, "f") != "abc" {
		t.Errorf("the disk has %q, and its clone %q", contents(m, "f"), contents(backup, "f"))
	}
}

func TestFullDiskTakesPartOfAWrite(t *testing.T) {
	m := New(1)
	m.SetCapacity(5)
	write(t, m, "other", "abc")
	f := write(t, m, "f", "")
	if n, err := io.WriteString(f, "defg"); n != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("wrote %d, %v", n, err)
	}
	must(t, m.Remove("other"))
	_, err := io.WriteString(f, "fg")
	must(t, err)
}

func TestSaveIsAllOrNothing(t *testing.T) {
	for seed := range uint64(200) {
		m := New(seed)
		must(t, vfs.Save(m, "f", 1, []byte("old")))
		m.FailFrom(1 + int(seed%7))
		saved := vfs.Save(m, "f", 1, []byte("new")) == nil
		m.Crash()
		if b, err := vfs.Load(m, "f", 1); string(b) != "new" && (saved || string(b) != "old") {
			t.Fatalf("seed %d: saved is %t, and it loads as %q, %v", seed, saved, b, err)
		}
	}
}

// unreadable is a disk whose every sector has gone bad.
type unreadable struct{ vfs.FS }

type unreadableFile struct{ vfs.File }

func (u unreadable) Open(name string) (vfs.File, error) {
	f, err := u.FS.Open(name)
	return unreadableFile{f}, err
}

func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestLoadTakesABadSectorForDamage(t *testing.T) {
	m := New(1)
	must(t, vfs.Save(m, "f", 1, []byte("body")))
	if _, err := vfs.Load(unreadable{m}, "f", 1); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestLoadRefusesDamageAndOtherVersions(t *testing.T) {
	m := New(1)
	must(t, vfs.Save(m, "f", 1, []byte("body")))
	if _, err := vfs.Load(m, "f", 2); !errors.Is(err, vfs.ErrVersion) {
		t.Errorf("another version: %v", err)
	}
	for bit := range uint64(8 * m.Used()) {
		c := m.Clone()
		must(t, c.FlipBit("f", bit))
		if _, err := vfs.Load(c, "f", 1); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("bit %d: %v", bit, err)
		}
	}
}
