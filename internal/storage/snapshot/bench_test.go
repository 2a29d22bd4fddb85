//go:build unix

package snapshot

import (
	"cmp"
	"context"
	"flag"
	"iter"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
)

var (
	benchDepots      = flag.Int("depots", 6, "depots in BenchmarkEpochs; 600 is full size, and needs 6 GB of disk")
	benchWorkload    = flag.String("workload", "freight", "workload in BenchmarkEpochs")
	benchEvery       = flag.Int("every", 1, "in BenchmarkEpochs, keep one depot's documents in so many; all depots still write")
	benchAged        = flag.Int("aged", 0, "hours that BenchmarkEpochs folds before the second disk joins; freight is steady from 21")
	benchInlineBytes = flag.Int("inline-bytes", 0, "Layout.InlineBytes in BenchmarkEpochs")
	benchColdBytes   = flag.Int("cold-bytes", 0, "Layout.ColdBytes in BenchmarkEpochs")
	benchBlockDocs   = flag.Int("block-docs", 0, "Layout.BlockDocs in BenchmarkEpochs")
	benchFormat      = flag.Uint("format", uint(NewestFormat), "the snapshot format in BenchmarkEpochs")
	benchUncached    = flag.Bool("uncached", false, "in BenchmarkEpochs, drop the old snapshot from the page cache before the rejoin")
)

// BenchmarkEpochs imports a fleet's documents, has a second disk join, folds three
// hours of writes, and has the second disk catch up.
// Times are CPU seconds on one processor, collection and system calls included.
func BenchmarkEpochs(b *testing.B) {
	const hours = 3
	w := must(workload.New(workload.Spec{Name: *benchWorkload, Seed: 1, Depots: *benchDepots, Docs: workload.FullDocs, Rate: workload.FullRate}))
	ctx := b.Context()
	for range b.N {
		f := &fleet{Workload: w, winners: map[fieldID]clock.Dot{}, incarnations: map[workload.Doc]clock.Dot{}}
		ahead, behind := diskShelf(b), diskShelf(b)
		last := must(ahead.Import(ctx, epoch.Hash{1}, f.initial(), epoch.Plan{Cut: clock.Vector{importer.Writer: importer.Seq}, Format: epoch.Format(*benchFormat)}))
		var base *Snapshot
		for hour := range *benchAged + hours {
			if hour == *benchAged {
				base = transfer(b, "join", last, behind, nil)
			}
			rows, cut := f.play(hour)
			parent, stored := last, ahead.DiskBytes()
			if last.manifest.forgets() { // the release that had format 8 did not purge
				ahead.SetAge(time.Duration(hour+1) * time.Hour)
			}
			b.ReportMetric(cpuSeconds("fold", func() { last = must(ahead.Fold(ctx, parent, docsOf(rows), closes(cut), epoch.Plan{Cut: cut})) }), "fold-s")
			b.ReportMetric(float64(ahead.DiskBytes())/1e6, "fold-disk-MB")
			b.ReportMetric(float64(ahead.DiskBytes()-stored)/1e6, "fold-written-MB")
			parent.Close()
			if err := ahead.Keep(func(id epoch.ID) bool { return id == last.ID() }); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(ahead.DiskBytes())/1e6, "disk-MB")
		b.ReportMetric(float64(len(last.manifest.Ranges)), "ranges")
		f.winners = nil
		if *benchUncached {
			evict(b, behind)
		}
		transfer(b, "rejoin", last, behind, base)
		transfer(b, "late-join", last, diskShelf(b), nil)
		b.ReportMetric(float64(len(last.manifest.Abridge(base.manifest.Held())))/1e3, "manifest-kB")

		var stretches []workload.Stretch
		from := int64(*benchAged) * w.WritesPerHour()
		for depot := range w.Depots {
			stretches = append(stretches, workload.Stretch{Depot: depot, From: from, To: from + hours*w.WritesPerHour()})
		}
		net := w.NetChange(stretches)
		b.ReportMetric(float64(net.Stamped)/1e6/float64(*benchEvery), "net-stamped-MB")
		b.ReportMetric(float64(net.Values)/1e6/float64(*benchEvery), "net-values-MB")
		benchReads(b, "", w, ahead, last.ID())
		benchReads(b, "rejoin-", w, behind, last.ID()) // through patches
	}
}

func diskShelf(b *testing.B) *Shelf {
	disk, lock, err := vfs.OS(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	shelf := must(OpenShelf(disk, "snapshots", Options{Layout: Layout{InlineBytes: *benchInlineBytes, ColdBytes: *benchColdBytes, BlockDocs: *benchBlockDocs}}))
	b.Cleanup(func() { shelf.Close(); lock.Close() })
	return shelf
}

func evict(b *testing.B, s *Shelf) {
	for _, p := range s.packs {
		check(b, must(p.open()).Evict())
	}
}

func transfer(b *testing.B, name string, from *Snapshot, to *Shelf, base *Snapshot) (built *Snapshot) {
	ctx := b.Context()
	stored := to.DiskBytes()
	var builder *Builder
	build := cpuSeconds(name+"-build", func() { builder = must(to.Build(ctx, from.Manifest(), base)) })
	defer builder.Close()
	var serve, bytes float64
	var wall time.Duration
	for ranges := range slices.Chunk(builder.Missing(), 256) {
		differences := make([][]byte, len(ranges))
		serve += cpuSeconds(name+"-serve", func() {
			for i, rng := range ranges {
				differences[i] = must(from.Difference(ctx, rng, builder.Since(rng)))
				bytes += float64(len(differences[i]))
			}
		})
		build += cpuSeconds(name+"-build", func() {
			defer func(start time.Time) { wall += time.Since(start) }(time.Now())
			for i, rng := range ranges {
				if err := builder.Apply(ctx, rng, builder.Since(rng), differences[i]); err != nil {
					b.Fatal(err)
				}
				differences[i] = nil
			}
		})
	}
	build += cpuSeconds(name+"-build", func() { built = must(builder.Finish(ctx)) })
	b.ReportMetric(float64(to.DiskBytes()-stored)/1e6, name+"-written-MB")
	b.ReportMetric(serve, name+"-serve-s")
	b.ReportMetric(build, name+"-build-s")
	b.ReportMetric(wall.Seconds(), name+"-apply-wall-s")
	b.ReportMetric(bytes/1e6, name+"-MB")
	return built
}

func benchReads(b *testing.B, name string, w *workload.Workload, old *Shelf, id epoch.ID) {
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc) / 1e6
	}
	var snap *Snapshot
	before := heap()
	b.ReportMetric(cpuSeconds("open", func() { snap = must(must(OpenShelf(old.fs, old.dir, old.opts)).Open(id)) }), name+"open-s")
	b.ReportMetric(heap()-before, name+"index-MB")
	defer snap.shelf.Close()
	const reads = 20_000
	random := rand.New(rand.NewPCG(1, 1))
	b.ReportMetric(1e6/reads*cpuSeconds("get", func() {
		for range reads {
			depot := random.IntN(w.Depots / *benchEvery)**benchEvery + *benchEvery/2
			must(snap.Get(w.Key(workload.Doc{Depot: int32(depot), Number: random.Int32N(int32(w.Docs))})))
		}
	}), name+"get-µs")
}

// cpuSeconds labels the work, so that `pprof -tagfocus job=fold` shows it alone.
func cpuSeconds(job string, work func()) float64 {
	used := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	runtime.GC()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	start := used()
	pprof.Do(context.Background(), pprof.Labels("job", job), func(context.Context) { work() })
	return (used() - start).Seconds()
}

var importer = clock.Dot{Writer: 1, Seq: 1}

const importTime = 1_800_000_000_000

// fleet turns a workload into the entries that an overlay would hold.
type fleet struct {
	*workload.Workload
	winners      map[fieldID]clock.Dot      // of fields written since the import
	incarnations map[workload.Doc]clock.Dot // of documents created since
}

type fieldID struct {
	doc   workload.Doc
	field workload.Field // or one of these:
}

const counterField, birthField, endField = workload.Fields, workload.Fields + 1, workload.Fields + 2

// lastWrite is what is left of one depot's writes to one field.
type lastWrite struct {
	fieldID
	dot        clock.Dot
	time       int64
	value      workload.Value
	count, sum int64
}

func isKept(doc workload.Doc) bool {
	return doc == workload.Board || int(doc.Depot)%*benchEvery == *benchEvery/2
}

func (f *fleet) initial() iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for depot := range int32(f.Depots) {
			for number := range int32(f.Docs) {
				doc := workload.Doc{Depot: depot, Number: number}
				if !isKept(doc) {
					break
				}
				entries, err := crdt.Import(f.AppendDocument(nil, doc), importer, importTime)
				if !yield(crdt.Doc{Key: f.Key(doc), Entries: entries}, err) {
					return
				}
			}
		}
	}
}

func (f *fleet) writerOf(depot int) clock.WriterID {
	return clock.WriterID(uint64(depot+1) * 0x9e3779b97f4a7c15)
}

// lastWrites plays one depot's hour. Writes come at random intervals.
func (f *fleet) lastWrites(depot, hour int) []lastWrite {
	random := rand.New(rand.NewPCG(uint64(depot), uint64(hour)))
	left := map[fieldID]lastWrite{}
	now := float64(importTime + time.Duration(hour)*time.Hour/time.Millisecond)
	for i := int64(hour) * f.WritesPerHour(); i < int64(hour+1)*f.WritesPerHour(); i++ {
		write := f.Write(depot, i)
		if now += random.ExpFloat64() * 1000 / float64(f.Rate); !isKept(write.Doc) {
			continue
		}
		note := func(field workload.Field, value workload.Value) {
			id := fieldID{write.Doc, field}
			old := left[id]
			left[id] = lastWrite{id, clock.Dot{Writer: f.writerOf(depot), Seq: clock.Seq(i + 1)}, int64(now), value, old.count + 1, old.sum + write.By}
		}
		if field, ok := map[workload.Op]workload.Field{workload.Increment: counterField, workload.Create: birthField, workload.Delete: endField}[write.Op]; ok {
			note(field, 0)
		}
		for field, value := range write.Set {
			if value != 0 {
				note(workload.Field(field), value)
			}
		}
	}
	return slices.Collect(maps.Values(left))
}

// play returns an hour's changes as rows in key order, and their cut.
func (f *fleet) play(hour int) (string, clock.Vector) {
	cut := clock.Vector{importer.Writer: importer.Seq}
	byDepot := make([][]lastWrite, f.Depots)
	var wg sync.WaitGroup
	for depot := range f.Depots {
		cut[f.writerOf(depot)] = clock.Seq(int64(hour+1) * f.WritesPerHour())
		wg.Go(func() { byDepot[depot] = f.lastWrites(depot, hour) })
	}
	wg.Wait()
	writes := slices.Concat(byDepot...)
	slices.SortFunc(writes, func(a, b lastWrite) int { return cmp.Or(cmp.Compare(a.time, b.time), a.dot.Compare(b.dot)) })
	docs := map[string][]crdt.Entry{}
	for _, w := range writes {
		if w.field == birthField {
			f.incarnations[w.doc] = w.dot
		}
	}
	for _, w := range writes {
		key := f.Key(w.doc)
		docs[key] = append(docs[key], f.entries(w, uint64(hour+1))...)
	}
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		for _, e := range crdt.Squash(docs[key]) {
			rows = crdt.AppendRow(rows, key, &e)
		}
	}
	return string(rows), cut
}

// entries supposes that every write saw the one before it in its field.
func (f *fleet) entries(w lastWrite, era uint64) []crdt.Entry {
	incarnation := cmp.Or(f.incarnations[w.doc], importer)
	e := crdt.Entry{Incarnation: incarnation, Writer: w.dot.Writer, Seq: w.dot.Seq, Time: w.time}
	switch w.field {
	case birthField:
		return must(crdt.Import(f.AppendDocument(nil, w.doc), w.dot, w.time))
	case endField:
		e.Kind, e.CausalContext = crdt.End, []clock.Dot{incarnation}
	case counterField:
		e.Kind, e.Path, e.Tag = crdt.Shard, crdt.Path("").Member(workload.Counter), era
		e.Value = string(wire.AppendVarint(wire.AppendUvarint(nil, uint64(w.count)), w.sum))
	default:
		e.Kind, e.Path, e.Value = crdt.Value, crdt.Path("").Member(w.field.String()), string(f.AppendValue(nil, w.field, w.value))
		if seen := cmp.Or(f.winners[w.fieldID], incarnation); seen.Writer != e.Writer {
			e.CausalContext = []clock.Dot{seen}
		}
		f.winners[w.fieldID] = w.dot
	}
	return []crdt.Entry{e}
}

func docsOf(rows string) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		var doc crdt.Doc
		for r := wire.NewReader(rows); r.Len() > 0; {
			var e crdt.Entry
			if key := crdt.ReadRow(r, &e); key != doc.Key {
				if doc.Key != "" && !yield(doc, nil) {
					return
				}
				doc = crdt.Doc{Key: key, Entries: doc.Entries[:0]}
			}
			doc.Entries = append(doc.Entries, e)
		}
		yield(doc, nil)
	}
}

// closes has every writer close its running totals just inside the cut, as it does on hearing a ballot.
func closes(cut clock.Vector) iter.Seq2[crdt.Doc, error] {
	doc := crdt.Doc{Key: crdt.TxnPrefix}
	for _, d := range cut.Dots() {
		doc.Entries = append(doc.Entries, crdt.Entry{Kind: crdt.Close, Writer: d.Writer, Seq: d.Seq})
	}
	return func(yield func(crdt.Doc, error) bool) { yield(doc, nil) }
}
