package replica

import (
	"reflect"
	"testing"
	"time"

	"tideline/internal/clock"
	"tideline/internal/merge"
)

// They may lie for hours, long after the tail has dropped them, and every node that starts asks for them.
func TestManyDormantChangesDoNotKeepARestartedNodeStale(t *testing.T) {
	s := newSwarm(t, "a", "b")
	a, b := s[0], s[1]
	a.node.Crash()
	b.node.Crash()
	a.tailBytes = 1
	a.start()

	const editor, changes = 7, 10_000
	birth := clock.Dot{Writer: 8, Seq: 1}
	var edits []merge.Span
	for n := range clock.Seq(changes) {
		e := merge.Entry{Life: birth, Path: merge.Path("").Member("f"), Kind: merge.Value, Writer: editor, Seq: n + 1, Value: "1"}
		edits = append(edits, merge.Span{Writer: editor, From: n, To: n + 1, Rows: string(merge.AppendRow(nil, "k", &e))})
	}
	must(t, a.sync.Apply(edits))
	a.relay.Publish(edits)
	b.start()
	if !b.world.RunUntil(b.synced, time.Minute) {
		t.Fatal("b is still catching up")
	}
	must(t, a.Feed([]merge.Span{{Writer: birth.Writer, To: birth.Seq}}))
	b.await("it shows them", func() bool { return b.store.Seq(editor) == changes })
	if got, want := b.entries("k"), a.entries("k"); len(got) != 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("b has %+v, and a has %+v", got, want)
	}
}

func (d *depot) entries(key string) []merge.Entry {
	v, err := d.store.RawView()
	must(d.t, err)
	defer v.Close()
	entries, err := v.Overlay.Get(key)
	must(d.t, err)
	return entries
}
