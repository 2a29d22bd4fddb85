package store_test

import (
	"reflect"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// edits returns a depot's first changes.
func edits(depot, n int) (spans []crdt.Span) {
	d := codectest.NewDepot(depot, 10)
	for ms := range n {
		spans = append(spans, d.Edit(int64(ms)))
	}
	return spans
}

// unpacked returns the spans as a run that has crossed a link.
func unpacked(t *testing.T, spans []crdt.Span) crdt.Span {
	packed, err := codec.Pack(codectest.Run(spans))
	noError(t, err)
	run, err := codec.Unpack(string(packed), codec.MaxRunBytes)
	noError(t, err)
	return run
}

func (d *depot) overlayDocs() map[string][]crdt.Entry {
	v, err := d.RawView()
	noError(d.t, err)
	defer v.Close()
	docs := map[string][]crdt.Entry{}
	for doc, err := range v.Overlay.Docs(d.t.Context(), "") {
		noError(d.t, err)
		docs[doc.Key] = append([]crdt.Entry(nil), doc.Entries...)
	}
	return docs
}

func TestARunIsLoggedPackedAndShowsAsItsRowsWould(t *testing.T) {
	first, second := edits(1, 2000), edits(2, 10)
	run := unpacked(t, first)
	d, plain := newDepot(t, 1), newDepot(t, 1)
	empty := len(d.contents(d.lastFile("log/")))
	noError(t, d.Apply(first[:5])) // so that some of the run is held already
	noError(t, d.Apply(append([]crdt.Span{run}, second...)))
	noError(t, plain.Apply(append(append(first[:5:5], codectest.Run(first)), second...)))
	want := plain.overlayDocs()
	if !reflect.DeepEqual(d.overlayDocs(), want) {
		t.Error("the outline changed what shows")
	}

	noError(t, d.Sync())
	log, err := vfs.ReadAll(d.disk, d.lastFile("log/"))
	noError(t, err)
	if len(log)-empty > len(run.Outline.Packed)+2000 {
		t.Errorf("the log has %d bytes, for a run of %d", len(log), len(run.Outline.Packed))
	}
	d.crash()
	if !reflect.DeepEqual(d.overlayDocs(), want) {
		t.Error("the restart changed what shows")
	}
}

// stormy is a depot whose memtable is filled by each run that fill applies.
func stormy(t *testing.T) (d *depot, now *time.Time, fill func()) {
	now = new(time.Unix(1e9, 0))
	d = newDepot(t, 1, func(c *store.Config) { c.Overlay.MemtableChanges, c.Now = 100, func() time.Time { return *now } })
	runs := 0
	return d, now, func() {
		runs++
		d.mustMove(runs)
		noError(t, d.Apply([]crdt.Span{unpacked(t, edits(runs, 500))}))
	}
}

func TestFlushesWaitForAStormToPass(t *testing.T) {
	for name, end := range map[string]func(d *depot, now *time.Time, fill func()){
		"a lull":   func(_ *depot, now *time.Time, _ func()) { *now = now.Add(3 * time.Second) },
		"one more": func(_ *depot, _ *time.Time, fill func()) { fill() },
		"a crash":  nil,
	} {
		t.Run(name, func(t *testing.T) {
			d, now, fill := stormy(t)
			for range 3 {
				if fill(); !d.SetAsideDue() || d.CheckpointDue() || d.BusyForRuns() {
					t.Fatal("the flush will not wait")
				}
				noError(t, d.SetAside())
			}
			if d.CheckpointDue() {
				t.Fatal("the flush will not wait for the storm's end")
			}
			if end != nil {
				if end(d, now, fill); d.SetAsideDue() || !d.CheckpointDue() {
					t.Fatal("the flush waits too long")
				}
				noError(t, d.Checkpoint(t.Context()))
			}
			noError(t, d.Sync())
			want, moves := d.overlayDocs(), d.moves()
			d.crash()
			d.mustMove(1) // its receipt was set aside first
			if d.wantMoves(moves); !reflect.DeepEqual(d.overlayDocs(), want) {
				t.Error("the restart changed what shows")
			}
		})
	}
}

func TestARespiteOutlastsALullIfItIsExtended(t *testing.T) {
	d, now, fill := stormy(t)
	fill()
	*now = now.Add(time.Minute)
	if d.ExtendRespite(); !d.SetAsideDue() || d.CheckpointDue() {
		t.Error("the flush will not wait")
	}
	if *now = now.Add(3 * time.Second); !d.CheckpointDue() {
		t.Error("the flush waits too long")
	}
}

func TestATrickleOfRunsPutsNothingOff(t *testing.T) {
	d, now, _ := stormy(t)
	for n := 1; !d.CheckpointDue(); n++ {
		noError(t, d.Apply([]crdt.Span{unpacked(t, edits(n, 1))}))
		if *now = now.Add(time.Second); d.SetAsideDue() {
			t.Fatal("the flush waits")
		}
	}
}

func TestOwnWritesThatWereSetAsideSurviveDamage(t *testing.T) {
	d, _, fill := stormy(t)
	noError(t, d.hear(1))
	noError(t, d.Checkpoint(t.Context()))
	for range 3 {
		fill()
		noError(t, d.SetAside())
	}
	d.rot(".table", 8)
	if d.Verify(t.Context()) == nil {
		t.Fatal("the table is sound")
	}
	noError(t, d.DropDamage())
	d.wantMoves(3)
}
