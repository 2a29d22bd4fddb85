package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A client that has written at one depot may ask another to wait for that write. Its
// having arrived is not enough, if the creation of its document has not.
func TestChangeWaitsUntilWhatItBuildsOnHasArrived(t *testing.T) {
	creator, editor, reader := newDepot(t, 1), newDepot(t, 2, writingAs(20)), newDepot(t, 3, writingAs(30))
	_, err := creator.Write([]api.Edit{{Op: api.Put, Key: "crane/7", Doc: []byte(`{}`)}}, "")
	noError(t, err)
	creation := creator.TakeOwn()
	noError(t, editor.Apply(creation))
	receipt, err := editor.Write([]api.Edit{{Op: api.Patch, Key: "crane/7", Doc: []byte(`{"held":true}`)}}, "")
	noError(t, err)

	wantWaiting := func(want bool) {
		t.Helper()
		v, err := reader.View()
		noError(t, err)
		defer v.Close()
		doc, _ := v.Get("crane/7")
		writers := clock.Vector{receipt.Change.Writer: 1, creator.Writer(): 1, 99: 1}
		onKey, _ := v.Waits(writers, "crane/7")
		underPrefix, _ := v.WaitsUnder(t.Context(), writers, "crane/")
		elsewhere, _ := v.WaitsUnder(t.Context(), writers, "b")
		if others, _ := v.Waits(clock.Vector{creator.Writer(): 1, 99: 1}, "crane/7"); others {
			t.Error("it waits for writers that have no change there")
		}
		if !v.Covers(receipt.Change) || (doc.Doc == nil) != want || onKey != want || underPrefix != want || elsewhere {
			t.Errorf("the document is %s, and waits: %t, %t, %t", doc.Doc, onKey, underPrefix, elsewhere)
		}
	}
	noError(t, reader.Apply(editor.TakeOwn()))
	wantWaiting(true)
	noError(t, reader.Apply(creation))
	wantWaiting(false)
}

func writingAs(w clock.WriterID) func(*store.Config) {
	return func(cfg *store.Config) {
		cfg.Writer = w
		cfg.Name = w.String()
	}
}

// A claim may be refused because it follows a gap, and then turn out to have been lost
// with that gap. The clock then passes over its number, and it must not hold its key.
func TestAClaimThatWasNeverStoredHoldsNothing(t *testing.T) {
	damaged, d := newDepot(t, 1), newDepot(t, 2, writingAs(20))
	claim := []api.Edit{{Op: api.Put, Key: "crane/7", Doc: []byte(`{}`), IfAbsent: true}}
	damaged.mustMove(1)
	damaged.TakeOwn()
	receipt, err := damaged.Write(claim, "")
	noError(t, err)
	if err := d.Apply(damaged.TakeOwn()); !errors.Is(err, overlay.ErrGap) {
		t.Fatalf("a span after a gap got %v", err)
	}
	noError(t, d.Apply([]crdt.Span{{Writer: receipt.Change.Writer, To: receipt.Change.Seq}}))

	time.Sleep(2 * time.Millisecond) // so that the next claim has the later timestamp
	_, err = d.Write(claim, "")
	noError(t, err)
	v, err := d.View()
	noError(t, err)
	defer v.Close()
	if doc, _ := v.Get("crane/7"); doc.Doc == nil {
		t.Error("a claim lost to one that no depot has")
	}
}
