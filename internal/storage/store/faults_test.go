package store_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// shift is a little of everything. It goes on after errors, as an owner would,
// and returns the moves that it sent, and the receipts of those acknowledged.
func (d *depot) shift() (sent int, acked map[int]store.Receipt) {
	ctx, acked := d.t.Context(), map[int]store.Receipt{}
	checkpoint := func() error { return d.Checkpoint(ctx) }
	for _, chore := range []func() error{
		d.Sync, checkpoint, checkpoint, checkpoint, func() error { return d.Merge(ctx) }, d.compact, checkpoint, d.Sync,
	} {
		_ = d.hear(int(d.Clock()[peer]) + 1)
		if r, err := d.move(sent); err == nil {
			acked[sent] = r
		}
		sent++
		_ = chore()
	}
	return sent, acked
}

// audit requires that all acknowledged moves show, and that none counts twice.
func (d *depot) audit(sent int, acked map[int]store.Receipt) {
	d.t.Helper()
	if _, behind := d.Behind(); behind != nil || d.Health().Alarms != nil || d.moves() < len(acked) {
		d.t.Fatalf("%d of %d moves show: %v, %q", d.moves(), len(acked), behind, d.Health().Alarms)
	}
	for id := range sent {
		again, err := d.move(id)
		noError(d.t, err)
		if first, ok := acked[id]; ok && (again.Change != first.Change || again.Version != first.Version) {
			d.t.Fatalf("move %d got %v, and then %v", id, first, again)
		}
	}
	d.wantMoves(sent)
}

func TestAFaultAtEveryStep(t *testing.T) {
	for name, inject := range map[string]func(*memfs.FS, int){"power cut": (*memfs.FS).FailFrom, "one failure": (*memfs.FS).FailAt} {
		for n, reached := 1, true; reached; n++ {
			for seed := range uint64(4) {
				t.Run(fmt.Sprintf("%s at %d, seed %d", name, n, seed), func(t *testing.T) {
					d := newDepot(t, uint64(n)<<8|seed)
					inject(d.disk, n)
					sent, acked := d.shift()
					reached = d.disk.Failed()
					d.crash()
					d.audit(sent, acked)
				})
			}
		}
	}
}

func TestAPowerCutAtEveryStepOfRecovery(t *testing.T) {
	for n, reached := 1, true; reached; n++ {
		d := newDepot(t, uint64(n))
		sent, acked := d.shift()
		d.disk.Crash()
		d.disk.FailFrom(n)
		d.cfg.Writer++
		_, _ = store.Open(t.Context(), d.cfg)
		reached = d.disk.Failed()
		d.crash()
		d.audit(sent, acked)
	}
}

func TestABadDiskRefusesWritesUntilItIsWell(t *testing.T) {
	for cause, spoil := range map[error]func(*memfs.FS){
		syscall.ENOSPC:    func(m *memfs.FS) { m.SetCapacity(m.Used() + 10) },
		memfs.ErrInjected: (*memfs.FS).FailSyncs,
	} {
		d := newDepot(t, 1)
		d.mustMove(0)
		spoil(d.disk)
		for range 2 {
			if _, err := d.move(1); !errors.Is(err, store.ErrDisk) || !errors.Is(err, cause) || !d.CheckpointDue() {
				t.Fatalf("with %v, a write got %v", cause, err)
			}
			if d.hear(1) == nil || d.Checkpoint(t.Context()) == nil {
				t.Fatalf("with %v, the disk was written", cause)
			}
			d.wantMoves(1)
		}
		d.disk.Heal()
		d.disk.SetCapacity(0)
		noError(t, d.Checkpoint(t.Context()))
		d.mustMove(2)
		d.crash()
		d.wantMoves(2) // the refused write stays refused
	}
}

// A file that fails just after its fsync must not go unnoticed until the disk is well again.
func TestAnAcknowledgedWriteLeavesNoFailureForTheNext(t *testing.T) {
	for step := 1; step <= 12; step++ {
		d := newDepot(t, 1)
		d.mustMove(0)
		d.disk.FailAt(step)
		if _, err := d.move(1); err != nil {
			continue
		}
		d.disk.Heal()
		if d.CheckpointDue() {
			noError(t, d.Checkpoint(t.Context()))
		}
		if _, err := d.move(2); err != nil {
			t.Errorf("after a failure at step %d, a write to a sound disk got %v", step, err)
		}
	}
}

// A record whose own fsync never came has no parity frame and no sync marker. If it rots, it passes
// for a tear, so a restart's finding it in the log is no ground to acknowledge it.
func TestAWriteInDoubtIsAcknowledgedOnlyOnceItIsSafe(t *testing.T) {
	d := newDepot(t, 1)
	d.mustMove(0)
	d.disk.FailAt(2) // after the record
	if _, err := d.move(1); !errors.Is(err, store.ErrDisk) {
		t.Fatalf("the write got %v", err)
	}
	d.disk.SetCapacity(d.disk.Used())
	d.open()
	d.wantMoves(2)
	if _, err := d.move(1); !errors.Is(err, store.ErrDisk) {
		t.Fatalf("sent again before a checkpoint, it got %v", err)
	}
	d.disk.SetCapacity(0)
	noError(t, d.Checkpoint(t.Context()))
	d.mustMove(1)
	d.wantMoves(2)
}

// stubborn is a disk that will not delete the log.
type stubborn struct {
	vfs.FS
	refuse bool
}

func (s *stubborn) Remove(name string) error {
	if s.refuse && strings.HasPrefix(name, "log/") {
		return memfs.ErrInjected
	}
	return s.FS.Remove(name)
}

// The write that follows a refused one has the same number. If a restart reads
// the refused one first, it takes the other for a repeat.
func TestARefusedWriteNeverDisplacesALaterOne(t *testing.T) {
	var disk stubborn
	d := newDepot(t, 1, func(cfg *store.Config) { disk.FS, cfg.FS = cfg.FS, &disk })
	d.mustMove(0)
	noError(t, d.Checkpoint(t.Context()))
	d.disk.FailAt(2)
	if _, err := d.Write([]api.Edit{{Op: api.Put, Key: "refused", Doc: []byte(`{}`)}}, ""); err == nil {
		t.Fatal("the fsync did not fail")
	}
	disk.refuse = true
	_ = d.Checkpoint(t.Context())
	if _, err := d.move(1); err == nil {
		t.Fatal("a number was used again while the failed segment is on disk")
	}
	disk.refuse = false
	noError(t, d.Checkpoint(t.Context()))
	d.mustMove(1)
	d.rot("overlay/tables", 9) // and with it the log position
	d.crash()
	d.wantMoves(2)
}

func TestADamagedOverlayKeepsOwnWritesAndWaitsForPeers(t *testing.T) {
	for name, discover := range map[string]func(*depot){
		"by the scrub": func(d *depot) {
			d.rot(".table", 20)
			if err := d.Repairs.Verify(t.Context()); !errors.Is(err, vfs.ErrDamaged) {
				t.Fatalf("the scrub found %v", err)
			}
			noError(t, d.Repairs.DropDamage())
		},
		"at a start": func(d *depot) {
			noError(t, d.disk.Remove("overlay/00000001.table"))
			noError(t, d.disk.SyncDir("overlay"))
			d.crash()
		},
	} {
		d := newDepot(t, 1)
		noError(t, d.hear(1))
		d.mustMove(0)
		noError(t, d.Checkpoint(t.Context()))
		noError(t, d.hear(2)) // only in the log, yet the next write may have seen it
		d.mustMove(1)
		discover(d)
		d.crash() // the repair is remembered
		d.wantMoves(2)
		for n := 1; n <= 2; n++ {
			regained, _ := d.Behind()
			if _, err := d.move(2); regained || !errors.Is(err, store.ErrRepairing) {
				t.Fatalf("%s: without the peer's change %d, regained is %t and a write got %v", name, n, regained, err)
			}
			noError(t, d.hear(n))
		}
		if regained, _ := d.Behind(); !regained {
			t.Fatalf("%s: all is back, but the store does not say so", name)
		}
		noError(t, d.Resume())
		d.crash()
		d.audit(3, nil)
	}
}

func TestAFlippedBitInTheLogCostsNoWrite(t *testing.T) {
	d := newDepot(t, 1)
	d.mustMove(0)
	noError(t, d.Checkpoint(t.Context()))
	d.mustMove(1)
	noError(t, d.Sync())
	d.rot("log/", 8*30)
	d.crash()
	d.wantMoves(2)
	if _, behind := d.Behind(); behind != nil || len(d.Health().Alarms) != 1 {
		t.Errorf("%v, alarms %q", behind, d.Health().Alarms)
	}
}

// garbling is a disk that writes the next table wrong.
type garbling struct {
	vfs.FS
	armed bool
}

func (g *garbling) Create(name string) (vfs.File, error) {
	f, err := g.FS.Create(name)
	if err == nil && g.armed && strings.HasSuffix(name, ".table") {
		g.armed = false
		return garbled{f}, nil
	}
	return f, err
}

type garbled struct{ vfs.File }

func (g garbled) Write(b []byte) (int, error) { return g.File.Write(make([]byte, len(b))) }

func TestATableThatReadsBackWrongIsWrittenAgainAtOnce(t *testing.T) {
	disk := &garbling{}
	d := newDepot(t, 1, func(cfg *store.Config) { disk.FS, cfg.FS = cfg.FS, disk })
	d.mustMove(0)
	disk.armed = true
	noError(t, d.Checkpoint(t.Context()))
	if disk.armed {
		t.Fatal("no table was written")
	}
	d.crash()
	d.wantMoves(1)
}

func TestAnEpochNeverRestsOnOneSuperblock(t *testing.T) {
	for step := 1; ; step++ {
		d := newDepot(t, 1)
		d.mustMove(0)
		d.disk.FailAt(step)
		if d.compact() == nil {
			return
		}
		d.disk.FailAt(0)
		d.disk.SetCapacity(1) // so that a start cannot bring the two files into step
		d.crash()
		shown, _ := d.Epoch()
		noError(t, d.disk.FlipBit("superblock", 100))
		d.crash()
		if now, _ := d.Epoch(); now.Number < shown.Number {
			t.Fatalf("after a fault at step %d, went back from epoch %s to %s", step, shown, now)
		}
	}
}
