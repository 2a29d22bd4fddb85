package store_test

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A plain delete leaves no record, so the judge must find it among the changes, however it comes by them.
func TestABatchFallsWholeToAPlainDelete(t *testing.T) {
	for _, way := range []string{"before the batch", "after the batch", "in a run that becomes a table"} {
		t.Run(way, func(t *testing.T) {
			booker, deleter := newDepot(t, 1), newDepot(t, 2, writingAs(20))
			write := func(d *depot, edits ...api.Edit) {
				_, err := d.Write(edits, "")
				noError(t, err)
			}
			write(booker, api.Edit{Op: api.Put, Key: "slot", Doc: []byte(`{}`)})
			noError(t, deleter.Apply(booker.TakeOwn()))
			write(deleter, api.Edit{Op: api.Delete, Key: "slot"})
			write(booker, api.Edit{Op: api.Patch, Key: "slot", Doc: []byte(`{"ship":"Ada"}`)}, api.Edit{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true})
			d, from := booker, deleter
			if way == "before the batch" {
				d, from = deleter, booker
			}
			wantFallen := func(when string) {
				v, err := d.View()
				noError(t, err)
				defer v.Close()
				if doc, err := v.Get("crane"); err != nil || doc.Doc != nil || len(doc.Quarantined) != 1 {
					t.Errorf("%s the crane is %+v, %v", when, doc, err)
				}
			}
			if spans := from.TakeOwn(); way == "in a run that becomes a table" {
				v, err := from.View()
				noError(t, err)
				runs, err := v.Overlay.Runs(t.Context(), []clock.Dot{{Writer: from.Writer()}})
				v.Close()
				noError(t, err)
				if taken, err := d.ingest(0, runs...); err != nil || len(taken) != 1 {
					t.Fatalf("took %v, %v", taken, err)
				}
			} else {
				noError(t, d.Apply(spans))
			}
			wantFallen("on arrival")
			noError(t, d.Sync())
			d.crash()
			wantFallen("after a restart")
			noError(t, d.compact())
			wantFallen("in the next epoch")
		})
	}
}

// No depot makes a record without its entries. It stands in here for any fault that would have a claim lose at once.
func TestAClaimThatWouldFallAtOnceIsRefused(t *testing.T) {
	rival, d := newDepot(t, 1), newDepot(t, 2, writingAs(20), func(cfg *store.Config) {
		cfg.Wall = func() time.Time { return time.Now().Add(time.Hour) }
	})
	claim := []api.Edit{{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true}}
	_, err := rival.Write(claim, "")
	noError(t, err)
	spans := rival.TakeOwn()
	for i := range spans {
		var rows []byte
		for record := range crdt.Records(spans[i]) {
			rows = crdt.AppendRow(rows, crdt.TxnKey(record.Incarnation), &record)
		}
		spans[i].Rows = string(rows)
	}
	noError(t, d.Apply(spans))

	if _, err := d.Write(claim, ""); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("the claim got %v", err)
	}
	d.mustMove(1)
	v, err := d.View()
	noError(t, err)
	defer v.Close()
	if doc, err := v.Get("crane"); err != nil || doc.Doc != nil || len(doc.Quarantined) > 0 || d.Undecided() != 1 {
		t.Errorf("the claim left %+v, %v, and %d transactions", doc, err, d.Undecided())
	}
}
