package overlay

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestDeletedValuesReachNoRunOrTable(t *testing.T) {
	o, _, err := Open(memfs.New(1), "overlay", nil, Options{PinnedMemtables: 1})
	must(t, err)
	defer o.Close()
	var entries []crdt.Entry
	for i, op := range []crdt.Op{crdt.Put, crdt.Delete} {
		edit, err := crdt.ParseEdit(op, []byte(`{"cargo":"bananas"}`))
		must(t, err)
		span := crdt.Span{Writer: 1, From: clock.Seq(i), To: clock.Seq(i + 1)}
		entries, err = crdt.NewChange(false).Edit("", crdt.Resolve(entries, crdt.Committed(clock.Vector{1: span.From})), edit, crdt.Author{Dot: clock.Dot{Writer: 1, Seq: span.To}})
		must(t, err)
		for _, e := range entries {
			span.Rows += string(crdt.AppendRow(nil, "k", &e))
		}
		must(t, o.Apply([]crdt.Span{span}))
	}

	before := o.View()
	defer before.Close()
	runs, err := before.Runs(t.Context(), inWriterOrder(clock.Vector{1: 0}))
	if must(t, err); len(runs) != 1 || runs[0].To != 2 || strings.Contains(runs[0].Rows, "bananas") {
		t.Errorf("the runs are %+v", runs)
	}

	o.Freeze(1)
	_, err = o.Flush(t.Context())
	must(t, err)
	after := o.View()
	defer after.Close()
	if got, err := after.Get("k"); err != nil || len(got) != 2 || got[0].Kind != crdt.Create || got[1].Kind != crdt.End {
		t.Errorf("the table has %+v, %v", got, err)
	}

	// A cut between the two changes needs the value, and finds it in the pinned memtable.
	upto, err := after.Upto(t.Context(), clock.Vector{1: 1})
	must(t, err)
	if got := crdt.Resolve(collect(t, upto)["k"], crdt.Committed(clock.Vector{1: 1})).JSON(); string(got) != `{"cargo":"bananas"}` {
		t.Errorf("before the delete it was %s", got)
	}
}
