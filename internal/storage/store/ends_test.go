package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

func (d *depot) logFiles() []string { return []string{d.lastFile("log/"), d.lastFile(".mirror")} }

// cutBefore returns where a note's text begins in a file.
func (d *depot) cutBefore(name string, note int) int {
	return bytes.Index(d.contents(name), []byte(noteText(note)))
}

func TestZerosAtBothEndsOfTheLogAreNoTear(t *testing.T) {
	const writes = 100
	// The first note that each file has lost. One more in the mirror is also what a crash leaves.
	for _, from := range [][2]int{{60, 60}, {61, 60}, {writes - 2, writes - 2}} {
		d := newDepot(t, 1)
		d.putNotes(0, writes)
		for i, name := range d.logFiles() {
			noError(t, d.disk.Zero(name, d.cutBefore(name, from[i]), len(d.contents(name))))
		}
		if _, err := inspect(t, d.disk); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("with zeros from %v, inspecting found %v", from, err)
		}
		for range 2 {
			if d.open(); !d.onlyLoss().MaybeMore {
				t.Errorf("with zeros from %v, the loss is %+v", from, d.onlyLoss())
			}
		}
		if err := d.putNote(writes - 1); api.CodeOf(err) != api.CodeKeysLost {
			t.Errorf("with zeros from %v, a repeat of a lost write got %v", from, err)
		}
	}
}

func TestALogThatIsCutShortInBothFilesIsCounted(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 100)
	if !d.EndUnrecorded() {
		t.Fatal("the store does not ask for the end to be recorded")
	}
	noError(t, d.RecordEnd())
	if d.EndUnrecorded() {
		t.Error("the store asks again, with nothing new")
	}
	for _, name := range d.logFiles() {
		noError(t, d.disk.Truncate(name, d.cutBefore(name, 60)))
	}
	if d.open(); d.onlyLoss().Lost != 40 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

// unflushable has room for the log and the superblock, but for no file that would take writes off the log.
type unflushable struct{ vfs.FS }

func (u unflushable) Create(name string) (vfs.File, error) {
	if slices.Contains([]string{".a", ".b", ".table"}, path.Ext(name)) {
		return nil, syscall.ENOSPC
	}
	return u.FS.Create(name)
}

func TestWritesThatAStartHasReadAreCountedThoughItCouldNotFlushThem(t *testing.T) {
	countsWritesThatAStartHasRead(t, func(disk vfs.FS) vfs.FS { return unflushable{disk} })
}

func countsWritesThatAStartHasRead(t *testing.T, nearlyFull func(vfs.FS) vfs.FS) {
	d := newDepot(t, 1)
	d.putNotes(0, 6)
	log := d.logFiles()
	d.cfg.FS = nearlyFull(d.disk)
	d.crash()
	d.disk.Crash()
	for _, name := range log {
		noError(t, d.disk.Truncate(name, d.cutBefore(name, 2)))
	}
	if d.open(); d.onlyLoss().Lost != 4 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

// segmentless has room for the superblock, but for no new segment of the log.
type segmentless struct{ vfs.FS }

func (s segmentless) Create(name string) (vfs.File, error) {
	if path.Dir(name) == "log" {
		return nil, syscall.ENOSPC
	}
	return s.FS.Create(name)
}

func TestThoseWritesAreCountedThoughTheStartCouldNotBeginASegment(t *testing.T) {
	countsWritesThatAStartHasRead(t, func(disk vfs.FS) vfs.FS { return segmentless{disk} })
}

// filledByATable has no room for anything, once a table has been begun.
type filledByATable struct {
	vfs.FS
	isFull bool
}

func (f *filledByATable) Create(name string) (vfs.File, error) {
	if f.isFull = f.isFull || path.Ext(name) == ".table"; f.isFull {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name)
}

func TestThoseWritesAreCountedThoughARepairTookTheLastRoom(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 10)
	noError(t, d.Checkpoint(t.Context()))
	d.putNotes(10, 16)
	log := d.logFiles()
	d.disk.Crash()
	noError(t, errors.Join(d.disk.Remove(d.lastFile(".table")), d.disk.SyncDir("overlay")))
	d.cfg.FS, d.cfg.Overlay.MemtableChanges = &filledByATable{FS: d.disk}, 2
	d.open()
	d.disk.Crash()
	for _, name := range log {
		noError(t, d.disk.Truncate(name, d.cutBefore(name, 12)))
	}
	if d.open(); d.onlyLoss().Lost != 4 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

func TestThoseWritesAreCountedThoughALaterOneReachedOnlyOneFile(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 7)
	log := d.logFiles()
	d.disk.Crash()
	mirror := log[slices.IndexFunc(log[:], func(name string) bool { return path.Ext(name) == ".mirror" })]
	noError(t, d.disk.Truncate(mirror, d.cutBefore(mirror, 6)))
	d.cfg.FS = unflushable{d.disk}
	d.open()
	d.disk.Crash()
	for _, name := range log {
		noError(t, d.disk.Truncate(name, d.cutBefore(name, 2)))
	}
	if d.open(); d.onlyLoss().Lost != 4 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

// No superblock has been saved since these writes, so only the files themselves can tell.
func TestALogThatIsCutShortAtOnceIsNoticedWhereverItIsCut(t *testing.T) {
	sound := newDepot(t, 1)
	sound.putNotes(0, 6)
	log := sound.logFiles()
	for _, mainAhead := range []int{0, 1} { // a crash may leave it one write ahead
		mainCut, mirrorCut := sound.cutBefore(log[0], 2+mainAhead), sound.cutBefore(log[1], 2)
		for more := 0; mainCut+more < sound.cutBefore(log[0], 3+mainAhead); more += 7 {
			d := &depot{t: t, disk: sound.disk.Clone(), cfg: sound.cfg}
			d.cfg.FS = d.disk
			noError(t, errors.Join(d.disk.Truncate(log[0], mainCut+more), d.disk.Truncate(log[1], mirrorCut+more)))
			if d.open(); len(d.Repairs.Losses()) != 1 || !d.onlyLoss().MaybeMore {
				t.Fatalf("with %d and %d bytes left, the losses are %+v", mainCut+more, mirrorCut+more, d.Repairs.Losses())
			}
		}
	}
}

func TestErasedFlashAtBothEndsOfTheLogIsNoPadding(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 100)
	for _, name := range d.logFiles() {
		file, from := d.contents(name), d.cutBefore(name, 60)
		d.disk.Replace(name, append(file[:from], bytes.Repeat([]byte{0xff}, len(file)-from)...))
	}
	if d.open(); !d.onlyLoss().MaybeMore {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

// Each write here is longer than the padding that the one before left.
func TestAPowerCutDuringALongWriteIsNoDamage(t *testing.T) {
	for seed := range uint64(40) {
		d := newDepot(t, seed)
		disk := d.turnMoody()
		d.crash()
		syncs := 0
		disk.beforeSync = func() {
			if syncs++; syncs == 1+int(seed%4) {
				d.disk.Crash()
			}
		}
		noise := make([]byte, 20<<10)
		for i := 0; syncs <= int(seed%4); i++ {
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
			_, _ = d.Write([]api.Edit{{Op: api.Put, Key: "long", Doc: fmt.Appendf(nil, `{"text":"%x"}`, noise)}}, "") // the last fails
		}
		if d.open(); len(d.Health().Alarms)+len(d.Repairs.Losses()) > 0 {
			t.Fatalf("seed %d: the alarms are %q, and the losses %+v", seed, d.Health().Alarms, d.Repairs.Losses())
		}
	}
}

func TestZerosAtBothEndsOfTheLogAreNoTearThoughThereIsAHoleBeforeThem(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 100)
	for _, name := range d.logFiles() {
		noError(t, d.disk.Zero(name, d.cutBefore(name, 90), d.disk.Written(name)))
		noError(t, d.disk.Zero(name, d.cutBefore(name, 30), d.cutBefore(name, 40)))
	}
	if d.open(); !d.onlyLoss().MaybeMore {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}

// creations lists the files that are made.
type creations struct {
	vfs.FS
	names []string
}

func (c *creations) Create(name string) (vfs.File, error) {
	c.names = append(c.names, name)
	return c.FS.Create(name)
}

func TestRecordingTheEndRewritesNoSuperblock(t *testing.T) {
	d := newDepot(t, 1)
	noError(t, d.Checkpoint(t.Context())) // whose superblock notes that the two files exist
	disk := &creations{FS: d.disk}
	d.cfg.FS = disk
	d.crash()
	disk.names = nil
	for i := range 10 {
		d.putNotes(i, i+1)
		noError(t, d.RecordEnd())
	}
	if want := slices.Repeat([]string{"ends.tmp", "ends.copy.tmp"}, 10); !slices.Equal(disk.names, want) || len(d.contents("ends")) > 64 {
		t.Errorf("it made %q", disk.names)
	}
}

func TestLostWritesAreCountedThoughOneRecordOfTheEndIsDamagedToo(t *testing.T) {
	for _, name := range []string{"ends", "ends.copy", "superblock", "superblock.copy"} {
		d := newDepot(t, 1)
		d.putNotes(0, 100)
		noError(t, errors.Join(d.RecordEnd(), d.disk.Zero(name, 5, 10)))
		if _, err := inspect(t, d.disk); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("with damage to %s, inspecting found %v", name, err)
		}
		for _, log := range d.logFiles() {
			noError(t, d.disk.Truncate(log, d.cutBefore(log, 60)))
		}
		if d.open(); d.onlyLoss().Lost != 40 {
			t.Errorf("with damage to %s, the loss is %+v", name, d.onlyLoss())
		}
	}
}

func TestARecordOfTheEndThatOutlastsItsSuperblockIsPassedOver(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 10)
	noError(t, d.RecordEnd())
	old := d.contents("ends")
	d.putNotes(10, 20)
	noError(t, errors.Join(d.Checkpoint(t.Context()), vfs.Replace(d.disk, "ends", old)))
	if d.crash(); len(d.Health().Alarms)+len(d.Repairs.Losses()) > 0 {
		t.Fatalf("the alarms are %q, and the losses %+v", d.Health().Alarms, d.Repairs.Losses())
	}
	d.wantAllNotes(20)
}

// wantAlarmOfTheEnds fails unless that is the only alarm.
func (d *depot) wantAlarmOfTheEnds() {
	d.t.Helper()
	if alarms := d.Health().Alarms; len(alarms) != 1 || !strings.Contains(fmt.Sprint(alarms), "the record of the log's end") {
		d.t.Errorf("the alarms are %q", alarms)
	}
}

func TestTheAlarmForADamagedRecordOfTheEndNamesIt(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		d := newDepot(t, 1)
		d.putNotes(0, 10)
		noError(t, errors.Join(d.RecordEnd(), d.disk.Zero("ends", 5, 10)))
		if restarts {
			d.crash()
		} else {
			noError(t, d.Repairs.Verify(t.Context()))
		}
		d.wantAlarmOfTheEnds()
	}
}

func TestARecordOfTheEndThatHasGoneIsDamage(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 10)
	noError(t, errors.Join(d.RecordEnd(), d.disk.Remove("ends"), d.disk.Remove("ends.copy"), d.disk.SyncDir(".")))
	if _, err := inspect(t, d.disk); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("inspecting found %v", err)
	}
	d.crash()
	d.wantAlarmOfTheEnds()
	if _, err := inspect(t, d.disk); err != nil {
		t.Errorf("after a start, inspecting found %v", err)
	}
}
