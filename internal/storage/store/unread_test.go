package store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func isLog(name string) bool {
	return strings.HasPrefix(name, "log/") || strings.HasPrefix(name, "ledger/")
}

func TestAReadErrorThatPassesCostsNoWrite(t *testing.T) {
	const writes = 200
	faults := map[string]func(name string, from, to int64) bool{
		"all of the logs":     func(name string, _, _ int64) bool { return isLog(name) },
		"a page of each log":  func(name string, from, to int64) bool { return isLog(name) && from < 3*blockBytes && to > 2*blockBytes },
		"the logs and tables": func(name string, _, _ int64) bool { return isLog(name) || strings.HasSuffix(name, "01.table") },
	}
	cures := map[string]func(*depot){
		"a restart": (*depot).crash,
		"another try": func(d *depot) {
			_, err := d.Repairs.Reread(t.Context())
			noError(d.t, err)
			for _, loss := range d.Repairs.Losses() {
				noError(d.t, d.Repairs.Release(loss, false))
			}
		},
	}
	for fault, refuses := range faults {
		for cure, apply := range cures {
			t.Run(fault+", and "+cure, func(t *testing.T) {
				d := newDepot(t, 1)
				d.putNotes(0, writes/2)
				noError(t, errors.Join(d.Checkpoint(t.Context()), d.hear(1)))
				d.putNotes(writes/2, writes)
				disk := d.turnMoody()
				disk.refusesRead = refuses
				for range 2 {
					d.crash()
					noError(t, d.Resume())
					_, err := d.Write(notePut(writes), "")
					noError(t, errors.Join(err, d.Checkpoint(t.Context())))
					if _, err := d.Repairs.Reread(t.Context()); err != nil || len(d.Repairs.Losses()) == 0 || !d.Repairs.HasUnread() {
						t.Fatalf("during the fault the losses are %+v (%v)", d.Repairs.Losses(), err)
					}
				}
				disk.refusesRead = nil
				apply(d)
				d.wantAllNotes(writes)
				if slices.ContainsFunc(d.Repairs.Losses(), func(l store.Loss) bool { return l.Lost+l.Stranded > 0 }) || d.Seq(peer) != 1 {
					t.Errorf("the losses are %+v, and %d of the peer's changes are held", d.Repairs.Losses(), d.Seq(peer))
				}

				// Once they have been read, the kept files go, and the writes are as safe as any others.
				_, err := d.Repairs.Reread(t.Context())
				noError(t, err)
				if kept := d.lastFile(".unread"); kept != "" || d.Repairs.HasUnread() {
					t.Errorf("%q is still kept", kept)
				}
				d.disk.Lose("overlay/tables")
				d.crash()
				d.wantAllNotes(writes)
			})
		}
	}
}

func TestADiskThatCanMakeNoFilesPushesBack(t *testing.T) {
	const memtableBytes = 16 << 10
	for source, write := range map[string]func(*depot, int) error{"clients": (*depot).putNote, "peers": (*depot).hear} {
		d := newDepot(t, 1, func(cfg *store.Config) { cfg.Overlay.MemtableBytes = memtableBytes })
		disk := d.turnMoody()
		d.crash()
		disk.refusesCreate = true
		if d.Checkpoint(t.Context()) == nil || d.Health().Stuck == nil {
			t.Errorf("%s: a checkpoint that failed is not reported", source)
		}
		n := 1
		for ; write(d, n) == nil; n++ {
			if d.CheckpointDue() {
				_ = d.Checkpoint(t.Context())
			}
			if n == 2000 {
				t.Fatalf("%s: nothing is refused, and %d bytes are in memory", source, d.Health().Overlay.MemBytes)
			}
		}
		if d.Health().Failure == nil {
			t.Errorf("%s: no failure is reported", source)
		}
		disk.refusesCreate = false
		noError(t, errors.Join(d.Checkpoint(t.Context()), write(d, n), d.Health().Stuck))
	}
}

func TestAFileThatWillNotOpenIsDamageLikeAnyOther(t *testing.T) {
	sound := busyDepot(t, 1000)
	for _, file := range sound.disk.Files() {
		t.Run(file, func(t *testing.T) {
			d := &depot{t: t, disk: sound.disk.Clone(), cfg: sound.cfg}
			disk := d.turnMoody()
			disk.stuck = file
			var found error
			_, err := store.Inspect(t.Context(), disk, func(f store.Finding) { found = errors.Join(found, f.Err) })
			if err != nil || !errors.Is(found, vfs.ErrDamaged) {
				t.Errorf("inspecting found %v, %v", found, err)
			}
			d.open()
			if partOf(file) == "snapshot" || file == "overlay/tables" {
				return // only a peer can mend the one, and only fsck the other
			}
			noError(t, d.Resume())
			_, err = d.Write(notePut(60), "")
			noError(t, errors.Join(err, d.Checkpoint(t.Context())))
			disk.stuck = ""
			d.crash()
			d.wantAllNotes(61)
		})
	}
}

func TestNoPackGoesWhileTheIndexThatNamesItIsRefused(t *testing.T) {
	d := newDepot(t, 1)
	d.mustMove(1)
	noError(t, d.compact())
	noError(t, d.disk.SpoilSector(d.lastFile(".index"), 0))
	d.crash()
	noError(t, errors.Join(d.Shelf().Keep(func(epoch.ID) bool { return true }), d.disk.SyncDir("snapshots")))
	d.disk.HealSectors()
	d.crash()
	d.wantMoves(1)
}
