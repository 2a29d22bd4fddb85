package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func (d *depot) hearAll(from, to int) {
	d.t.Helper()
	for n := from; n <= to; n++ {
		noError(d.t, d.hear(n))
	}
}

func (d *depot) salvageAll() {
	d.t.Helper()
	for tries := 0; d.Repairs.SalvageDue(); tries++ {
		if noError(d.t, d.Repairs.Salvage(d.t.Context())); tries > 3 {
			d.t.Fatal("the salvage does not end")
		}
	}
	_, err := d.Repairs.Reread(d.t.Context())
	noError(d.t, err)
}

func TestSoundTablesAfterADamagedOneAreKept(t *testing.T) {
	harms := map[string]func(d *depot, table string){
		"found by a start": func(d *depot, table string) { d.disk.Lose(table); d.crash() },
		"found by the scrub": func(d *depot, table string) {
			noError(d.t, d.disk.FlipBit(table, 20))
			if d.Repairs.Verify(d.t.Context()) == nil {
				d.t.Fatal("the table is sound")
			}
			noError(d.t, d.Repairs.DropDamage())
		},
	}
	for how, harm := range harms {
		for _, inDamaged := range []int{0, 3} {
			t.Run(fmt.Sprint(how, ", with so many of the peer's changes in it: ", inDamaged), func(t *testing.T) {
				d := newDepot(t, 1)
				d.putNotes(0, 5)
				d.hearAll(1, inDamaged)
				noError(t, d.Checkpoint(t.Context()))
				first := d.lastFile(".table")
				d.hearAll(inDamaged+1, 10)
				noError(t, d.Checkpoint(t.Context()))
				d.hearAll(11, 15) // which only the log has
				noError(t, d.Sync())

				harm(d, first)
				d.salvageAll()
				noError(t, errors.Join(d.Resume(), d.Checkpoint(t.Context())))
				counted := slices.ContainsFunc(d.Health().Alarms, func(a api.Alarm) bool {
					return a.Code == api.AlarmChangesMissing && strings.HasPrefix(a.Text, "15 changes")
				})
				if counted != (inDamaged > 0) {
					t.Errorf("the alarms are %q", d.Health().Alarms)
				}
				d.crash()
				d.salvageAll()
				d.hearAll(1, inDamaged) // another depot has these, and no more
				d.salvageAll()
				d.crash()
				d.salvageAll()
				if left := d.lastFile(".ahead") + d.lastFile(".unread"); d.Seq(peer) != 15 || left != "" {
					t.Errorf("%d of the peer's 15 changes are held, and %q is left", d.Seq(peer), left)
				}
				d.wantAllNotes(5)
			})
		}
	}
}

func TestARepairedBacklogIsNotHeldInMemoryWhole(t *testing.T) {
	const writes, memtableBytes = 4000, 512 << 10
	d := newDepot(t, 1, func(cfg *store.Config) { cfg.Overlay.MemtableBytes = memtableBytes })
	for i := range writes / 50 {
		edits := notePut(50 * i)
		for k := 1; k < 50; k++ {
			edits = append(edits, notePut(50*i+k)...)
		}
		for k := range edits {
			edits[k].Doc = fmt.Appendf(nil, `{"text":%q,"more":"%s"}`, noteText(50*i+k), strings.Repeat("x", 1000))
		}
		_, err := d.Write(edits, "")
		if noError(t, err); d.CheckpointDue() {
			noError(t, d.Checkpoint(t.Context()))
		}
	}
	before := d.Health().Overlay.Tables
	d.disk.Lose("overlay/tables")
	d.crash()
	if d.wantAllNotes(writes); d.Health().Overlay.Tables < before/3 {
		t.Errorf("%d tables have become %d", before, d.Health().Overlay.Tables)
	}
}

func TestOneBadBitInTheIndexCostsNoDocument(t *testing.T) {
	sound := newDepot(t, 1)
	index := sound.lastFile(".index")
	for at := 0; at < len(sound.contents(index)); at += 13 {
		d := &depot{t: t, disk: sound.disk.Clone(), cfg: sound.cfg}
		d.cfg.FS = d.disk
		noError(t, d.disk.FlipBit(index, uint64(8*at)))
		d.open()
		d.mustMove(1)
		if damaged, _ := d.Repairs.Damage(); !damaged || !errors.Is(d.Repairs.Verify(t.Context()), vfs.ErrDamaged) {
			t.Fatalf("a bad bit in byte %d goes unnoticed", at)
		}
	}
}

func TestTheScrubReadsPastTheCache(t *testing.T) {
	d := busyDepot(t, 1000)
	disk := d.turnMoody()
	d.crash()
	disk.evicted = map[string]bool{}
	read := map[string]bool{}
	disk.refusesRead = func(name string, _, _ int64) bool {
		if read[name] = true; !disk.evicted[name] {
			t.Errorf("%s is read from the cache", name)
		}
		return false
	}
	noError(t, d.Repairs.Verify(t.Context()))
	if !read[d.lastFile(".pack")] || !read[d.lastFile(".table")] {
		t.Errorf("only %v were read", read)
	}
}

func TestWithTheListLostOnlyThisFoldersTablesAreSalvaged(t *testing.T) {
	stranger := newDepot(t, 2, func(cfg *store.Config) { cfg.Writer = 500 })
	stranger.putNotes(0, 3)
	noError(t, stranger.Checkpoint(t.Context()))
	for _, foreign := range []bool{false, true} {
		d := newDepot(t, 1)
		noError(t, d.hear(1))
		noError(t, d.Checkpoint(t.Context()))
		if foreign {
			d.disk.Replace(d.lastFile(".table"), stranger.contents(stranger.lastFile(".table")))
		}
		d.disk.Lose("overlay/tables")
		d.crash()
		d.crash() // the table has been set aside by now
		noError(t, d.Repairs.Salvage(t.Context()))
		if held := d.Clock(); held[stranger.Writer()] > 0 || (held[peer] == 0) != foreign || (d.lastFile(".stray") != "") != foreign || d.Repairs.SalvageDue() {
			t.Errorf("it holds %v, and has the files %v", held, d.disk.Files())
		}
	}
}

func TestAStopWhileALogIsBeingKeptDoesNotMakeItMissing(t *testing.T) {
	for step := 1; ; step++ {
		d := newDepot(t, 1)
		d.hearAll(1, 3)
		noError(t, d.Checkpoint(t.Context()))
		d.hearAll(4, 6) // which must wait in the log for those
		d.putNotes(0, 5)
		d.disk.Lose(d.lastFile(".table"))
		d.disk.Crash()
		d.disk.FailFrom(step)
		d.cfg.Writer++
		if s, err := store.Open(t.Context(), d.cfg); err == nil {
			_ = errors.Join(s.Resume(), s.Checkpoint(t.Context())) // it may stop at any step
		}
		if !d.disk.Failed() {
			return
		}
		d.disk.Heal()
		d.crash()
		if slices.ContainsFunc(d.Health().Alarms, func(a api.Alarm) bool { return strings.Contains(a.Text, "the log") }) {
			t.Fatalf("after a stop at step %d, the alarms are %q", step, d.Health().Alarms)
		}
	}
}
