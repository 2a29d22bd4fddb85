package overlay

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

var tiny = Options{MemtableChanges: 12, ChainRows: 3, BlockBytes: 100, MergeTables: 3, PinnedMemtables: 2}

// rig drives an overlay as a store would, beside the model.
type rig struct {
	*history
	t         *testing.T
	fs        *memfs.FS
	o         *Overlay
	cut, now  clock.Vector
	log       []crdt.Span // a log position is a length of this
	flushed   uint64
	past      []clock.Vector // every clock that the overlay has rested on
	opts      Options
	shortRuns int
}

func newRig(t *testing.T, seed uint64) *rig { return newRigWith(t, seed, tiny) }

func newRigWith(t *testing.T, seed uint64, opts Options) *rig {
	r := &rig{opts: opts, history: newHistory(seed), t: t, fs: memfs.New(seed), cut: clock.Vector{}, now: clock.Vector{}}
	r.past = append(r.past, r.now.Clone())
	r.open()
	return r
}

func (r *rig) open() Recovered {
	r.t.Helper()
	o, recovered, err := Open(r.fs, "overlay", r.cut, r.opts)
	must(r.t, err)
	r.o = o
	return recovered
}

// apply adds a few single changes and runs, some of them held wholly or partly.
func (r *rig) apply() {
	var spans []crdt.Span
	for range 1 + r.rng.IntN(4) {
		w := r.writer()
		from, to := r.now[w], r.now[w]+1
		if r.rng.IntN(5) == 0 {
			from -= min(from, clock.Seq(r.rng.IntN(4)))
			to = from + clock.Seq(1+r.rng.IntN(6))
		}
		spans = append(spans, r.span(w, from, to))
		r.now.Raise(clock.Dot{Writer: w, Seq: to})
	}
	r.log = append(r.log, spans...)
	must(r.t, r.o.Apply(spans))
	r.past = append(r.past, r.now.Clone())
}

func (r *rig) freeze() { r.o.Freeze(uint64(len(r.log))) }

func (r *rig) flush() error {
	logPos, err := r.o.Flush(r.t.Context())
	if logPos < r.flushed {
		r.t.Fatalf("the log position fell from %d to %d", r.flushed, logPos)
	}
	r.flushed = logPos
	return err
}

// fill adds some flushed memtables.
func (r *rig) fill(memtables int) {
	for range memtables {
		for !r.o.Full() {
			r.apply()
		}
		r.freeze()
		must(r.t, r.flush())
	}
}

// anyCut may fall inside spans, and up to ahead beyond the clock.
func (r *rig) anyCut(ahead int) clock.Vector {
	cut := r.past[r.rng.IntN(len(r.past))].Clone()
	for range r.rng.IntN(3) {
		w := r.writer()
		cut[w] = clock.Seq(r.rng.IntN(int(r.now[w]) + 1 + ahead))
	}
	return cut
}

func (r *rig) advance(cut clock.Vector) {
	r.o.Advance(cut)
	r.cut.Merge(cut)
	r.now.Merge(cut)
}

// recover cuts the power, reopens and replays the log from the position.
func (r *rig) recover() {
	r.t.Helper()
	r.fs.Crash()
	recovered := r.open()
	if recovered.Damaged || recovered.LogPos < r.flushed {
		r.t.Fatalf("recovered %+v after a mere crash, with log position %d durable", recovered, r.flushed)
	}
	must(r.t, r.o.Apply(r.log[recovered.LogPos:]))
}

func (r *rig) check() {
	r.t.Helper()
	v := r.o.View()
	defer v.Close()
	r.expectView(r.t, v, r.cut, r.now)
}

// upto reports whether the cut could be taken, and checks the result if so.
func (r *rig) upto(v *View, base, cut clock.Vector) bool {
	r.t.Helper()
	seq, err := v.Upto(r.t.Context(), cut)
	if errors.Is(err, ErrInexact) {
		return false
	}
	must(r.t, err)
	r.expect(r.t, "Upto", collect(r.t, seq), base, cut)
	seq, err = v.ToFold(r.t.Context(), cut, "")
	must(r.t, err)
	r.expect(r.t, "ToFold", collect(r.t, decoded(r.t, seq)), base, cut)
	return true
}

// checkRuns asks again and again until it has all, and checks each piece: it
// must be exactly the net effect of its changes, and end where a clock has rested.
func (r *rig) checkRuns(v *View, cut, now clock.Vector) {
	after := r.anyCut(2)
	after[r.writer()] = 0
	for more := true; more; {
		runs, err := v.Runs(r.t.Context(), inWriterOrder(after))
		must(r.t, err)
		more = len(runs) > 0
		for w := range clock.WriterID(r.writers + 1) {
			from, asked := after[w]
			if from = max(from, cut[w]); !asked || from >= now[w] {
				continue
			}
			if len(runs) == 0 || runs[0].Writer != w || runs[0].From != from || runs[0].To <= from || runs[0].To > now[w] {
				r.t.Fatalf("runs go on with %v, want writer %d from %d towards %d", runs, w, from, now[w])
			}
			to := runs[0].To
			if to < now[w] {
				r.shortRuns++
				if r.opts.PieceBytes == 0 || !slices.ContainsFunc(r.past, func(c clock.Vector) bool { return c[w] == to }) {
					r.t.Fatalf("the run of writer %d ends at %d, not %d", w, to, now[w])
				}
			}
			got := docs{}
			for rows := wire.NewReader(runs[0].Rows); rows.Len() > 0; {
				var e crdt.Entry
				key := crdt.ReadRow(rows, &e)
				got[key] = append(got[key], e)
			}
			r.expect(r.t, "Runs", got, clock.Vector{w: from}, clock.Vector{w: to})
			runs, after[w] = runs[1:], to
		}
		if len(runs) > 0 {
			r.t.Fatalf("runs that nobody asked for: %v", runs)
		}
	}
}

// expectClean checks that the disk holds nothing unlisted or covered.
func (r *rig) expectClean() {
	r.t.Helper()
	v := r.o.acquire()
	defer v.release()
	files := slices.DeleteFunc(r.fs.Files(), func(name string) bool { return !strings.HasSuffix(name, tableSuffix) })
	if len(files) != len(v.layers) {
		r.t.Fatalf("%d layers, but the disk has %v", len(v.layers), files)
	}
	for _, l := range v.layers {
		for key, entries := range collect(r.t, scan(r.t.Context(), []excerpt{{table: l.table}}, nil, "")) {
			if slices.ContainsFunc(entries, func(e crdt.Entry) bool { return r.cut.Covers(e.Dot()) }) {
				r.t.Fatalf("%s still has %q: %v, though the cut is %v", l.table.name, key, entries, r.cut)
			}
		}
	}
}

func TestRandomHistoriesMatchTheModel(t *testing.T) {
	var exact, inexact, short int
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			opts := tiny
			if seed >= 60 {
				opts.PieceBytes = 100 << (seed % 4)
			}
			r := newRigWith(t, seed, opts)
			old, oldCut, oldNow := r.o.View(), r.cut.Clone(), r.now.Clone()
			for range 150 {
				if r.rng.IntN(20) == 0 {
					r.fs.FailAt(1 + r.rng.IntN(12))
				}
				var err error
				switch n := r.rng.IntN(100); {
				case n < 55:
					if r.apply(); r.o.Full() {
						r.freeze()
					}
				case n < 58:
					r.freeze()
				case n < 70:
					err = r.flush()
				case n < 78:
					err = r.o.Merge(t.Context())
				case n < 81:
					r.advance(r.anyCut(3))
				case n < 83:
					r.recover()
					old, oldCut, oldNow = r.o.View(), r.cut.Clone(), r.now.Clone()
				case n < 88: // a view must outlive whatever happens after it
					r.expectView(t, old, oldCut, oldNow)
					r.checkRuns(old, oldCut, oldNow)
					r.upto(old, oldCut, oldNow)
					old.Close()
					old, oldCut, oldNow = r.o.View(), r.cut.Clone(), r.now.Clone()
				default:
					v := r.o.View()
					r.checkRuns(v, r.cut, r.now)
					if r.upto(v, r.cut, r.anyCut(0)) {
						exact++
					} else {
						inexact++
					}
					v.Close()
				}
				if !errors.Is(err, memfs.ErrInjected) {
					must(t, err)
				}
			}
			r.fs.Heal()
			r.advance(r.anyCut(0))
			r.freeze()
			must(t, r.flush())
			must(t, r.o.Merge(t.Context()))
			must(t, r.o.Verify(t.Context()))
			r.check()
			r.expectClean()
			short += r.shortRuns
		})
	}
	if short < 100 {
		t.Errorf("only %d runs ended early", short)
	}
	if exact < 100 || inexact < 100 {
		t.Errorf("%d exact and %d inexact cuts: both need trying", exact, inexact)
	}
}

func TestCrashAtEveryStep(t *testing.T) {
	for seed := range uint64(3) {
		for step, reached := 1, true; reached; step++ {
			r := newRig(t, seed)
			r.fs.FailFrom(step)
			for round := 0; round < 6 && !r.fs.Failed(); round++ {
				r.apply()
				r.apply()
				if r.freeze(); round == 4 {
					r.advance(r.past[3])
				}
				if err := errors.Join(r.flush(), r.o.Merge(t.Context())); !r.fs.Failed() {
					must(t, err)
				}
			}
			reached = r.fs.Failed()
			r.check()
			r.recover()
			r.check()
			r.freeze()
			must(t, errors.Join(r.flush(), r.o.Merge(t.Context())))
			r.expectClean()
		}
	}
}

// Only a few of the ways for unsynced names to survive would expose a list that
// names a table too early, so each step of one flush is crashed many times.
func TestCrashDuringAFlushNeverLooksLikeDamage(t *testing.T) {
	for seed := range uint64(400) {
		r := newRig(t, seed)
		r.apply()
		r.freeze()
		r.fs.FailFrom(5 + int(seed%10))
		_ = r.flush()
		r.recover()
		r.check()
	}
}
