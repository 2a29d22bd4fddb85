package wal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func create(t testing.TB, fs vfs.FS) *Log {
	l, err := Create(fs, "log")
	must(t, err)
	return l
}

func read(t testing.TB, fs vfs.FS) (records []string, report Report) {
	t.Helper()
	result, err := Read(fs, "log", func(record string) error { records = append(records, record); return nil })
	must(t, err)
	return records, result.Report
}

func store(t testing.TB, file []byte) *memfs.FS {
	fs := memfs.New(0)
	f, err := fs.Create("log")
	must(t, err)
	_, err = f.Write(file)
	must(t, err)
	return fs
}

func TestRecordsOfAllSizesComeBack(t *testing.T) {
	noise := make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	want := []string{"", "a", string(noise), strings.Repeat("\x00", 20<<20), strings.Repeat("crane ", 100)}
	fs := memfs.New(1)
	l := create(t, fs)
	for _, record := range want {
		must(t, l.Append([]byte(record)))
	}
	must(t, l.Close())
	fs.Crash()
	if got, report := read(t, fs); !slices.Equal(got, want) || report != (Report{}) || l.Size() > 2<<20 {
		t.Errorf("%d records in %d bytes, %+v", len(got), l.Size(), report)
	}
	if l.Append(nil) == nil {
		t.Error("appended after Close")
	}
}

func TestCrashKeepsAPrefixWithAllThatWasSynced(t *testing.T) {
	torn := 0
	for seed := range uint64(2000) {
		fs, rng := memfs.New(seed), rand.New(rand.NewPCG(seed, 0))
		l := create(t, fs)
		fs.FailAt(1 + rng.IntN(30)) // the disk works again afterwards, but the log must not
		var written []string
		acknowledged := 0
		for i := range 12 {
			written = append(written, strings.Repeat(fmt.Sprint(i), 1+rng.IntN(200)))
			if l.Append([]byte(written[i])) == nil && rng.IntN(3) == 0 && l.Sync() == nil {
				acknowledged = i + 1
			}
		}
		fs.Crash()
		got, report := read(t, fs)
		if report.Damaged || len(got) < acknowledged || !slices.Equal(got, written[:len(got)]) {
			t.Fatalf("seed %d: %d records of %d acknowledged, %+v", seed, len(got), acknowledged, report)
		}
		if report.Torn {
			torn++
		}
	}
	if torn < 100 {
		t.Errorf("only %d torn tails were tried", torn)
	}
}

// sample is a log of four records and two fsyncs, and where in it each record lies.
func sample(t *testing.T) (file []byte, records []string, extents [][2]int64) {
	fs := memfs.New(1)
	l := create(t, fs)
	// One record quotes a whole log, to tempt the search for the next header.
	quoted := create(t, fs.Clone())
	must(t, quoted.Append([]byte("impostor")))
	impostor := make([]byte, quoted.Size())
	_, err := quoted.file.ReadAt(impostor, 0)
	must(t, err)

	records = []string{"first", string(impostor), strings.Repeat("compressed", 30), "last"}
	for i, record := range records {
		start := l.Size()
		must(t, l.Append([]byte(record)))
		if extents = append(extents, [2]int64{start, l.Size()}); i%2 == 1 {
			must(t, l.Sync())
		}
	}
	file, err = vfs.ReadAll(fs, "log")
	must(t, err)
	return file, records, extents
}

func flipped(t *testing.T, file []byte, bit int) *memfs.FS {
	fs := store(t, file)
	must(t, fs.FlipBit("log", uint64(bit)))
	return fs
}

func TestNoFlippedBitCostsARecordEvenIfThePowerIsCut(t *testing.T) {
	file, records, _ := sample(t)
	lastMarker := len(file) - headerBytes
	for bit := range 8 * len(file) {
		want := Report{Mended: true}
		if bit/8 >= lastMarker {
			want = Report{}
		}
		if got, report := read(t, flipped(t, file, bit)); !slices.Equal(got, records) || report != want {
			t.Fatalf("bit %d: %q, %+v", bit, got, report)
		}
		if got, _ := read(t, flipped(t, file[:lastMarker], bit)); !slices.Equal(got, records) {
			t.Fatalf("bit %d, without the last marker: %q", bit, got)
		}
	}
}

func TestAFlippedBitBeforeATornTailIsNoDamage(t *testing.T) {
	file, records, _ := sample(t)
	torn := append(file, make([]byte, sectorBytes)...)
	for bit := range 8 * len(file) {
		if got, report := read(t, flipped(t, torn, bit)); !slices.Equal(got, records) || report.Damaged || !report.Torn {
			t.Fatalf("bit %d: %q, %+v", bit, got, report)
		}
	}
}

func TestWithoutParityAFlippedBitIsReportedAndCostsAtMostOneRecord(t *testing.T) {
	file, records, extents := sample(t)
	for _, i := range []int{1, 3} {
		file[extents[i][1]+headerBytes+8] ^= 0xff
	}
	for i, x := range extents {
		for bit := 8 * x[0]; bit < 8*x[1]; bit++ {
			want := slices.Delete(slices.Clone(records), i, i+1)
			if got, report := read(t, flipped(t, file, int(bit))); !slices.Equal(got, want) || !report.Damaged || report.Torn {
				t.Fatalf("bit %d: %q, %+v", bit, got, report)
			}
		}
	}
}

func TestAWornMarkerStillTellsDamageFromATear(t *testing.T) {
	file, records, extents := sample(t)
	file[extents[3][1]-1] ^= 1             // the last record
	file[extents[3][1]+headerBytes+8] ^= 1 // its parity frame
	for i := range maxWornBits {
		file[len(file)-1-4*i] ^= 1
	}
	if got, report := read(t, store(t, file)); !slices.Equal(got, records[:3]) || !report.Damaged {
		t.Errorf("%q, %+v", got, report)
	}
	clear(file[len(file)-headerBytes:])
	if _, report := read(t, store(t, file)); report.Damaged || !report.Torn {
		t.Errorf("with zeros for a marker: %+v", report)
	}
}

func TestPaddingHidesNoWornMarker(t *testing.T) {
	file, records, extents := sample(t)
	file[extents[3][1]-1] ^= 1             // the last record
	file[extents[3][1]+headerBytes+8] ^= 1 // its parity frame
	for bit := 8 * (len(file) - headerBytes); bit < 8*len(file); bit++ {
		fs := flipped(t, slices.Concat(file, slices.Repeat([]byte{vfs.PadByte}, 100)), bit)
		if got, report := read(t, fs); !slices.Equal(got, records[:3]) || !report.Damaged {
			t.Fatalf("bit %d: %q, %+v", bit, got, report)
		}
	}
}

// grow logs noise until there is a megabyte, and counts the syncs that made the file longer.
func grow(t *testing.T, fs vfs.FS, recordBytes int) (l *Log, written []string, longer int) {
	l = create(t, fs)
	random, noise := rand.NewChaCha8([32]byte{}), make([]byte, recordBytes)
	for last := int64(0); l.Size() < 1<<20; {
		_, _ = random.Read(noise)
		written = append(written, string(noise))
		must(t, errors.Join(l.Append(noise), l.Sync()))
		if size, _ := l.file.Size(); size > last {
			last, longer = size, longer+1
		}
	}
	return l, written, longer
}

func TestSmallSyncsSeldomMakeTheFileLonger(t *testing.T) {
	for seed := range uint64(20) {
		fs := memfs.New(seed)
		l, written, longer := grow(t, fs, 500)
		if longer > len(written)/10 {
			t.Fatalf("%d syncs of %d did", longer, len(written))
		}
		must(t, l.Append([]byte("unsynced")))
		fs.Crash()
		if got, report := read(t, fs); !slices.Equal(got[:min(len(got), len(written))], written) || report.Damaged || report.Mended {
			t.Fatalf("seed %d: %d records of %d, %+v", seed, len(got), len(written), report)
		}
	}
}

func TestLargeSyncsAreNotPadded(t *testing.T) {
	l, _, _ := grow(t, memfs.New(0), 2*smallSyncBytes)
	if size, _ := l.file.Size(); size != l.Size() {
		t.Errorf("%d bytes of frames in a file of %d", l.Size(), size)
	}
}

func TestALostSectorIsMended(t *testing.T) {
	fs, rng := memfs.New(1), rand.NewChaCha8([32]byte{})
	l := create(t, fs)
	var records []string
	lastParity := 0
	for i := range 40 {
		record := make([]byte, i*i*7%2000)
		_, _ = rng.Read(record)
		records = append(records, string(record))
		must(t, l.Append(record))
		if lastParity = int(l.Size()); i%3 != 1 {
			must(t, l.Sync())
		}
	}
	file, err := vfs.ReadAll(fs, "log")
	must(t, err)
	for at := 0; at+sectorBytes <= lastParity; at += sectorBytes {
		harmed := slices.Clone(file)
		clear(harmed[at:][:sectorBytes])
		if got, report := read(t, store(t, harmed)); !slices.Equal(got, records) || report != (Report{Mended: true}) {
			t.Fatalf("sector at %d: %d records, %+v", at, len(got), report)
		}
	}
}

func TestWhatWasReadSurvivesALaterPowerCut(t *testing.T) {
	for seed := range uint64(20) {
		fs := memfs.New(seed)
		must(t, create(t, fs).Append([]byte("never synced by its writer")))
		read(t, fs)
		fs.Crash()
		if got, _ := read(t, fs); len(got) != 1 {
			t.Fatalf("seed %d: lost it", seed)
		}
	}
}

func TestFullDiskPoisonsTheLog(t *testing.T) {
	fs := memfs.New(1)
	l := create(t, fs)
	must(t, errors.Join(l.Append([]byte("kept")), l.Sync()))
	fs.SetCapacity(l.Size() + headerBytes + 2)
	first := l.Append([]byte("cut short"))
	fs.SetCapacity(0)
	for _, err := range []error{first, l.Append([]byte("refused")), l.Sync()} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("got %v", err)
		}
	}
	if got, report := read(t, fs); !slices.Equal(got, []string{"kept"}) || report != (Report{Torn: true}) {
		t.Errorf("%q, %+v", got, report)
	}
}

func TestUnknownVersionIsNotMistakenForDamage(t *testing.T) {
	frame := make([]byte, headerBytes)
	header{}.put(frame, 0)
	frame[1]++
	sum := headerChecksum(frame, 0)
	copy(frame[19:], []byte{byte(sum), byte(sum >> 8), byte(sum >> 16), byte(sum >> 24)})
	if _, err := Read(store(t, frame), "log", nil); !errors.Is(err, vfs.ErrVersion) {
		t.Errorf("got %v", err)
	}
}

// slowSync holds each fsync open, after it has taken effect, until told.
type slowSync struct {
	vfs.File
	entered, leave chan struct{}
}

func (f slowSync) Sync() error {
	err := f.File.Sync()
	f.entered <- struct{}{}
	<-f.leave
	return err
}

func TestAppendDuringASyncNeitherWaitsNorCountsAsSynced(t *testing.T) {
	l := create(t, memfs.New(1))
	slow := slowSync{l.file, make(chan struct{}, 2), make(chan struct{})}
	l.file = slow
	must(t, l.Append([]byte("before")))
	done := make(chan error)
	go func() { done <- l.Sync() }()
	<-slow.entered
	must(t, l.Append([]byte("during")))
	close(slow.leave)
	must(t, errors.Join(<-done, l.Sync(), l.Sync()))
	if n := len(slow.entered); n != 1 {
		t.Errorf("%d more fsyncs, want 1", n)
	}
}

func TestConcurrentWritersLoseNothing(t *testing.T) {
	fs := memfs.New(1)
	l := create(t, fs)
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			for range 100 {
				if err := errors.Join(l.Append([]byte(strings.Repeat("x", 200))), l.Sync()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	fs.Crash()
	if got, report := read(t, fs); len(got) != 800 || report.Damaged {
		t.Errorf("%d records, %+v", len(got), report)
	}
}

// The body is given right checksums, or the fuzzer would never get past them.
func FuzzRead(f *testing.F) {
	frame, _ := pack(nil, []byte(strings.Repeat("crane ", 50)))
	f.Add(frame[headerBytes:], []byte("tail"), byte(kindCompressed))
	f.Add(make([]byte, 8+4+4), []byte("head"), byte(kindParity))
	f.Fuzz(func(t *testing.T, body, tail []byte, k byte) {
		at := 0
		if kind(k%4) == kindParity {
			at = len(tail) // a parity frame needs something before it
		}
		file := slices.Concat(tail[:at], make([]byte, headerBytes), body, tail)
		header{kind: kind(k % 4), length: uint32(len(body)), checksum: vfs.Checksum(body)}.put(file[at:], int64(at))
		total := 0
		_, err := Read(store(t, file), "log", func(record string) error { total += len(record); return nil })
		if err != nil && !errors.Is(err, vfs.ErrVersion) || total > maxExpansion*len(file) {
			t.Errorf("%d bytes from %d, error %v", total, len(file), err)
		}
	})
}

// A record here is about a hundredth of a second of a whole swarm's changes.
func BenchmarkAppend(b *testing.B) {
	fs, lock, err := vfs.OS(b.TempDir())
	must(b, err)
	defer lock.Close()
	l, rng := create(b, fs), rand.New(rand.NewPCG(1, 1))
	var record []byte
	for range 500 {
		record = fmt.Appendf(record, "depot-%03d/container/%04d %x status %d", rng.IntN(600), rng.IntN(500), rng.Uint64(), rng.IntN(1e6))
	}
	b.SetBytes(int64(len(record)))
	for b.Loop() {
		must(b, l.Append(record))
	}
	b.StopTimer()
	must(b, l.Close())
}

func TestRotInASyncedMarkerDoesNotHideTheNextRecord(t *testing.T) {
	fs := memfs.New(1)
	l := create(t, fs)
	must(t, l.Append([]byte("first")))
	must(t, l.SyncWithMarker())
	must(t, fs.FlipBit("log", uint64(8*(l.Size()-1))))
	must(t, l.Append([]byte("second")))
	must(t, l.Sync())
	file, err := vfs.ReadAll(fs, "log")
	must(t, err)
	file[len(file)-headerBytes-1] ^= 1                 // or the last parity frame would mend it
	unmarked := store(t, file[:len(file)-headerBytes]) // as a power cut may leave it
	if got, report := read(t, unmarked); !slices.Equal(got, []string{"first", "second"}) || !report.Damaged {
		t.Errorf("read %q, %+v", got, report)
	}
}

// The torn sector also holds the end of what was synced, which is sound.
func TestMendingATornTailRaisesNoAlarm(t *testing.T) {
	fs := memfs.New(1)
	l := create(t, fs)
	must(t, l.Append([]byte("first")))
	must(t, l.Sync())
	synced := l.Size()
	record := make([]byte, sectorBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record)
	must(t, l.Append(record))
	must(t, l.Sync())
	file, err := vfs.ReadAll(fs, "log")
	must(t, err)
	clear(file[synced:sectorBytes])
	if got, report := read(t, store(t, file[:len(file)-headerBytes])); len(got) != 2 || report != (Report{}) {
		t.Errorf("read %d records, %+v", len(got), report)
	}
}
