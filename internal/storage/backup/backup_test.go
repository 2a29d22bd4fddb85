package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// config makes everything small, so that a few documents fill several ranges,
// memtables and scans for runs.
func config(disk vfs.FS, writer clock.WriterID) store.Config {
	return store.Config{
		FS: disk, Name: "oslo", Writer: writer, Now: time.Now, Wall: time.Now,
		Applied: func([]crdt.Span) {}, Log: slog.New(slog.DiscardHandler),
		Overlay:  overlay.Options{MemtableChanges: 8, RunBytes: 64},
		Snapshot: snapshot.Options{Layout: snapshot.Layout{BlockDocs: 2, RangeBlocks: 2, RangeBytes: 200}},
	}
}

// content is all that a client could see.
type content struct {
	Epoch  epoch.ID
	Clock  clock.Vector
	Digest crdt.Digest
	Docs   []api.Doc
}

func contentOf(t testing.TB, s *store.Store) content {
	v, err := s.RawView()
	must(t, err)
	defer v.Close()
	digest, err := v.Digest(t.Context())
	must(t, err)
	page, err := v.Scan(t.Context(), api.Query{Limit: api.MaxPageLimit})
	must(t, err)
	return content{v.Epoch(), s.Clock(), digest, page.Docs}
}

// sample backs up a store that has a snapshot, and three writers' changes in
// tables and in memory.
func sample(t testing.TB) ([]byte, content) {
	disk, founder := memfs.New(1), clock.Dot{Writer: 1, Seq: 1}
	_, err := store.Init(t.Context(), config(disk, 1), epoch.Hash{1}, func(yield func(crdt.Doc, error) bool) {
		for i := range 12 {
			entries, err := crdt.Import(fmt.Appendf(nil, `{"n":%d,"note":"%040d"}`, i, i), founder, 1)
			if !yield(crdt.Doc{Key: fmt.Sprintf("crane/%02d", i), Entries: entries}, err) {
				return
			}
		}
	}, founder)
	must(t, err)
	for writer := clock.WriterID(2); ; writer++ {
		s, err := store.Open(t.Context(), config(disk, writer))
		must(t, err)
		_, err = s.Write([]api.Edit{
			{Op: api.Increment, Key: "crane/00", Doc: []byte(`{"moves":1}`)},
			{Op: api.Delete, Key: fmt.Sprintf("crane/%02d", uint64(writer))},
			{Op: api.Put, Key: fmt.Sprint("dock/", uint64(writer)), Doc: []byte(`{"ship":"Ada"}`), IfAbsent: true},
		}, "")
		must(t, err)
		if writer < 4 {
			must(t, s.Close())
			continue
		}
		defer s.Close()
		v, err := s.View()
		must(t, err)
		defer v.Close()
		if n := len(v.Snapshot.Manifest().Ranges); n < 3 {
			t.Fatalf("the sample has only %d ranges", n)
		}
		var out bytes.Buffer
		write(t, &out, v)
		return out.Bytes(), contentOf(t, s)
	}
}

func restore(t testing.TB, disk vfs.FS, b []byte) error {
	_, err := Restore(t.Context(), config(disk, 0), bytes.NewReader(b))
	return err
}

func requireContent(t *testing.T, disk vfs.FS, want content) {
	t.Helper()
	s, err := store.Open(t.Context(), config(disk, 9))
	must(t, err)
	defer s.Close()
	if _, behind := s.Behind(); !errors.Is(behind, store.ErrJoining) {
		t.Error("a restored disk serves before it has caught up")
	}
	if got := contentOf(t, s); !reflect.DeepEqual(got, want) {
		t.Fatalf("restored %+v\nwant     %+v", got, want)
	}
}

func TestRestoreGivesBackEverythingDurably(t *testing.T) {
	b, want := sample(t)
	summary, err := Check(bytes.NewReader(b))
	if must(t, err); summary.Epoch != want.Epoch || summary.Changes != 12 || summary.Lacks != nil { // three edits and an introduction a writer
		t.Errorf("summary: %+v", summary)
	}
	disk := memfs.New(2)
	must(t, restore(t, disk, b))
	disk.Crash()
	if err := restore(t, disk, b); !errors.Is(err, store.ErrNotEmpty) {
		t.Errorf("restoring over a node gave %v", err)
	}
	requireContent(t, disk, want)
}

func TestALargeOverlayIsBackedUpInPieces(t *testing.T) {
	const pieceBytes = 4096
	b, _ := sample(t)
	disk := memfs.New(2)
	must(t, restore(t, disk, b))
	cfg := config(disk, 5)
	cfg.Overlay.PieceBytes = pieceBytes
	s, err := store.Open(t.Context(), cfg)
	must(t, err)
	defer s.Close()
	must(t, s.Resume())
	for i := range 100 {
		_, err := s.Write([]api.Edit{{Op: api.Put, Key: fmt.Sprint("load/", i), Doc: fmt.Appendf(nil, `{"note":"%0500d"}`, i)}}, "")
		if must(t, err); s.CheckpointDue() {
			must(t, errors.Join(s.Checkpoint(t.Context()), s.Merge(t.Context())))
		}
	}
	v, err := s.View()
	must(t, err)
	defer v.Close()
	var out bytes.Buffer
	write(t, &out, v)
	for _, part := range split(out.Bytes()) {
		if len(part) > pieceBytes*5/4 {
			t.Errorf("a part has %d bytes", len(part))
		}
	}
	disk = memfs.New(3)
	must(t, restore(t, disk, out.Bytes()))
	requireContent(t, disk, contentOf(t, s))
}

// split returns a backup's head, and its parts with their own heads.
func split(b []byte) (pieces [][]byte) {
	for n := len(magic) + 1; ; n = 8 + int(binary.LittleEndian.Uint32(b)) {
		if pieces, b = append(pieces, b[:n]), b[n:]; len(b) == 0 {
			return pieces
		}
	}
}

func TestEveryAccidentIsRefusedAndLeavesTheDiskEmpty(t *testing.T) {
	good, want := sample(t)
	accidents := map[string][]byte{"one byte more": append(slices.Clone(good), 0)}
	for i := range good {
		accidents[fmt.Sprint("cut at ", i)] = good[:i]
		accidents[fmt.Sprint("zeros from ", i)] = append(slices.Clone(good[:i]), make([]byte, len(good)-i)...)
		flipped := slices.Clone(good)
		flipped[i] ^= 1 << (i % 8)
		accidents[fmt.Sprint("flip at ", i)] = flipped
	}
	pieces := split(good)
	for i := range pieces {
		accidents[fmt.Sprint("without part ", i)] = slices.Concat(slices.Concat(pieces[:i], pieces[i+1:])...)
	}
	disk := memfs.New(2)
	for name, bad := range accidents {
		if bytes.Equal(bad, good) {
			continue // it ended in zeros already
		}
		_, checked := Check(bytes.NewReader(bad))
		for _, err := range []error{checked, restore(t, disk, bad)} {
			if !errors.Is(err, ErrDamaged) && !errors.Is(err, vfs.ErrVersion) {
				t.Fatalf("%s: %v", name, err)
			}
		}
	}
	must(t, restore(t, disk, good))
	requireContent(t, disk, want)
}

func TestAnUnknownVersionIsRefused(t *testing.T) {
	b, _ := sample(t)
	b[len(magic)]++
	if err := restore(t, memfs.New(2), b); !errors.Is(err, vfs.ErrVersion) {
		t.Fatal(err)
	}
}

func TestNoNodeStartsOnPartOfARestore(t *testing.T) {
	b, want := sample(t)
	for step := 1; ; step++ {
		disk := memfs.New(uint64(step))
		disk.FailFrom(step)
		err := restore(t, disk, b)
		if !disk.Failed() {
			must(t, err)
			return
		}
		disk.Crash()
		s, err := store.Open(t.Context(), config(disk.Clone(), 9))
		if errors.Is(err, commitlog.ErrNoSuperblock) {
			continue
		}
		if errors.Is(err, store.ErrRestoreUnfinished) {
			must(t, restore(t, disk, b))
			requireContent(t, disk, want)
			continue
		}
		must(t, err)
		_, manifest := s.Epoch()
		if must(t, s.Close()); manifest == nil {
			must(t, restore(t, disk, b))
		}
		requireContent(t, disk, want)
	}
}

// FuzzRestore changes one part and mends the checksums, to reach what lies behind
// them. Whatever is then restored must be fit to read.
func FuzzRestore(f *testing.F) {
	good, _ := sample(f)
	parts := split(good)[1:]
	for i, part := range parts {
		f.Add(uint8(i), part[8:])
	}
	f.Fuzz(func(t *testing.T, which uint8, body []byte) {
		_, _ = Check(bytes.NewReader(append([]byte(magic+"\x01"), body...)))
		var out bytes.Buffer
		w := writer{out: &out}
		w.start()
		for i, part := range parts {
			if i == int(which)%len(parts) {
				w.part(body)
			} else {
				w.part(part[8:])
			}
		}
		disk := memfs.New(2)
		if restore(t, disk, out.Bytes()) != nil {
			return
		}
		s, err := store.Open(t.Context(), config(disk, 9))
		must(t, err)
		defer s.Close()
		contentOf(t, s)
	})
}

func write(t testing.TB, out *bytes.Buffer, v *view.View) {
	b, err := Begin(t.Context(), out, v, slices.Sorted(maps.Keys(v.Overlay.Clock())))
	must(t, err)
	must(t, b.Add(ListPart{Owner: "oslo", Body: []byte("values")}))
	must(t, b.End())
}
