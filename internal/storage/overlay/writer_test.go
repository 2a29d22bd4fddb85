package overlay

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestOnlyALongDocumentsOwnKeyLeadsToItsBlock(t *testing.T) {
	o, _, err := Open(memfs.New(1), "overlay", nil, Options{})
	if err != nil {
		t.Fatal(err)
	}
	keys := []string{"a", "long/1", "long/1\x00", "long/2", "long/20", "long/3", "z"}
	isLong := map[string]bool{"long/1": true, "long/2": true, "long/3": true}
	var rows []byte
	for _, key := range keys {
		e := crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Writer: 1, Seq: 1, Kind: crdt.Value, Path: crdt.Path("").Member("f"), Value: "1"}
		if isLong[key] {
			e.Value = strings.Repeat("1", longBytes)
		}
		rows = crdt.AppendRow(rows, key, &e)
	}
	if err := o.Apply([]crdt.Span{{Writer: 1, To: 1, Rows: string(rows)}}); err != nil {
		t.Fatal(err)
	}
	o.Freeze(1)
	if _, err := o.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
	v := o.View()
	defer v.Close()
	table := v.version.layers[0].table
	for _, key := range keys {
		if entries, err := v.Get(key); len(entries) != 1 || err != nil {
			t.Errorf("%q has %d entries: %v", key, len(entries), err)
		}
		if block := table.search(key); isLong[key] && (table.firstKey(block) != key || table.firstKey(block+1) != key+"\x00") {
			t.Errorf("the block of %q covers %q to %q", key, table.firstKey(block), table.firstKey(block+1))
		}
	}
}
