package overlay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// set is a span of one change that writes a value to one field of each key.
func set(w clock.WriterID, seq clock.Seq, value string, keys ...string) crdt.Span {
	e := crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Path: "\x00f", Kind: crdt.Value, Writer: w, Seq: seq, Value: value}
	var rows []byte
	for _, key := range keys {
		rows = crdt.AppendRow(rows, key, &e)
	}
	return crdt.Span{Writer: w, From: seq - 1, To: seq, Rows: string(rows)}
}

func openEmpty(t testing.TB, opts Options) *Overlay {
	o, _, err := Open(memfs.New(1), "overlay", nil, opts)
	must(t, err)
	t.Cleanup(o.Close)
	return o
}

func TestMalformedSpansChangeNothing(t *testing.T) {
	good := set(7, 2, "1", "k")
	for name, bad := range map[string]crdt.Span{
		"cut short":      {Writer: 7, From: 1, To: 2, Rows: good.Rows[:len(good.Rows)-1]},
		"another writer": {Writer: 8, From: 1, To: 2, Rows: good.Rows},
		"row too early":  {Writer: 7, From: 2, To: 3, Rows: good.Rows},
		"row too late":   {Writer: 7, From: 0, To: 1, Rows: good.Rows},
		"backwards":      {Writer: 7, From: 1, To: 0},
		"no writer":      {To: 1},
	} {
		o, spans := openEmpty(t, tiny), []crdt.Span{set(7, 1, "1", "k"), bad}
		if !errors.Is(Check(spans), wire.ErrMalformed) || !errors.Is(o.Apply(spans), wire.ErrMalformed) {
			t.Errorf("%s: accepted", name)
		}
		if o.View().Seq(7) != 0 || o.Stats().Entries != 0 {
			t.Errorf("%s: the span before it was applied", name)
		}
	}
}

func TestAChangeBetweenPreparingAndAdvancingIsKept(t *testing.T) {
	o := openEmpty(t, tiny)
	must(t, o.Apply([]crdt.Span{set(1, 1, "1", "k")}))
	advance := o.PrepareAdvance(clock.Vector{1: 1, 2: 5})
	must(t, o.Apply([]crdt.Span{set(1, 2, "2", "k")}))
	advance()
	if got := o.View().Clock(); !maps.Equal(got, clock.Vector{1: 2, 2: 5}) {
		t.Errorf("the clock is %v", got)
	}
}

func TestGapKeepsOnlyEarlierSpans(t *testing.T) {
	o := openEmpty(t, tiny)
	err := o.Apply([]crdt.Span{set(1, 1, "1", "k"), set(2, 2, "2", "k"), set(3, 1, "3", "k")})
	v := o.View()
	entries, _ := v.Get("k")
	if !errors.Is(err, ErrGap) || len(entries) != 1 || !slices.Equal(v.Clock().Dots(), []clock.Dot{{Writer: 1, Seq: 1}}) {
		t.Errorf("error %v, clock %v, entries %v", err, v.Clock(), entries)
	}
	if _, err := v.Upto(t.Context(), clock.Vector{2: 1}); !errors.Is(err, ErrBehind) {
		t.Errorf("cutting beyond the clock: %v", err)
	}
}

func TestRecentCutsStayExact(t *testing.T) {
	r := newRig(t, 0)
	r.writers = 1
	inside := func() clock.Vector { // a cut in the middle of the next memtable
		r.apply()
		r.apply()
		cut := r.now.Clone()
		must(t, r.o.Apply([]crdt.Span{r.span(1, r.now[1], r.now[1]+1)}))
		r.now[1]++
		return cut
	}
	expect := func(cut clock.Vector, flushes int, exact bool) {
		t.Helper()
		r.fill(flushes)
		must(t, r.o.Merge(t.Context()))
		v := r.o.View()
		defer v.Close()
		if r.upto(v, r.cut, cut) != exact {
			t.Fatalf("exact is %t, want %t", !exact, exact)
		}
	}

	cut := inside()
	expect(cut, 1, true)
	held := r.o.View()
	expect(cut, 1, false)
	if r.fill(5); !r.upto(held, r.cut, cut) {
		t.Error("an open view lost its cut")
	}

	cut = inside()
	release := r.o.Pin()
	expect(cut, 1+tiny.PinnedMemtables, true)
	expect(cut, 1, false) // even a pin has its bound
	cut = inside()
	expect(cut, 2, true)
	release()
	expect(cut, 0, false)
}

func TestTablesStayFew(t *testing.T) {
	o := openEmpty(t, Options{})
	for seq := clock.Seq(1); seq <= 500; seq++ {
		must(t, o.Apply([]crdt.Span{set(1, seq, fmt.Sprint(seq*seq*seq), fmt.Sprint(seq))}))
		o.Freeze(uint64(seq))
		_, err := o.Flush(t.Context())
		must(t, errors.Join(err, o.Merge(t.Context())))
		if n := o.Stats().Tables; n > 12 || o.NeedsMerge() {
			t.Fatalf("%d tables after %d flushes; NeedsMerge is %t", n, seq, o.NeedsMerge())
		}
	}
}

func inWriterOrder(after clock.Vector) (dots []clock.Dot) {
	for _, w := range slices.Sorted(maps.Keys(after)) {
		dots = append(dots, clock.Dot{Writer: w, Seq: after[w]})
	}
	return dots
}

func TestRunsKeepToTheirBudget(t *testing.T) {
	o := openEmpty(t, Options{RunBytes: 3000})
	after := clock.Vector{1: 0, 2: 0, 3: 0, 4: 0}
	for w, size := range []int{4000, 500, 500, 2000} {
		must(t, o.Apply([]crdt.Span{set(clock.WriterID(w+1), 1, strings.Repeat("x", size), "a", "b")}))
	}
	if runs, err := o.View().Runs(t.Context(), []clock.Dot{{Writer: 3}, {Writer: 2}, {Writer: 1}}); err != nil || len(runs) != 2 || runs[0].Writer != 3 || runs[1].Writer != 2 {
		t.Errorf("%d runs, and not of the first writers asked for: %v", len(runs), err)
	}
	for _, want := range [][]clock.WriterID{{1}, {2, 3}, {4}} {
		runs, err := o.View().Runs(t.Context(), inWriterOrder(after))
		must(t, err)
		var got []clock.WriterID
		for _, run := range runs {
			got, after[run.Writer] = append(got, run.Writer), run.To
			if strings.Count(run.Rows, "\x00f") != 2 {
				t.Errorf("the run of writer %d is not whole", run.Writer)
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("runs of %v, want %v", got, want)
		}
	}
}

func TestRowsLongerThanAChunk(t *testing.T) {
	o, long := openEmpty(t, Options{}), strings.Repeat("x", 1<<chunkBits+5)
	var views []*View
	values := []string{"1", long, long + "y", "2"}
	for i, value := range values {
		must(t, o.Apply([]crdt.Span{set(1, clock.Seq(i+1), value, "k")}))
		views = append(views, o.View())
	}
	for i, v := range views {
		if entries, err := v.Get("k"); err != nil || len(entries) != 1 || entries[0].Value != values[i] {
			t.Errorf("view %d has the wrong value; error %v", i, err)
		}
	}
}

func TestFullDiskIsLeftAsItWas(t *testing.T) {
	r := newRig(t, 1)
	r.fill(2)
	r.apply()
	r.freeze()
	used := r.fs.Used()
	for room := int64(1); ; room += 7 {
		r.fs.SetCapacity(used + room)
		err := r.flush()
		if err == nil {
			break
		}
		if !errors.Is(err, syscall.ENOSPC) || r.fs.Used() != used {
			t.Fatalf("error %v, and %d bytes left behind", err, r.fs.Used()-used)
		}
	}
	r.recover()
	r.check()
}

func TestCancelledAndClosed(t *testing.T) {
	r := newRig(t, 1)
	r.fill(1)
	r.apply()
	r.freeze()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := r.o.Flush(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelled flush: %v", err)
	}
	v := r.o.View()
	r.o.Close()
	r.expectView(t, v, r.cut, r.now)
	if _, err := r.o.View().Get("a"); !errors.Is(err, ErrClosed) {
		t.Errorf("read after Close: %v", err)
	}
}

// Every change writes its number to all the keys, so a view that is torn, or
// out of step with its clock, shows at once.
func TestViewsAreAtomicUnderConcurrency(t *testing.T) {
	o := openEmpty(t, Options{MemtableChanges: 4, ChainRows: 2, BlockBytes: 512, MergeTables: 2})
	var keys []string
	for i := range rowsPerLock + 10 {
		keys = append(keys, fmt.Sprint(i))
	}
	ctx, stop := context.WithCancel(t.Context())
	var wg sync.WaitGroup
	repeat := func(f func() error) {
		wg.Go(func() {
			for ctx.Err() == nil {
				if err := f(); err != nil && ctx.Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	repeat(func() error { _, err := o.Flush(ctx); return err })
	repeat(func() error { defer o.Pin()(); return o.Merge(ctx) })
	repeat(func() error {
		v := o.View()
		defer v.Close()
		seen, want := 0, v.Seq(1)
		for doc, err := range v.Docs(ctx, "") {
			if err != nil {
				return err
			}
			entries, err := v.Get(doc.Key)
			if seen++; err != nil || doc.Entries[0].Seq != want || entries[0].Seq != want {
				return fmt.Errorf("at %d, %q scans as %v and reads as %v, %v", want, doc.Key, doc.Entries, entries, err)
			}
		}
		if want > 0 && seen != len(keys) {
			return fmt.Errorf("at %d, %d keys", want, seen)
		}
		return nil
	})
	for seq := clock.Seq(1); seq <= 60; seq++ {
		must(t, o.Apply([]crdt.Span{set(1, seq, "1", keys...)}))
		if o.Full() {
			o.Freeze(uint64(seq))
		}
		if seq%25 == 0 {
			o.Advance(clock.Vector{1: seq - 10})
		}
	}
	stop()
	wg.Wait()
}

// There are enough keys for every stage of a memtable's ordering, and enough
// fields in one of them that its joiner has to sort.
func TestManyKeysAndFieldsComeOutInOrder(t *testing.T) {
	h, o := newHistory(1), openEmpty(t, Options{})
	const changes = 5*unsortedKeys + 100
	for i, n := range h.rng.Perm(changes) {
		e := crdt.Entry{Path: crdt.Path("").Member(fmt.Sprint(n % 100)), Kind: crdt.Value, Writer: 1, Seq: clock.Seq(i + 1)}
		h.changes[1] = append(h.changes[1], []modelRow{{fmt.Sprint("a", n), e}, {"z", e}})
		must(t, o.Apply([]crdt.Span{h.span(1, e.Seq-1, e.Seq)}))
	}
	want := h.between(nil, clock.Vector{1: changes})
	maps.DeleteFunc(want, func(key string, _ []crdt.Entry) bool { return key < "a15" })
	if got := collect(t, o.View().Docs(t.Context(), "a15")); !reflect.DeepEqual(got, want) {
		t.Errorf("got %d documents, which differ from the %d wanted", len(got), len(want))
	}
}

func TestHeldChangesTakeNoMoreRoom(t *testing.T) {
	o, first, second := openEmpty(t, Options{}), set(1, 1, "1", "a"), set(1, 2, "2", "b")
	must(t, o.Apply([]crdt.Span{first, first, {Writer: 1, To: 2, Rows: first.Rows + second.Rows}}))
	if n := o.Stats().Entries; n != 2 {
		t.Errorf("%d entries, want 2", n)
	}
}

// A short Apply publishes in the middle of a long one. Views must show it, and
// nothing of the long one, even through a joined record that holds both.
func TestAShortApplyOvertakesALongOne(t *testing.T) {
	o := openEmpty(t, Options{ChainRows: 4})
	keys := make([]string, 20*rowsPerLock)
	for i := range keys {
		keys[i] = fmt.Sprint("k", i%(len(keys)/8))
	}
	last := keys[len(keys)-1]
	overtook := 0
	for round := clock.Seq(1); overtook < 5 && round < 200; round++ {
		done := make(chan error)
		go func() { done <- o.Apply([]crdt.Span{set(1, round, "long", keys...)}) }()
		var moment Moment
		var known []crdt.Entry
		for running := true; running; {
			select {
			case err := <-done:
				must(t, err)
				running = false
			default:
			}
			v := o.View()
			seq := v.Seq(2) + 1
			v.Close()
			must(t, o.Apply([]crdt.Span{set(2, seq, "short", "k0", last)}))
			v = o.View()
			if v.settled < v.limit {
				overtook++
			}
			check := func(how string, entries []crdt.Entry) {
				shown := clock.Vector{}
				for _, e := range entries {
					shown.Raise(e.Dot())
				}
				if shown[1] != v.Seq(1) || shown[2] != seq {
					t.Fatalf("%s shows %v at the clock %v", how, shown, v.Clock())
				}
			}
			if known != nil && v.Follows(moment) {
				news, err := v.Since(moment, "k0")
				if err != nil {
					t.Error(err)
				}
				check("Since", crdt.Join(nil, known, news))
			}
			for _, key := range []string{last, "k0"} {
				var err error
				known, err = v.Get(key)
				must(t, err)
				check(key, known)
			}
			moment = v.Moment()
			v.Close()
		}
	}
	if overtook == 0 {
		t.Error("the two never overlapped")
	}
}

// The swap brings change 2, which may have shed the marks of change 1.
func TestChangesAreNotJoinedAcrossASwap(t *testing.T) {
	o := openEmpty(t, Options{ChainRows: 2})
	marked := crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Path: "\x00f", Kind: crdt.Value, Writer: 1, Seq: 1, CausalContext: []clock.Dot{{Writer: 2, Seq: 1}}}
	must(t, o.Apply([]crdt.Span{{Writer: 1, To: 1, Rows: string(crdt.AppendRow(nil, "k", &marked))}}))
	o.Advance(clock.Vector{1: 2})
	must(t, o.Apply([]crdt.Span{set(1, 3, "3", "k")}))
	v := o.View()
	defer v.Close()
	if got, err := v.Get("k"); err != nil || len(got) != 1 || len(got[0].CausalContext) > 0 {
		t.Errorf("got %+v, %v", got, err)
	}
}
