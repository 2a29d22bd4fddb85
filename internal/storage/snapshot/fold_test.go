package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestFoldAgreesWithAPlainMap(t *testing.T) {
	for seed := range uint64(8) {
		steps, snaps := history(t, seed, 50, 8)
		for i, s := range steps {
			s.expect(t, snaps[i])
			var digest crdt.Digest
			for key, entries := range s.want {
				digest = digest.Add(must(crdt.DigestChange(key, crdt.Resolve(nil, crdt.Committed(s.cut)), crdt.Resolve(entries, crdt.Committed(s.cut)), nil)))
			}
			m := must(DecodeManifest(snaps[i].Manifest().Encode(), snaps[i].ID()))
			if m.Digest != digest || i > 0 && !m.Descends(snaps[0].ID()) {
				t.Fatalf("seed %d, epoch %d: digest %s, want %s; ancestors %v", seed, i+1, m.Digest, digest, m.Ancestors)
			}
		}
	}
}

func TestCursorMovesLikeASortedList(t *testing.T) {
	for seed := range uint64(10) {
		steps, snaps := history(t, seed, 60, 3)
		s, c, random := steps[2], snaps[2].Cursor(), newWorld(seed, 0)
		keys := slices.Sorted(maps.Keys(s.want))
		at, ok := len(keys), false
		for range 400 {
			key := fmt.Sprintf("key/%03d", random.IntN(65))
			switch move := random.IntN(3); {
			case move == 0 && ok:
				at, ok = at+1, c.Next()
			case move == 1:
				at, _ = slices.BinarySearch(keys, key)
				for at < len(keys) && !crdt.Resolve(s.want[keys[at]], crdt.Committed(s.cut)).Unsettled() {
					at++
				}
				ok = c.NextUnsettled(key)
			default:
				at, _ = slices.BinarySearch(keys, key)
				ok = c.Seek(key)
			}
			if ok != (at < len(keys)) || ok && (c.Key() != keys[at] || len(c.Entries()) != len(s.want[keys[at]])) {
				t.Fatalf("seed %d: cursor is on %q (%v, %v), want number %d of %v", seed, c.Key(), ok, c.Err(), at, keys)
			}
		}
	}
}

func TestHashDoesNotDependOnTheDisk(t *testing.T) {
	for seed := range uint64(8) {
		steps, snaps := history(t, seed, 50, 8)
		disk := memfs.New(seed)
		var id epoch.ID
		for i, s := range steps {
			// Each epoch meets a restart and other sizes, and every third is fetched.
			opts := Options{PackBytes: 300 << i, MoveBytes: 1 + 5000*(i%4)}
			if i == 0 {
				opts.Layout = tiny.Layout
			}
			shelf := must(OpenShelf(disk, "snapshots", opts))
			snap, _ := shelf.Open(id)
			var next *Snapshot
			if i%3 == 2 {
				next = must(fetch(t, shelf, snaps[i], snap))
			} else {
				next = must(s.fold(t, shelf, snap))
			}
			if id = next.ID(); id != snaps[i].ID() {
				t.Fatalf("seed %d: made epoch %s, want %s", seed, id, snaps[i].ID())
			}
			if snap != nil {
				snap.Close()
			}
			check(t, shelf.Keep(only(id)))
			s.expect(t, next)
			disk.Crash()
		}
	}
}

func TestFoldRefusesBadInput(t *testing.T) {
	steps, snaps := history(t, 1, 20, 2)
	shelf, broken := snaps[0].shelf, errors.New("the overlay is unreadable")
	for name, changes := range map[string]func(func(crdt.Doc, error) bool){
		"out of order": func(yield func(crdt.Doc, error) bool) {
			_ = yield(crdt.Doc{Key: "b"}, nil) && yield(crdt.Doc{Key: "a"}, nil)
		},
		broken.Error(): func(yield func(crdt.Doc, error) bool) { yield(crdt.Doc{}, broken) },
	} {
		if _, err := shelf.Fold(t.Context(), snaps[1], changes, nil, epoch.Plan{Cut: steps[1].cut}); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("got %v, want %q", err, name)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := shelf.Fold(ctx, snaps[1], step{}.docs(), nil, epoch.Plan{Cut: steps[1].cut}); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled fold gave %v", err)
	}
	if held := shelf.Held(); len(held) != 2 {
		t.Errorf("the shelf holds %v", held)
	}
}

func TestDeletedValuesLeaveTheDisk(t *testing.T) {
	const secret = "QxZ7-kept-nowhere-else-Wj3v9KpL2mNb8RtY5"
	w, disk := newWorld(1, 40), memfs.New(1)
	shelf := memShelf(disk)
	onDisk := func() bool {
		return slices.ContainsFunc(disk.Files(), func(name string) bool { return bytes.Contains(must(vfs.ReadAll(disk, name)), []byte(secret)) })
	}
	w.edit(1, false, "z", crdt.Put, `{"a":"`+secret+`"}`, false)
	for i := range 8 { // too long to share a cold part with the secret
		w.edit(1, false, fmt.Sprint("y", i), crdt.Put, `{"a":"`+strings.Repeat("y", 800)+`"}`, false)
	}
	first := must(w.next(80).fold(t, shelf, nil))
	w.edit(1, false, "z", crdt.Delete, "", false)
	last := w.endEpoch()
	second := must(last.fold(t, shelf, first))

	check(t, shelf.Keep(only(second.ID())))
	if entries, err := first.Get("z"); err != nil || len(entries) == 0 || !onDisk() {
		t.Fatalf("an open snapshot lost its files: %v", err)
	}
	first.Close()
	check(t, shelf.Keep(only(second.ID())))
	if _, err := shelf.Open(first.ID()); onDisk() || !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the first epoch is still there: %v", err)
	}
	last.expect(t, second)
	if shelf.DiskBytes() != disk.Used() {
		t.Fatalf("the shelf counts %d bytes of %d", shelf.DiskBytes(), disk.Used())
	}
}

func TestDiskDoesNotGrowOverManyEpochs(t *testing.T) {
	w, disk := newWorld(2, 100), memfs.New(2)
	opts := tiny
	opts.MoveBytes = 16_000
	shelf := must(OpenShelf(disk, "snapshots", opts))
	snap := must(w.next(200).fold(t, shelf, nil))
	for range 80 {
		next := must(w.next(6).fold(t, shelf, snap))
		snap.Close()
		snap = next
		check(t, shelf.Keep(only(snap.ID())))
	}
	if fresh, _ := diskWith(t, 2, snap); disk.Used() > fresh.Used()*4/3 {
		t.Fatalf("%d bytes hold what a fresh disk keeps in %d", disk.Used(), fresh.Used())
	}
}
