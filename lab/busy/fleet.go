package busy

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// shards is how many goroutines make the writes.
const shards = 4

// A fleet makes up the changes that real depots would make, each from its own lagging view.
//
// It departs from them in three ways. They never withdraw a value that has lost, which real ones do only after an epoch.
// They never delete a document that they have created. And they do not hear the real depot.
type fleet struct {
	*Bench
	lags
	ids      []clock.WriterID // in order
	importer clock.Dot
	startMs  int64
	next     serial
	fields   [][workload.Attachment]*field // by document
	totals   []totals                      // by writer
}

// totals is one writer's running totals.
type totals struct {
	closed clock.Seq
	opened crdt.Opened
	open   map[int]uint32 // by document
	ever   []uint64       // a bit for each document
}

// newFleet starts at each writer's second change. Its first is among the introductions.
func (b *Bench) newFleet(importer clock.Dot, startMs int64) *fleet {
	dice := rand.New(rand.NewPCG(b.Seed, 0))
	f := &fleet{Bench: b, importer: importer, startMs: startMs, next: serial(2 * b.Writers)}
	f.lags = newLags(b.Writers, serial(b.Lag.Seconds()*float64(b.Rate)), dice)
	f.fields = make([][workload.Attachment]*field, 1+b.work.Depots*b.work.Docs)
	for range b.Writers {
		f.ids = append(f.ids, clock.WriterID(dice.Uint64()|1))
		f.totals = append(f.totals, totals{open: map[int]uint32{}, ever: make([]uint64, len(f.fields)/64+1)})
	}
	slices.Sort(f.ids)
	return f
}

func (f *fleet) dotOf(n serial) clock.Dot {
	if n == 0 {
		return f.importer
	}
	return clock.Dot{Writer: f.ids[n%f.writers], Seq: clock.Seq(n / f.writers)}
}

func (f *fleet) timeOf(n serial) int64 { return f.startMs + int64(n)*1000/int64(f.Rate) }

func (f *fleet) writeAt(n serial) workload.Write {
	return f.write(int(n%f.writers), int64(n/f.writers))
}

func (f *fleet) numberOf(doc workload.Doc) int {
	if doc == workload.Board {
		return 0
	}
	return 1 + int(doc.Depot)*f.work.Docs + int(doc.Number)
}

func (f *fleet) introductions() (spans []crdt.Span, err error) {
	for i, id := range f.ids {
		key, doc := view.Introduction(id, fmt.Sprintf("depot-%04d", i))
		rows, err := created(key, doc, clock.Dot{Writer: id, Seq: 1}, f.startMs)
		if err != nil {
			return nil, err
		}
		spans = append(spans, crdt.Span{Writer: id, To: 1, Rows: string(rows)})
	}
	return spans, nil
}

func created(key string, doc []byte, by clock.Dot, timeMs int64) (rows []byte, _ error) {
	entries, err := crdt.Import(doc, by, timeMs)
	for i := range entries {
		rows = crdt.AppendRow(rows, key, &entries[i])
	}
	return rows, err
}

// second returns a span for each of the next second's writes, in order.
func (f *fleet) second() ([]crdt.Span, error) {
	first, spans, writes := f.next, make([]crdt.Span, f.Rate), make([]workload.Write, f.Rate)
	f.next += serial(f.Rate)
	for i := range writes {
		writes[i] = f.writeAt(first + serial(i))
	}
	var g errgroup.Group
	for shard := range shards {
		g.Go(func() (err error) {
			names := namer{lags: &f.lags}
			var rows []byte
			for i := 0; i < len(writes) && err == nil; i++ {
				if n := first + serial(i); f.shardOf(n, &writes[i]) == shard {
					rows, err = f.appendRows(rows[:0], &names, n, writes[i])
					spans[i] = crdt.Span{Writer: f.dotOf(n).Writer, From: f.dotOf(n).Seq - 1, To: f.dotOf(n).Seq, Rows: string(rows)}
				}
			}
			return err
		})
	}
	return spans, g.Wait()
}

// shardOf keeps together the writes that share anything: a document's patches, and a writer's increments.
func (f *fleet) shardOf(n serial, w *workload.Write) int {
	if w.Op == workload.Patch {
		return int(w.Doc.Depot+1) % shards
	}
	return int(n%f.writers) % shards
}

func (f *fleet) appendRows(rows []byte, names *namer, n serial, w workload.Write) ([]byte, error) {
	key := f.work.Key(w.Doc)
	switch {
	case w.Op == workload.Patch:
		return f.appendPatch(rows, names, n, key, w), nil
	case w.Op == workload.Increment:
		return f.appendIncrement(rows, n, key, f.numberOf(w.Doc)), nil
	case w.Op == workload.Create:
		return created(key, f.work.Body(w), f.dotOf(n), f.timeOf(n))
	case int(w.Doc.Number) < f.work.Docs:
		end := f.entry(n, crdt.End, "")
		end.CausalContext = []clock.Dot{f.importer}
		return crdt.AppendRow(rows, key, &end), nil
	}
	return rows, nil
}

func (f *fleet) entry(n serial, kind crdt.Kind, path crdt.Path) crdt.Entry {
	dot := f.dotOf(n)
	return crdt.Entry{Incarnation: f.importer, Writer: dot.Writer, Seq: dot.Seq, Time: f.timeOf(n), Kind: kind, Path: path}
}

func pathOf(name string) crdt.Path { return crdt.Path("").Member(name) }

var (
	counterPath = pathOf(workload.Counter)
	fieldPaths  = [...]crdt.Path{pathOf(workload.Status.String()), pathOf(workload.Slot.String()), pathOf(workload.Weight.String())}
	// byName has the fields that a patch may set, in the order of their paths.
	byName = [...]workload.Field{workload.Slot, workload.Status, workload.Weight}
)

// appendIncrement closes the writer's totals instead, when a node would.
func (f *fleet) appendIncrement(rows []byte, n serial, key string, doc int) []byte {
	t := &f.totals[n%f.writers]
	if t.opened.WorthClosing(crdt.ManyTotals * min(f.work.Rate, workload.FullRate) / workload.FullRate) {
		closing := crdt.CloseTotals(crdt.Author{Dot: f.dotOf(n)})
		t.closed, t.opened = f.dotOf(n).Seq, crdt.Opened{}
		clear(t.open)
		return crdt.AppendRow(rows, closing.Key, &closing.Entries[0])
	}
	if t.open[doc]++; t.ever[doc/64]&(1<<(doc%64)) == 0 {
		t.opened.First++
	} else if t.open[doc] == 1 {
		t.opened.Again++
	}
	t.ever[doc/64] |= 1 << (doc % 64)
	e := f.entry(n, crdt.Shard, counterPath)
	e.Tag, e.Value = uint64(t.closed), string(crdt.AppendShard(nil, uint64(t.open[doc]), int64(t.open[doc])))
	return crdt.AppendRow(rows, key, &e)
}

func (f *fleet) appendPatch(rows []byte, names *namer, n serial, key string, w workload.Write) []byte {
	for _, which := range byName {
		if w.Set[which] == 0 {
			continue
		}
		at := &f.fields[f.numberOf(w.Doc)][which]
		if *at == nil {
			*at = new(field)
		}
		names.write(*at, n)
		e := f.entry(n, crdt.Value, fieldPaths[which])
		e.Value, e.CausalContext = string(f.work.AppendValue(nil, which, w.Set[which])), f.context(names.names)
		if rows = crdt.AppendRow(rows, key, &e); len(names.removes) > 0 {
			e.Kind, e.Value, e.CausalContext = crdt.Removal, "", f.context(names.removes)
			rows = crdt.AppendRow(rows, key, &e)
		}
	}
	return rows
}

func (f *fleet) context(names []serial) []clock.Dot {
	dots := make([]clock.Dot, len(names))
	for i, n := range names {
		dots[i] = f.dotOf(n)
	}
	slices.SortFunc(dots, clock.Dot.Compare)
	return dots
}
