package blob

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func sample(size int) (Blob, []byte) {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return Blob{Name: "photo\x000123456789abcdef", Size: int64(size), SHA256: sha256.Sum256(content), Born: clock.Dot{Writer: 0xab, Seq: 7}}, content
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, disk vfs.FS) *Folder {
	f, err := Open(disk)
	must(t, err)
	return f
}

// created returns a disk whose power has been cut since it took a blob.
func created(t testing.TB, b Blob, content []byte) *memfs.FS {
	disk := memfs.New(1)
	f := open(t, disk)
	w, err := f.Create(b.Name)
	must(t, err)
	_, err = io.CopyBuffer(w, struct{ io.Reader }{bytes.NewReader(content)}, make([]byte, 7000))
	must(t, err)
	if sum, err := w.Finish(); err != nil || sum != b.SHA256 {
		t.Fatalf("its hash is %x, %v", sum, err)
	}
	disk.Crash()
	must(t, open(t, disk).Adopt(IDOf(b.Name), b.Born))
	return disk
}

func read(f *Folder, b Blob) ([]byte, error) {
	r, err := f.Open(b.Name, b.Size)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	got := make([]byte, b.Size)
	_, err = r.ReadAt(got, 0)
	return got, err
}

func TestEverySizeComesBackAndShowsWhereItIsCut(t *testing.T) {
	for _, size := range []int{0, 1, blockBytes - 1, blockBytes, blockBytes + 1, batchBlocks * blockBytes, batchBlocks*blockBytes + 1} {
		b, content := sample(size)
		disk := created(t, b, content)
		if got, err := read(open(t, disk), b); err != nil || !bytes.Equal(got, content) || Inspect(t.Context(), disk) != nil {
			t.Fatalf("%d bytes came back as %d, %v", size, len(got), err)
		}
		must(t, disk.Truncate(disk.Files()[0], len(headOf(b.Name))+size/blockBytes*storedBytes))
		if err := Inspect(t.Context(), disk); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("%d bytes without their last block: %v", size, err)
		}
	}
}

func TestTwoFilesThatAreDamagedInDifferentBlocksMakeOne(t *testing.T) {
	b, content := sample(5 * blockBytes)
	disk := created(t, b, content)
	for i, name := range disk.Files() {
		must(t, disk.SpoilSector(name, (2*i+1)*storedBytes+5000))
	}
	f := open(t, disk)
	if got, err := read(f, b); err != nil || !bytes.Equal(got, content) || len(f.TakeDamage()) != 1 {
		t.Fatalf("it came back with %v, or the damage went unnoticed", err)
	}
	w, err := f.Resume(b)
	must(t, err)
	must(t, w.WriteAll([]string{string(content)}))
	must(t, w.Commit(b, Kept))
	if must(t, Inspect(t.Context(), disk)); f.Get(IDOf(b.Name)).Damaged || len(disk.Files()) != 2 {
		t.Errorf("it is mended as %v", disk.Files())
	}
}

func TestAPartGoesOnFromItsLastSoundBlock(t *testing.T) {
	b, content := sample(5*blockBytes + 100)
	disk := memfs.New(1)
	w, err := open(t, disk).Resume(b)
	must(t, err)
	must(t, w.WriteAll([]string{string(content[:3*blockBytes+50])}))
	must(t, w.Sync())
	disk.Crash()

	f := open(t, disk)
	if w, err = f.Resume(b); err != nil || w.Size() != 3*blockBytes {
		t.Fatalf("it goes on from %d, %v", w.Size(), err)
	}
	must(t, w.WriteAll([]string{string(content[w.Size() : b.Size-1]), "?"}))
	if err := w.Commit(b, Kept); !errors.Is(err, ErrMismatch) || len(disk.Files()) > 0 {
		t.Errorf("other bytes get %v, and leave %v", err, disk.Files())
	}
}

func TestBlobsLeaveRoomForDocuments(t *testing.T) {
	disk := memfs.New(1)
	disk.SetCapacity(1 << 20)
	f := open(t, disk)
	f.Headroom = func() int64 { return 256 << 10 }
	w, err := f.Create("film")
	for err == nil {
		_, err = w.Write(make([]byte, blockBytes))
	}
	if !errors.Is(err, syscall.ENOSPC) || disk.Used() > 513<<10 {
		t.Errorf("it stopped at %d bytes with %v", disk.Used(), err)
	}
}

func FuzzFile(f *testing.F) {
	b, content := sample(100)
	disk := created(f, b, content)
	name := Copy{Born: b.Born}.path(IDOf(b.Name), Kept)
	stored, _ := vfs.ReadAll(disk, name)
	f.Add(name, stored)
	f.Fuzz(func(t *testing.T, other string, stored []byte) {
		parsePath(other)
		disk := memfs.New(1)
		must(t, disk.MkdirAll(Dir))
		disk.Replace(name, stored)
		got, err := read(open(t, disk), b)
		if damage := Inspect(t.Context(), disk); err == nil && !bytes.Equal(got, content) || err != nil && damage == nil {
			t.Fatalf("a read gives %x, %v, and a check %v", got, err, damage)
		}
	})
}

func TestACrashMayUndoOneRenamingAndKeepALaterOne(t *testing.T) {
	b, content := sample(100)
	id, disk := IDOf(b.Name), created(t, b, content)
	stored, err := vfs.ReadAll(disk, disk.Files()[0])
	must(t, err)
	must(t, open(t, disk).Demote(id))
	disk.Replace(Copy{}.path(id, Kept), stored)
	f := open(t, disk)
	if _, err := read(f, b); err != nil || f.Get(id).Damaged || f.Get(id).IsAdopted() {
		t.Fatalf("it is %+v, %v", f.Get(id), err)
	}
	must(t, f.Adopt(id, b.Born))
	if must(t, f.Remove(id, All)); len(disk.Files()) > 0 {
		t.Errorf("%v are left", disk.Files())
	}
}
