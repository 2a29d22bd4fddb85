package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func mustPack(t *testing.T, run crdt.Span) string {
	packed, err := codec.Pack(run)
	noError(t, err)
	return string(packed)
}

// runOf has a writer add to the counters of some documents, with a change for each.
func runOf(w clock.WriterID, from clock.Seq, total int64, keys ...string) crdt.Span {
	run := crdt.Span{Writer: w, From: from, To: from}
	var rows []byte
	for _, key := range keys {
		run.To++
		shard := crdt.AppendShard(nil, uint64(total), total)
		rows = crdt.AppendRow(rows, key, &crdt.Entry{Incarnation: founder, Path: crdt.Path("").Member("n"), Kind: crdt.Shard, Writer: w, Seq: run.To, Value: string(shard)})
	}
	run.Rows = string(rows)
	return run
}

func (d *depot) ingest(leastBytes int, runs ...crdt.Span) ([]int, error) {
	var packed []string
	for _, run := range runs {
		packed = append(packed, mustPack(d.t, run))
	}
	return d.Ingest(d.t.Context(), packed, leastBytes)
}

func TestRunsBecomeOneTableThatOutlivesACrash(t *testing.T) {
	var told []string
	d := newDepot(t, 1, func(c *store.Config) {
		c.Ingesting = func() (func(crdt.Doc), func(context.Context, store.Kept)) {
			var keys []string
			return func(doc crdt.Doc) { keys = append(keys, doc.Key) }, func(context.Context, store.Kept) { told = keys }
		}
	})
	d.mustMove(1) // so that its document is cached, and the memtable has something
	noError(t, d.Apply([]crdt.Span{runOf(52, 0, 1, "a", "b")}))
	tables := d.Health().Overlay.Tables

	inMemtable, afterGap := runOf(52, 2, 1000, "a", "b"), runOf(53, 1, 1000, "a", "b")
	taken, err := d.ingest(0, runOf(50, 0, 10, "a", "b"), inMemtable, afterGap, runOf(51, 0, 100, "a", "b"))
	if added := d.Health().Overlay.Tables - tables; err != nil || fmt.Sprint(taken) != "[0 3]" || added != 1 {
		t.Fatalf("it took runs %v into %d tables: %v", taken, added, err)
	}
	if !slices.Equal(told, []string{"a", "b"}) {
		t.Errorf("it told of %q", told)
	}
	d.wantMoves(112)
	noError(t, errors.Join(d.Apply([]crdt.Span{runOf(50, 2, 20, "a", "b")}), d.Sync()))
	d.crash()
	d.wantMoves(122)
	noError(t, errors.Join(d.Checkpoint(t.Context()), d.Merge(t.Context()), d.compact()))
	d.wantMoves(122)
}

func TestRunsThatAreShortOrOutOfOrderAreLeftForApply(t *testing.T) {
	d := newDepot(t, 1)
	files := len(d.disk.Files())
	if taken, err := d.ingest(1<<20, runOf(50, 0, 1, "a", "b")); len(taken) > 0 || err != nil {
		t.Errorf("of a short run it took %v: %v", taken, err)
	}
	if taken, err := d.ingest(0, runOf(50, 0, 1, "a", "b"), runOf(51, 0, 1, "b", "a")); len(taken) > 0 || !errors.Is(err, overlay.ErrUnfit) {
		t.Errorf("of runs out of order it took %v: %v", taken, err)
	} else if blame, ok := errors.AsType[interface {
		error
		Culprit() clock.WriterID
	}](err); !ok || blame.Culprit() != 51 {
		t.Errorf("it does not blame the run that was out of order: %v", err)
	}
	if left := len(d.disk.Files()) - files; left > 1 { // the list of tables may be new
		t.Errorf("it left %d files", left)
	}
	d.wantMoves(0)
}

func TestManyRunsOfWritersInTheMemtableStillBecomeATable(t *testing.T) {
	d := newDepot(t, 1)
	var runs []crdt.Span
	for w := range clock.WriterID(4) {
		noError(t, d.Apply([]crdt.Span{runOf(50+w, 0, 1, "a", "b")}))
		runs = append(runs, runOf(50+w, 2, 10, "a", "b"))
	}
	wantTaken := func(want int, when string) {
		t.Helper()
		if taken, err := d.ingest(0, runs...); err != nil || len(taken) != want {
			t.Fatalf("%s, it took runs %v: %v", when, taken, err)
		}
	}
	release := d.Pin()
	wantTaken(0, "while a ballot needs exact cuts")
	release()
	wantTaken(4, "afterwards")
	d.wantMoves(40)
	d.crash()
	d.wantMoves(40)
}
