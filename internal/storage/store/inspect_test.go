package store_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func noError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func plainConfig(disk vfs.FS, writer clock.WriterID) store.Config {
	return store.Config{
		FS: disk, Name: "oslo", Writer: writer, Now: time.Now, Wall: time.Now,
		Applied: func([]crdt.Span) {}, Log: slog.New(slog.DiscardHandler),
	}
}

// usedDisk has something in every kind of file.
func usedDisk(t *testing.T) *memfs.FS {
	disk, founder := memfs.New(1), clock.Dot{Writer: 1, Seq: 1}
	_, err := store.Init(t.Context(), plainConfig(disk, 1), epoch.Hash{1}, func(yield func(crdt.Doc, error) bool) {
		entries, err := crdt.Import([]byte(`{"note":"`+strings.Repeat("long ", 9)+`"}`), founder, 1)
		yield(crdt.Doc{Key: "crane/0", Entries: entries}, err)
	}, founder)
	noError(t, err)
	s, err := store.Open(t.Context(), plainConfig(disk, 2))
	noError(t, err)
	for i := range 2 {
		noError(t, s.Checkpoint(t.Context()))
		_, err = s.Write([]api.Edit{{Op: api.Increment, Key: "crane/0", Doc: []byte(`{"moves":1}`)}}, fmt.Sprint(i))
		noError(t, err)
	}
	noError(t, s.Close())
	return disk
}

// inspect returns the parts that failed, and requires that nothing was written.
func inspect(t *testing.T, disk *memfs.FS) (failed []string, all error) {
	t.Helper()
	before := disk.Ops()
	_, err := store.Inspect(t.Context(), disk, func(f store.Finding) {
		if f.Err != nil {
			failed, all = append(failed, f.Part), errors.Join(all, f.Err)
		}
	})
	if disk.Ops() != before {
		t.Fatal("inspecting changed the disk")
	}
	return failed, errors.Join(all, err)
}

func partOf(file string) string {
	switch dir, _, _ := strings.Cut(strings.TrimSuffix(file, ".copy"), "/"); {
	case path.Ext(file) == ".mirror", dir == "ends":
		return "log"
	case dir == "ledger":
		return "own-writes"
	case dir == "snapshots":
		return "snapshot"
	default:
		return dir
	}
}

func isALog(file string) bool {
	return strings.HasPrefix(file, "log/") || strings.HasPrefix(file, "ledger/")
}

// syncMarkerBytes is the size of a log's last frame, in which a few flipped bits are simply put right.
const syncMarkerBytes = 23

func TestInspectNamesThePartOfAnyFlippedBit(t *testing.T) {
	sound := usedDisk(t)
	_, err := inspect(t, sound)
	noError(t, err)
	var parts []string
	for _, file := range sound.Files() {
		parts = append(parts, partOf(file))
		b, err := vfs.ReadAll(sound, file)
		noError(t, err)
		if isALog(file) {
			b = b[:sound.Written(file)-syncMarkerBytes]
		}
		for i := range b {
			disk := sound.Clone()
			noError(t, disk.FlipBit(file, uint64(8*i+i%8)))
			if failed, err := inspect(t, disk); !slices.Equal(failed, []string{partOf(file)}) || !errors.Is(err, vfs.ErrDamaged) {
				t.Fatalf("byte %d of %s: %v failed: %v", i, file, failed, err)
			}
		}
	}
	if got := strings.Join(slices.Compact(parts), " "); got != "log own-writes log overlay receipts snapshot superblock" {
		t.Errorf("the disk has only: %s", got)
	}
	if _, err := inspect(t, memfs.New(1)); !errors.Is(err, store.ErrEmpty) {
		t.Errorf("an empty disk: %v", err)
	}
}

func TestChangesWithNoSuperblockAreRefusedAndKept(t *testing.T) {
	for _, only := range []string{"overlay", "own-writes", "log"} {
		disk := usedDisk(t)
		for _, file := range disk.Files() {
			if partOf(file) != only {
				noError(t, disk.Remove(file))
			}
		}
		before := disk.Ops()
		_, opened := store.Open(t.Context(), plainConfig(disk, 3))
		_, founded := store.Init(t.Context(), plainConfig(disk, 3), epoch.Hash{2}, nil, clock.Dot{})
		_, inspected := inspect(t, disk)
		for _, err := range []error{opened, founded, inspected} {
			if !errors.Is(err, commitlog.ErrNoSuperblock) || disk.Ops() != before {
				t.Errorf("with only the %s: %v, and %d writes", only, err, disk.Ops()-before)
			}
		}
	}
}

func TestANodeThatNeverJoinedStartsAgain(t *testing.T) {
	disk := memfs.New(1)
	for writer := range clock.WriterID(3) {
		s, err := store.Open(t.Context(), plainConfig(disk, writer+1))
		noError(t, err)
		noError(t, s.Close())
	}
}

// relabel gives a file version 200, and mends its checksum. It returns false for
// a file that has no version of its own.
func relabel(t *testing.T, disk vfs.FS, file string) bool {
	b, err := vfs.ReadAll(disk, file)
	noError(t, err)
	le := binary.LittleEndian
	var body, sum []byte
	switch end := len(b); {
	case path.Ext(file) == ".table":
		body, sum = b[end-8-int(le.Uint32(b[end-8:])):end-8], b[end-4:]
	case path.Ext(file) == ".index":
		body, sum = b[12:12+le.Uint32(b[4:])], b[8:]
	case !isALog(file) && path.Ext(file) != ".pack": // package wal tests the logs'
		noError(t, vfs.Save(disk, file, 200, b[1:end-4]))
		return true
	default:
		return false
	}
	body[0] = 200
	le.PutUint32(sum, vfs.Checksum(body))
	f, err := disk.Create(file)
	noError(t, err)
	_, err = f.Write(b)
	noError(t, errors.Join(err, f.Close()))
	return true
}

func TestALaterVersionIsRefusedAndNotRepaired(t *testing.T) {
	sound, tried := usedDisk(t), 0
	for _, file := range sound.Files() {
		disk := sound.Clone()
		if !relabel(t, disk, file) {
			continue
		}
		tried++
		refused := func(err error) bool {
			return errors.Is(err, vfs.ErrVersion) && strings.Contains(err.Error(), "unknown format version 200")
		}
		if _, err := inspect(t, disk); !refused(err) {
			t.Errorf("inspect with a later %s: %v", file, err)
		}
		if _, err := store.Open(t.Context(), plainConfig(disk, 3)); !refused(err) {
			t.Errorf("open with a later %s: %v", file, err)
		}
		if !slices.Equal(disk.Files(), sound.Files()) {
			t.Errorf("a later %s left the files %v", file, disk.Files())
		}
	}
	if tried < 6 {
		t.Errorf("only %d files were tried", tried)
	}
}

// Skipping it would not do: later writes may build on it, and no other node need have it.
func TestARunOfAnotherVersionIsRefusedAndNotRepaired(t *testing.T) {
	disk := usedDisk(t)
	s, err := store.Open(t.Context(), plainConfig(disk, 3))
	noError(t, err)
	run := unpacked(t, edits(7, 10))
	run.Outline.Packed = "\x02" + run.Outline.Packed[1:]
	noError(t, s.Apply([]crdt.Span{run}))
	_, err = s.Write([]api.Edit{{Op: api.Increment, Key: "crane/0", Doc: []byte(`{"moves":1}`)}}, "")
	noError(t, errors.Join(err, s.Close()))

	files := disk.Files()
	_, inspected := inspect(t, disk)
	_, opened := store.Open(t.Context(), plainConfig(disk, 4))
	for _, err := range []error{inspected, opened} {
		if !errors.Is(err, vfs.ErrVersion) || !strings.Contains(err.Error(), "unknown format version 2") {
			t.Errorf("got %v", err)
		}
	}
	if !slices.Equal(disk.Files(), files) {
		t.Errorf("it left the files %v", disk.Files())
	}
}

func TestAFolderOfTheFirstReleaseIsRefusedAndKept(t *testing.T) {
	disk := memfs.New(1)
	disk.Replace("anchor", []byte("\x01whatever it held"))
	_, opened := store.Open(t.Context(), plainConfig(disk, 3))
	_, founded := store.Init(t.Context(), plainConfig(disk, 3), epoch.Hash{2}, nil, clock.Dot{})
	_, inspected := inspect(t, disk)
	for _, err := range []error{opened, founded, inspected} {
		if !errors.Is(err, commitlog.ErrFirstFormat) || disk.Ops() != 0 {
			t.Errorf("%v, and %d writes", err, disk.Ops())
		}
	}
}
