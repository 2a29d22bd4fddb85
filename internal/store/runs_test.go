package store_test

import (
	"reflect"
	"testing"

	"tideline/internal/codec"
	"tideline/internal/codec/codectest"
	"tideline/internal/merge"
	"tideline/internal/vfs"
)

// edits returns a depot's first changes.
func edits(depot, n int) (spans []merge.Span) {
	d := codectest.NewDepot(depot, 10)
	for ms := range n {
		spans = append(spans, d.Edit(int64(ms)))
	}
	return spans
}

// unpacked returns the spans as a run that has crossed a link.
func unpacked(t *testing.T, spans []merge.Span) merge.Span {
	packed, err := codec.Pack(codectest.Run(spans))
	noError(t, err)
	run, err := codec.Unpack(string(packed), codec.MaxRunBytes)
	noError(t, err)
	return run
}

func (d *depot) overlayDocs() map[string][]merge.Entry {
	v, err := d.RawView()
	noError(d.t, err)
	defer v.Close()
	docs := map[string][]merge.Entry{}
	for doc, err := range v.Overlay.Docs(d.t.Context(), "") {
		noError(d.t, err)
		docs[doc.Key] = append([]merge.Entry(nil), doc.Entries...)
	}
	return docs
}

func TestARunIsLoggedPackedAndShowsAsItsRowsWould(t *testing.T) {
	first, second := edits(1, 2000), edits(2, 10)
	run := unpacked(t, first)
	d, plain := newDepot(t, 1), newDepot(t, 1)
	noError(t, d.Apply(first[:5])) // so that some of the run is held already
	noError(t, d.ApplyTogether(append([]merge.Span{run}, second...)))
	noError(t, plain.Apply(append(append(first[:5:5], codectest.Run(first)), second...)))
	want := plain.overlayDocs()
	if !reflect.DeepEqual(d.overlayDocs(), want) {
		t.Error("the outline changed what shows")
	}

	noError(t, d.Sync())
	log, err := vfs.ReadAll(d.disk, d.lastFile("log/"))
	noError(t, err)
	if len(log) > len(run.Outline.Packed)+2000 {
		t.Errorf("the log has %d bytes, for a run of %d", len(log), len(run.Outline.Packed))
	}
	d.crash()
	if !reflect.DeepEqual(d.overlayDocs(), want) {
		t.Error("the restart changed what shows")
	}
}
