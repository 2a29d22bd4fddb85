package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func span(w clock.WriterID, to clock.Seq) crdt.Span {
	return crdt.Span{Writer: w, From: to - 1, To: to, Rows: strings.Repeat("row ", 1<<14)}
}

// Its files end at 1-15, 1-17 and 2-1, so their names must sort as numbers.
var all = []crdt.Span{span(1, 14), span(1, 15), span(1, 16), span(1, 17), span(2, 1)}

func filled(t testing.TB) *memfs.FS {
	disk := memfs.New(1)
	if err := errors.Join(Verify(disk), Add(disk, all[:2]), Add(disk, all[2:])); err != nil {
		t.Fatal(err)
	}
	disk.Crash()
	return disk
}

func replays(t *testing.T, disk vfs.FS, known clock.Vector, want []crdt.Span, wantErr error) {
	t.Helper()
	var got []crdt.Span
	err := Replay(disk, known, func(spans []crdt.Span) error {
		got = append(got, spans...)
		return nil
	})
	if !slices.Equal(got, want) || !errors.Is(err, wantErr) {
		t.Errorf("beyond %v: %d spans and %v; want %d and %v", known, len(got), err, len(want), wantErr)
	}
}

func TestReplaySkipsOnlyWholeFiles(t *testing.T) {
	disk := filled(t)
	replays(t, disk, nil, all, nil)
	replays(t, disk, clock.Vector{1: 16}, all[2:], nil)
	replays(t, disk, clock.Vector{1: 17, 2: 1}, nil, nil)
}

func TestTrimKeepsWhatTheCutLacks(t *testing.T) {
	disk := filled(t)
	half, _ := disk.Create(disk.Files()[2] + ".tmp")
	half.Close()
	replays(t, disk, nil, all, nil)
	if err := Trim(disk, clock.Vector{1: 16}); err != nil || len(disk.Files()) != 2 {
		t.Errorf("%q are left: %v", disk.Files(), err)
	}
	replays(t, disk, nil, all[2:], nil)
}

func TestReplayGoesPastDamage(t *testing.T) {
	disk := filled(t)
	_ = disk.FlipBit(disk.Files()[0], 99)
	replays(t, disk, nil, all[2:], vfs.ErrDamaged)
	replays(t, disk, clock.Vector{1: 15}, all[2:], nil)
}

func FuzzFile(f *testing.F) {
	disk := filled(f)
	name := disk.Files()[0]
	body, _ := vfs.Load(disk, name, version)
	f.Add(body)
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f}) // claims 4 GiB
	f.Fuzz(func(t *testing.T, body []byte) {
		disk := memfs.New(1)
		_ = errors.Join(disk.MkdirAll(dir), vfs.Save(disk, name, version, body))
		if err := Verify(disk); err != nil && !errors.Is(err, vfs.ErrDamaged) {
			t.Fatal(err)
		}
	})
}

// Seed 4003375 of the simulator. A checkpoint of two memtables flushed one, and
// crashed. The restart finds only the other's changes in the log.
func TestAddingAFilesEndAgainKeepsItsBeginning(t *testing.T) {
	disk := filled(t)
	if err := Add(disk, all[3:4]); err != nil {
		t.Fatal(err)
	}
	replays(t, disk, nil, all, nil)
}
