package workload

import (
	"bytes"
	"encoding/json"
	"io"
	"maps"
	"math"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func mustNew(t testing.TB, spec Spec) *Workload {
	t.Helper()
	w, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %.4g, want %.4g", what, got, want)
	}
}

func TestDataIsSortedAndLooksLikeFreight(t *testing.T) {
	var data bytes.Buffer
	if _, err := mustNew(t, Spec{Name: "hotfield", Seed: 1, Depots: 3, Docs: 700, Rate: FullRate}).WriteTo(&data); err != nil {
		t.Fatal(err)
	}
	var docs, docBytes, packed int
	var previous string
	var block []byte
	encoder, _ := zstd.NewWriter(nil)
	for line := range bytes.Lines(data.Bytes()) {
		var row struct {
			Key string
			Doc json.RawMessage
		}
		var fields map[string]any
		if json.Unmarshal(line, &row) != nil || json.Unmarshal(row.Doc, &fields) != nil || len(fields) != 12 {
			t.Fatalf("not a dozen fields: %s", line)
		}
		if row.Key <= previous {
			t.Fatalf("%q follows %q", row.Key, previous)
		}
		previous, docs, docBytes = row.Key, docs+1, docBytes+len(row.Doc)
		if block = append(block, row.Doc...); docs%50 == 0 {
			packed, block = packed+len(encoder.EncodeAll(block, nil)), nil
		}
	}
	near(t, "the number of documents", float64(docs), 3*700+1, 0)
	near(t, "a document's size", float64(docBytes/docs), 1300, 0.03)
	near(t, "compression in blocks of 64 KB", float64(docBytes)/float64(packed), 3, 0.1)
}

func TestFreightMix(t *testing.T) {
	w := mustNew(t, Spec{Name: "freight", Seed: 2, Depots: 600, Docs: FullDocs, Rate: FullRate})
	const depot = 17
	hour := w.WritesPerHour()
	ops, visits := map[Op]float64{}, 0.0
	busy := [2]map[Doc]float64{{}, {}}
	for i := range 2 * hour {
		write := w.Write(depot, i)
		ops[write.Op]++
		if write.Doc.Depot != depot {
			visits++
		} else if write.Op == Patch || write.Op == Increment {
			busy[i/hour][write.Doc]++
		}
	}
	all := float64(2 * hour)
	near(t, "the share of patches", ops[Patch]/all, 0.7, 0.01)
	near(t, "the share of visits", visits/all, 0.01, 0.1)
	near(t, "creations", ops[Create], all/10_000, 0)
	near(t, "deletes", ops[Delete], all/10_000, 0)
	near(t, "an hour's busy documents", float64(len(busy[0])), FullDocs/10, 0)
	top := 0.0
	for d, n := range busy[0] {
		top = max(top, n)
		if busy[1][d] > 0 {
			t.Fatalf("%v is busy two hours running", d)
		}
	}
	near(t, "the busiest document's share", top/float64(hour), 1/zipfSum(FullDocs/10), 0.05)
}

func zipfSum(n int) (sum float64) {
	for rank := range n {
		sum += math.Pow(float64(rank+1), -zipfExponent)
	}
	return sum
}

func TestZipfTailMatchesTheExactLaw(t *testing.T) {
	w := mustNew(t, Spec{Name: "scatter", Seed: 3, Depots: 100, Docs: FullDocs, Rate: FullRate})
	const draws, head = 200_000, 20_000
	r, within := dice(1), 0.0
	for range draws {
		if w.rank(&r) < head {
			within++
		}
	}
	near(t, "the head's share", within/draws, zipfSum(head)/zipfSum(w.ranks), 0.01)
}

// The audit demands an empty quarantine, which is fair only if this holds.
func TestDeletesRaceNothing(t *testing.T) {
	for _, name := range Names {
		w := mustNew(t, Spec{Name: name, Seed: 4, Depots: 3, Docs: 100, Rate: 1})
		edited, created, deleted := map[Doc]bool{}, map[Doc]bool{}, map[Doc]bool{}
		keys := map[string]Doc{}
		for i := range int64(45_000) {
			for depot := range w.Depots {
				write := w.Write(depot, i)
				d := write.Doc
				if other, ok := keys[w.Key(d)]; ok && other != d {
					t.Fatalf("%s: %v and %v share a key", name, d, other)
				}
				keys[w.Key(d)] = d
				switch write.Op {
				case Create:
					created[d] = true
				case Delete:
					if deleted[d] || int(d.Depot) != depot || int(d.Number) >= w.Docs && !created[d] {
						t.Fatalf("%s: depot %d deletes %v, which it does not have", name, depot, d)
					}
					deleted[d] = true
				default:
					edited[d] = true
				}
			}
		}
		for d := range deleted {
			if edited[d] {
				t.Fatalf("%s: %v is both edited and deleted", name, d)
			}
		}
	}
}

func TestNetEffectLeavesTheSameDocuments(t *testing.T) {
	for _, name := range Names {
		w := mustNew(t, Spec{Name: name, Seed: 5, Depots: 3, Docs: 200, Rate: 1})
		type state struct {
			set   [Fields]Value
			count int64
			lives int // creations less deletes
		}
		apply := func(docs map[Doc]state, write Write) {
			s := docs[write.Doc]
			for f, v := range write.Set {
				if v != 0 {
					s.set[f] = v
				}
			}
			s.count += write.By
			s.lives += map[Op]int{Create: 1, Delete: -1}[write.Op]
			if docs[write.Doc] = s; s == (state{}) {
				delete(docs, write.Doc)
			}
		}
		slow, fast := map[Doc]state{}, map[Doc]state{}
		for i := int64(1000); i < 13_000; i++ {
			apply(slow, w.Write(1, i))
		}
		net := w.NetEffect(1, 1000, 13_000)
		for _, write := range net {
			apply(fast, write)
		}
		if !maps.Equal(slow, fast) || len(net) > 2000 {
			t.Errorf("%s: %d writes leave %d documents changed; all of them leave %d", name, len(net), len(fast), len(slow))
		}
	}
}

func TestValuesRoundTripAndShowTheirWriter(t *testing.T) {
	w := mustNew(t, Spec{Name: "large", Seed: 6, Depots: 3, Docs: 200, Rate: 1})
	for i := range int64(3000) {
		write := w.Write(0, i)
		var body map[string]json.RawMessage
		if write.Op == Patch && json.Unmarshal(w.Body(write), &body) != nil {
			t.Fatalf("bad body %s", w.Body(write))
		}
		for f, v := range write.Set {
			if got := w.ParseValue(Field(f), body[Field(f).String()]); got != v || v != 0 && v.Visitor() != (write.Doc.Depot != 0) {
				t.Fatalf("write %d to %v: %s is %d, and reads back as %d", i, write.Doc, Field(f), v, got)
			}
		}
	}
	for _, alien := range strings.Fields(`"lost" "B12" -4 1e3 null`) {
		for f := range Fields {
			if v := w.ParseValue(f, []byte(alien)); v != 0 {
				t.Errorf("%s parses as %s %d", alien, f, v)
			}
		}
	}
}

func TestNetChangeFollowsFieldsNotHistory(t *testing.T) {
	w := mustNew(t, Spec{Name: "freight", Seed: 7, Depots: 2, Docs: 1000, Rate: FullRate})
	short := w.NetChange([]Stretch{{0, 0, 3000}}).Values
	repeated := w.NetChange([]Stretch{{0, 0, 4900}}).Values
	twoDepots := w.NetChange([]Stretch{{0, 0, 3000}, {1, 3000, 6000}}).Values
	if repeated > short*5/4 || twoDepots < short*3/2 {
		t.Errorf("net change is %d B, %d B with more writes to the same fields, and %d B with twice the fields", short, repeated, twoDepots)
	}
}

func BenchmarkWrite(b *testing.B) {
	w := mustNew(b, Spec{Name: "freight", Seed: 1, Depots: 600, Docs: FullDocs, Rate: FullRate})
	for i := int64(0); b.Loop(); i++ {
		w.Write(0, i)
	}
}

func BenchmarkData(b *testing.B) {
	w := mustNew(b, Spec{Name: "freight", Seed: 1, Depots: 60, Docs: FullDocs, Rate: FullRate})
	for b.Loop() {
		n, _ := w.WriteTo(io.Discard)
		b.SetBytes(n)
	}
}

func TestKeysOfEveryShapeParseAndKeepTheirOrder(t *testing.T) {
	endings := map[keyEnding]bool{}
	for seed := range uint64(12) {
		w := mustNew(t, Spec{Name: []string{"freight", "churn"}[seed%2], Seed: seed, Depots: 2, Docs: 100, Rate: 1, Varied: true})
		endings[w.shape.keyEnding] = true
		for number := range int32(150) {
			doc := Doc{1, number}
			if got, ok := w.ParseKey(w.Key(doc)); !ok || got != doc {
				t.Fatalf("%s parses as %v", w.Key(doc), got)
			}
			if number < 99 && w.Key(doc) >= w.Key(Doc{1, number + 1}) {
				t.Fatalf("%s is out of order", w.Key(doc))
			}
		}
		if _, ok := w.ParseKey(w.Key(Doc{1, 5}) + "x"); ok {
			t.Error("a key that nobody uses parses")
		}
		for index := range int64(20_000) {
			if write := w.Write(1, index); w.Deletable(write.Doc) != (write.Op == Delete || write.Op == Create) {
				t.Fatalf("Deletable is wrong about %+v", write)
			}
		}
	}
	if len(endings) != int(keyEndings) {
		t.Errorf("the seeds drew only the endings %v", endings)
	}
}

func TestGroupEffectKeepsEachValueThatNobodyReplacedAndEachCountersSum(t *testing.T) {
	const writes = 3000
	type slot struct {
		doc          Doc
		field, depot int
	}
	each := func(write Write, depot int, f func(slot, Value)) {
		for field, v := range write.Set {
			if v != 0 {
				f(slot{write.Doc, field, depot}, v)
			}
		}
	}
	races := 0
	for _, name := range []string{"freight", "scatter", "hotfield"} {
		w := mustNew(t, Spec{Name: name, Seed: 8, Depots: 3, Docs: 200, Rate: 10})
		owed, writtenAt := map[Doc]int64{}, map[slot]int64{}
		want, got := map[slot]Value{}, map[slot]Value{}
		for turn := range int64(3 * writes) {
			depot, index := int(turn%3), turn/3
			write := w.Write(depot, index)
			owed[write.Doc] += write.By
			each(write, depot, func(s slot, v Value) {
				for rival := (slot{s.doc, s.field, 0}); rival.depot < 3; rival.depot++ {
					if writtenAt[rival] <= index-int64(SpreadSeconds*w.Rate) {
						delete(want, rival)
					}
				}
				want[s], writtenAt[s] = v, index
			})
		}
		for depot := range 3 {
			for _, write := range w.GroupEffect(depot, []int{0, 1, 2}, 0, writes) {
				owed[write.Doc] -= write.By
				each(write, depot, func(s slot, v Value) {
					if got[s] = v; depot > 0 && got[slot{s.doc, s.field, 0}] != 0 {
						races++
					}
				})
			}
		}
		for doc, amount := range owed {
			if amount != 0 {
				t.Fatalf("%s: the counter of %v is short by %d", name, doc, amount)
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("%s: the values differ from those that every write leaves", name)
		}
	}
	if races == 0 {
		t.Error("no two writes raced")
	}
}

func TestHistoryHasEveryDepotThatAddedToACounter(t *testing.T) {
	for _, name := range []string{"freight", "scatter"} {
		w := mustNew(t, Spec{Name: name, Seed: 8, Depots: 20, Docs: 200, Rate: 1})
		want, got := map[Doc]int64{}, map[Doc]int64{}
		for index := 1000 * w.WritesPerHour(); index < 1024*w.WritesPerHour(); index++ {
			if write := w.Write(3, index); write.Op == Increment {
				want[write.Doc] += write.By
			}
		}
		for _, write := range w.History(3, 0, 24) {
			if write.Op == Increment {
				got[write.Doc] += write.By
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("%s: the history adds to %d counters, and the day to %d, or by other amounts", name, len(got), len(want))
		}
	}
}
