package store_test

import (
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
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
