package overlay

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// shelf implements [Epochs]. Each epoch has most of the model's keys, at places of its own.
type shelf struct {
	adopted epoch.ID
	holds   map[epoch.ID]int
	lost    bool
	lookups int
}

func (s *shelf) Hold(id epoch.ID) func() {
	s.holds[id]++
	return func() { s.holds[id]-- }
}

func (s *shelf) Keys(id epoch.ID) (Keys, error) {
	if s.lookups++; s.lost || id != s.adopted && s.holds[id] == 0 {
		return nil, vfs.ErrDamaged
	}
	return keysOf(id), nil
}

type keyList []string

var keyLists = func() (lists [4]keyList) {
	for n := range lists {
		for i, key := range modelKeys {
			if i != n {
				lists[n] = append(lists[n], key)
			}
			for j := range 100 * n {
				lists[n] = append(lists[n], fmt.Sprintf("%s %03d", key, j))
			}
		}
	}
	return lists
}()

func keysOf(id epoch.ID) keyList { return keyLists[id.Number%4] }

func (k keyList) Find(key string) (int, bool) { return slices.BinarySearch(k, key) }
func (k keyList) At(place int) ([]byte, bool) { return []byte(k[place]), true }
func (keyList) Writers() []clock.WriterID     { return []clock.WriterID{3, 1} }
func (keyList) Err() error                    { return nil }
func (keyList) Close()                        {}

// keepingRig is a rig that also takes in runs to be kept.
type keepingRig struct {
	*rig
	shelf *shelf
}

func newKeepingRig(t *testing.T, seed uint64, opts Options) keepingRig {
	s := &shelf{holds: map[epoch.ID]int{}}
	opts.Epochs = s
	r := keepingRig{newRigWith(t, seed, opts), s}
	r.swap(nil)
	return r
}

func (r keepingRig) swap(cut clock.Vector) {
	r.shelf.adopted.Number++
	r.o.SetEpoch(r.shelf.adopted)
	r.advance(cut)
}

func (r keepingRig) restart() {
	r.recover()
	r.o.SetEpoch(r.shelf.adopted)
}

// ingest takes in a run of each of the writers, if it can go that way. Some are held in part.
func (r keepingRig) ingest(writers ...clock.WriterID) error {
	var runs []Run
	for _, w := range writers {
		span, keys := r.span(w, r.now[w]-min(r.now[w], clock.Seq(r.rng.IntN(3))), r.now[w]+clock.Seq(10+r.rng.IntN(20))), keysOf(r.shelf.adopted)
		part, rest := inplace.Pack(span, keys)
		run := Run{Span: rest, InPlace: part, Epoch: r.shelf.adopted, Size: inplace.Size{Bytes: len(span.Rows) - len(rest.Rows)}}
		run.Next = func() (rows string, _ error) {
			rows, rest.Rows = rest.Rows, ""
			return rows, nil
		}
		if r.o.Takes(span) {
			runs = append(runs, run)
		}
	}
	if len(runs) == 0 {
		return nil
	}
	in, err := r.o.Ingest(r.t.Context(), runs, func(crdt.Doc) {})
	if err != nil {
		return err
	}
	defer in.Close()
	if err := (Ingestions{in}).Commit(func() error { return Ingestions{in}.Apply(nil) }); err != nil {
		return err
	}
	for _, run := range runs {
		r.now[run.Writer] = run.To
	}
	r.past = append(r.past, r.now.Clone())
	return nil
}

func (r keepingRig) keptRuns() (n int) {
	for _, l := range r.o.version.layers {
		if !l.frozen() {
			n += len(l.table.runs)
		}
	}
	return n
}

func (r keepingRig) checkSince(m Moment, then clock.Vector) {
	v, got := r.o.View(), docs{}
	defer v.Close()
	if !v.Extends(m) {
		return
	}
	for _, key := range modelKeys {
		entries, err := v.Since(m, key)
		each := visited(r.t, func(visit func(*crdt.Entry) bool) error { return v.EachSince(m, key, visit) })
		if len(each)+len(entries) > 0 && !reflect.DeepEqual(each, entries) {
			r.t.Fatalf("EachSince gives %q as\n%+v\nand Since as\n%+v", key, each, entries)
		}
		if must(r.t, err); len(entries) > 0 {
			got[key] = entries
		}
	}
	r.expect(r.t, "Since", got, then, r.now)
}

func TestRandomHistoriesWithKeptRunsMatchTheModel(t *testing.T) {
	checked := 0
	for seed := range uint64(100) {
		opts := tiny
		opts.PieceBytes, opts.KeptBytes = []int{0, 0, 400}[seed%3], []int{0, 0, 0, 30_000}[seed%4]
		r := newKeepingRig(t, seed, opts)
		old, oldCut, oldNow := r.o.View(), r.cut.Clone(), r.now.Clone()
		for range 100 {
			switch n := r.rng.IntN(100); {
			case n < 30:
				must(t, r.ingest(slices.Compact([]clock.WriterID{r.writer(), r.writer()})...))
			case n < 40:
				r.apply()
			case n < 55:
				r.freeze()
			case n < 67:
				must(t, r.flush())
			case n < 77:
				must(t, r.o.Merge(t.Context()))
			case n < 80:
				r.swap(r.anyCut(3))
			case n < 83:
				r.restart()
				old, oldCut, oldNow = r.o.View(), r.cut.Clone(), r.now.Clone()
			default:
				r.expectView(t, old, oldCut, oldNow)
				r.checkRuns(old, oldCut, oldNow)
				r.checkSince(old.Moment(), oldNow)
				old.Close()
				old, oldCut, oldNow = r.o.View(), r.cut.Clone(), r.now.Clone()
				r.upto(old, r.cut, r.anyCut(0))
				checked += min(r.keptRuns(), 1)
			}
		}
		r.swap(r.anyCut(0))
		r.freeze()
		must(t, errors.Join(r.flush(), r.o.Merge(t.Context()), r.o.Verify(t.Context())))
		r.check()
		if r.expectClean(); r.keptRuns() > 0 {
			t.Fatal("runs of an earlier epoch are still kept")
		}
	}
	if checked < 500 {
		t.Errorf("only %d views had kept runs", checked)
	}
}

func TestRunsOf600WritersAreMergedAndReopenedWithNoKeyLookedUp(t *testing.T) {
	r := newKeepingRig(t, 1, tiny)
	for w := range clock.WriterID(200) {
		must(t, r.ingest(w+401, w+1, w+201))
	}
	kept := r.keptRuns() // a few runs have no row that can be kept
	must(t, errors.Join(r.o.Merge(t.Context()), r.o.Verify(t.Context())))
	r.restart()
	if tables := r.o.Stats().Tables; tables != 1 || r.keptRuns() != kept || kept <= 512 || r.shelf.lookups > 0 {
		t.Errorf("%d tables keep %d runs, after %d lookups", tables, r.keptRuns(), r.shelf.lookups)
	}
	r.check()
}

func TestRunsAreSpeltOutOnceTheyTakeTooMuchMemory(t *testing.T) {
	opts := tiny
	opts.KeptBytes = 100_000
	r := newKeepingRig(t, 1, opts)
	for w := range clock.WriterID(100) {
		must(t, errors.Join(r.ingest(w+1), r.o.Merge(t.Context())))
		if bytes := r.o.Stats().MemBytes; bytes > 110_000 {
			t.Fatalf("%d kept runs, and %d bytes of memory", r.keptRuns(), bytes)
		}
	}
	r.check()
}

func TestDamageToAKeptRunIsNeverRead(t *testing.T) {
	for _, meet := range []func(keepingRig) error{
		func(r keepingRig) error { return r.o.Verify(t.Context()) },
		func(r keepingRig) error { _, err := r.o.View().Get("a"); return err },
		func(r keepingRig) error { _, err := r.o.View().Runs(t.Context(), []clock.Dot{{Writer: 1}}); return err },
	} {
		r := newKeepingRig(t, 1, tiny)
		must(t, r.ingest(1))
		k := r.o.version.layers[0].table.runs[0]
		must(t, r.fs.FlipBit(k.table.name, 8*uint64(k.offset+int64(k.bytes)-2)))
		if err := meet(r); !errors.Is(err, vfs.ErrDamaged) || !r.o.Damaged() || !r.open().Damaged {
			t.Errorf("the damage went unnoticed: %v", err)
		}
	}
}

func TestALostSnapshotDamagesItsRunsOnlyOnceNobodyWillRepairIt(t *testing.T) {
	r := newKeepingRig(t, 1, tiny)
	must(t, r.ingest(1))
	r.shelf.lost = true
	if _, err := r.o.View().Get("a"); !errors.Is(err, vfs.ErrDamaged) || r.o.Damaged() {
		t.Fatalf("on its own epoch: %v; damaged: %v", err, r.o.Damaged())
	}
	r.shelf.lost = false
	r.check()

	r.swap(nil)
	r.shelf.lost = true
	if err := r.o.Merge(t.Context()); !errors.Is(err, vfs.ErrDamaged) || !r.o.Damaged() {
		t.Fatalf("on the next epoch: %v; damaged: %v", err, r.o.Damaged())
	}
	must(t, errors.Join(r.o.Truncate(), r.o.Salvage(t.Context(), nil, func() error { return nil })))
	if files := strings.Join(r.fs.Files(), " "); r.o.View().Seq(1) != 0 || files != "overlay/tables" {
		t.Errorf("the clock has not fallen, or files are left: %s", files)
	}
}

func TestAScanReadsWideDocumentsThatItHasNoRoomToReadAhead(t *testing.T) {
	const fields = 200
	var keys keyList
	var rows []byte
	for i := range 4 * mostEntriesAhead / fields {
		keys = append(keys, fmt.Sprintf("%04d", i))
		for f := range fields {
			rows = crdt.AppendRow(rows, keys[i], &crdt.Entry{Path: crdt.Path("").Member(fmt.Sprint(100 + f)), Kind: crdt.Value, Writer: 1, Seq: 1, Value: fmt.Sprint(i * f)})
		}
	}
	o := newRigWith(t, 1, Options{Epochs: oneEpoch{keys}}).o
	part, rest := inplace.Pack(crdt.Span{Writer: 1, To: 1, Rows: string(rows)}, keys)
	in, err := o.Ingest(t.Context(), []Run{{Span: rest, InPlace: part, Next: func() (string, error) { return "", nil }}}, func(crdt.Doc) {})
	must(t, err)
	defer in.Close()
	must(t, (Ingestions{in}).Commit(func() error { return Ingestions{in}.Apply(nil) }))
	if runs, err := o.View().Runs(t.Context(), []clock.Dot{{Writer: 1}}); err != nil || runs[0].Rows != string(rows) {
		t.Errorf("the rows came back changed: %v", err)
	}
}
