package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// raceTheCrane has made-up depots each set its field v, later than now, having seen only its creation.
func raceTheCrane(t *testing.T, d *depot, rivals int) {
	v, err := d.Store().View()
	must(t, err)
	defer v.Close()
	crane, err := v.Entries("crane")
	must(t, err)
	var spans []crdt.Span
	for i := range rivals {
		writer, now := clock.WriterID(i+1), time.Now().UnixMilli()
		key, doc := view.Introduction(writer, fmt.Sprint("rival", i))
		introduction, err := crdt.Import(doc, clock.Dot{Writer: writer, Seq: 1}, now)
		must(t, err)
		var rows []byte
		for i := range introduction {
			rows = crdt.AppendRow(rows, key, &introduction[i])
		}
		value := crdt.Entry{Incarnation: crane[0].Incarnation, Path: crdt.Path("").Member("v"), Kind: crdt.Value, Writer: writer, Seq: 2}
		value.Time, value.Value = now+1000+int64(i), fmt.Sprint(i)
		spans = append(spans, crdt.Span{Writer: writer, To: 2, Rows: string(crdt.AppendRow(rows, "crane", &value))})
	}
	must(t, d.Store().Apply(spans))
}

func TestAReadCountsTheConflictsThatItLeavesOutAndListsItsOwn(t *testing.T) {
	const rivals = 150
	a := newSwarm(t, 1)[0]
	a.write(api.Put, "crane", `{"v":"ours"}`)
	raceTheCrane(t, a, rivals)
	first := func(page api.Page, err error) api.Doc {
		must(t, err)
		return page.Docs[0]
	}
	q := api.Query{Prefix: "crane", Limit: 1}
	for _, doc := range []api.Doc{a.has("crane", `{"v":149}`), first(a.Scan(t.Context(), q))} {
		lists := func(value string) bool {
			return slices.ContainsFunc(doc.Conflicts["/v"], func(c api.Conflict) bool { return string(c.Value) == value })
		}
		if n := len(doc.Conflicts["/v"]); n != api.ManyConflicts+1 || n+doc.MoreConflicts != rivals || !lists(`"ours"`) || !lists("148") || lists("0") {
			t.Errorf("it counts %d more than these %d: %+v", doc.MoreConflicts, n, doc.Conflicts)
		}
	}
	withAuthors := api.Query{Prefix: "crane", Limit: 1, Authors: true}
	for _, doc := range []api.Doc{first(a.Conflicts(t.Context(), q)), first(a.Scan(t.Context(), withAuthors))} {
		if n := len(doc.Conflicts["/v"]); n != rivals || doc.MoreConflicts != 0 {
			t.Errorf("of %d conflicts, %d are listed and %d counted", rivals, n, doc.MoreConflicts)
		}
	}
}
