// Versus plays one workload on one core against the overlay or against Pebble.
//
//	go run . overlay|pebble|combined freight|scatter|hot CHANGES
//
// "pebble" sets each slot directly. "combined" first gathers a million changes
// in a map. Both favour Pebble: they join no marks, and can take no exact cut.
package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tideline/internal/clock"
	"tideline/internal/merge"
	"tideline/internal/overlay"
	"tideline/internal/vfs"
	"tideline/internal/wire"
)

type engine interface {
	apply([]merge.Span)
	get(key string) []merge.Entry
	settle()                // before reads
	purge(cut clock.Vector) // really delete what the cut covers
}

func must[T any](v T, err error) T { check(err); return v }

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func usage() (cpu time.Duration, rssMB int64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), u.Maxrss / 1000
}

func cpuOf(f func()) time.Duration {
	before, _ := usage()
	f()
	after, _ := usage()
	return after - before
}

func main() {
	runtime.GOMAXPROCS(1)
	dir := must(os.MkdirTemp("", "versus"))
	defer os.RemoveAll(dir)
	var e engine
	if os.Args[1] == "overlay" {
		fs, _, err := vfs.OS(dir)
		check(err)
		o, _, err := overlay.Open(fs, "o", nil, overlay.Options{})
		check(err)
		e = ours{o}
	} else {
		db := must(pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, CacheSize: 192 << 20}))
		p := &theirs{db: db}
		if os.Args[1] == "combined" {
			p.pending = map[string]string{}
		}
		e = p
	}
	newLoad := map[string]func() *workload{"freight": freight, "scatter": scatter, "hot": hot}[os.Args[2]]
	changes := must(strconv.Atoi(os.Args[3]))

	w, cut := newLoad(), clock.Vector{}
	var total time.Duration
	for done := 0; done < changes; done += spansPerCall {
		spans := w.spans()
		total += cpuOf(func() { e.apply(spans) })
	}
	total += cpuOf(e.settle)
	reads := 5000
	if os.Args[2] == "hot" {
		reads = 50 // enough, as some engines take very long
	}
	get := cpuOf(func() {
		for range reads {
			e.get(w.key())
		}
	})
	_, rss := usage()
	for depot, seq := range w.seqs {
		cut[benchWriter(depot)] = seq - 500 // ten seconds ago
	}
	purge := cpuOf(func() { e.purge(cut) })
	fmt.Println(os.Args[1:], "cpu/change", total/time.Duration(changes), "rss MB", rss, "get", get/time.Duration(reads), "purge", purge)
}

type ours struct{ *overlay.Overlay }

func (o ours) apply(spans []merge.Span) {
	if check(o.Apply(spans)); o.Full() {
		o.flush()
	}
}

func (o ours) flush() {
	o.Freeze(0)
	must(o.Flush(context.Background()))
	check(o.Merge(context.Background()))
}

func (o ours) settle() {}

func (o ours) get(key string) []merge.Entry {
	v := o.View()
	defer v.Close()
	return must(v.Get(key))
}

func (o ours) purge(cut clock.Vector) {
	start := time.Now()
	o.Advance(cut)
	fmt.Println("Advance", time.Since(start))
	o.flush()
}

type theirs struct {
	db      *pebble.DB
	pending map[string]string // nil if slots are set directly
	changes int
}

func (p *theirs) apply(spans []merge.Span) {
	batch := p.db.NewBatch()
	var e merge.Entry
	var slot []byte
	for _, s := range spans {
		for r := wire.NewReader(s.Rows); r.Len() > 0; {
			key, entry := r.Text(), r.Rest()
			merge.ReadEntry(r, &e)
			entry = entry[:len(entry)-r.Len()]
			slot = append(e.Life.Append(append(append(slot[:0], key...), 0)), e.Path...)
			slot = binary.BigEndian.AppendUint64(append(slot, 0, byte(e.Kind), byte(e.Tag)), uint64(e.Writer))
			if p.pending != nil {
				p.pending[string(slot)] = entry
			} else {
				check(batch.Set(slot, []byte(entry), nil))
			}
		}
	}
	check(batch.Commit(pebble.NoSync))
	check(batch.Close())
	if p.changes += len(spans); p.changes >= 1e6 {
		p.settle()
	}
	runtime.Gosched() // so that Pebble's own goroutines run, and are charged, here
}

// settle spares reads the combining map, which has no order to search by.
func (p *theirs) settle() {
	for slots := range slices.Chunk(slices.Sorted(maps.Keys(p.pending)), 10_000) {
		batch := p.db.NewBatch()
		for _, slot := range slots {
			check(batch.Set([]byte(slot), []byte(p.pending[slot]), nil))
		}
		check(batch.Commit(pebble.NoSync))
		check(batch.Close())
	}
	clear(p.pending)
	p.changes = 0
}

func (p *theirs) each(from, to []byte, f func(slot []byte, e *merge.Entry)) {
	it := must(p.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to}))
	var e merge.Entry
	for it.First(); it.Valid(); it.Next() {
		merge.ReadEntry(wire.NewReader(string(it.Value())), &e)
		f(it.Key(), &e)
	}
	check(it.Close())
}

func (p *theirs) get(key string) (entries []merge.Entry) {
	p.each([]byte(key+"\x00"), []byte(key+"\x01"), func(_ []byte, e *merge.Entry) { entries = append(entries, *e) })
	return entries
}

// purge copies the survivors out, as replay into a new store would.
func (p *theirs) purge(cut clock.Vector) {
	dir := must(os.MkdirTemp("", "versus"))
	defer os.RemoveAll(dir)
	next := must(pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20}))
	p.each(nil, nil, func(slot []byte, e *merge.Entry) {
		if !cut.Covers(e.Dot()) {
			check(next.Set(slot, merge.AppendEntry(nil, e), pebble.NoSync))
		}
	})
	check(next.Flush())
	check(next.Close())
}
