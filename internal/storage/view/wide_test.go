package view

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func TestPagesHaveTheLongValuesOfADocumentWithVeryManyChanges(t *testing.T) {
	l, long := newLayers(t), strings.Repeat("long", 1000)
	l.race(2, crdt.Put, true, `{"note":"`+long+`"}`, "k") // one claim loses, and is quarantined
	l.fold()
	var fields []string
	for i := range crdt.BulkyEntries + 1 {
		fields = append(fields, fmt.Sprintf(`"%d":1`, i))
	}
	l.race(1, crdt.Patch, false, "{"+strings.Join(fields, ",")+"}", "k")

	v := l.view()
	want, err := v.Get("k")
	check(t, err)
	page, err := v.Scan(t.Context(), api.Query{Limit: 10})
	check(t, err)
	if len(page.Docs) != 1 || !bytes.Contains(want.Doc, []byte(long)) || !bytes.Equal(page.Docs[0].Doc, want.Doc) {
		t.Error("a scan differs from a read by key")
	}
	listed, err := v.Quarantine(t.Context(), "", QuarantineID{}, 10)
	check(t, err)
	if len(listed.Entries) != 1 || !bytes.Contains(listed.Entries[0].Doc, []byte(long)) {
		t.Errorf("the quarantine lacks the value: %.200v", listed.Entries)
	}
}
