package causal

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// edit is a writer's nth change, to a document born in the given change.
func edit(writer clock.WriterID, n clock.Seq, bornBy clock.WriterID, bornAt clock.Seq) crdt.Span {
	e := crdt.Entry{Life: clock.Dot{Writer: bornBy, Seq: bornAt}, Path: crdt.Path("").Member("f"), Kind: crdt.Value, Writer: writer, Seq: n, Value: "1"}
	return crdt.Span{Writer: writer, From: n - 1, To: n, Rows: string(crdt.AppendRow(nil, "k", &e))}
}

type bench struct {
	Gate
	t       *testing.T
	held    clock.Vector
	now     time.Time
	offered clock.WriterID
	// shown caps what neighbours show of a writer. They show all of the others.
	shown   clock.Vector
	refusal error
	steps   string
}

func (b *bench) apply(spans []crdt.Span) error {
	if b.refusal != nil || len(spans) == 0 {
		return b.refusal
	}
	b.steps += "["
	for _, s := range spans {
		b.held.Raise(clock.Dot{Writer: s.Writer, Seq: s.To})
		b.steps += fmt.Sprintf("%c%d", 'a'+rune(s.Writer-1), s.To)
	}
	b.steps += "]"
	return nil
}

func (b *bench) release() error {
	shown := func(w clock.WriterID) clock.Seq {
		if seq, capped := b.shown[w]; capped {
			return seq
		}
		return math.MaxInt32
	}
	return b.Release(b.held, b.now, Prospect{func(w clock.WriterID) bool { return w == b.offered }, Patience, shown}, b.apply)
}

func (b *bench) expect(want string, spans ...crdt.Span) {
	b.t.Helper()
	b.steps = ""
	err := errors.Join(b.Admit(spans, b.held, b.now, b.apply), b.release())
	if b.steps != want || !errors.Is(err, b.refusal) {
		b.t.Fatalf("applied %q (%v), and should have applied %q", b.steps, err, want)
	}
}

const a, b, c = 1, 2, 3

func TestAnEditWaitsForItsBirthAndHoldsUpOnlyItsWriter(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}}
	g.expect("[b1c1]", edit(b, 1, b, 1), edit(b, 2, a, 1), edit(b, 3, b, 1), edit(c, 1, c, 1))
	g.expect("", edit(b, 4, b, 1))
	g.expect("[a1][b2b3b4]", edit(a, 1, a, 1))
	if g.Waiting() != 0 || g.bytes != 0 {
		t.Errorf("left behind: %+v", g.Gate)
	}
}

func TestSpansThatNeedEachOtherPassTogether(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}}
	g.expect("", edit(a, 1, b, 1))
	g.expect("", edit(b, 1, c, 1))
	g.expect("[a1b1c1]", edit(c, 1, a, 1), edit(c, 2, a, 2))
}

func TestALostNeedCostsOnlyTime(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}}
	g.expect("", edit(b, 1, a, 1), edit(b, 2, b, 2))
	g.now = g.now.Add(Patience)
	g.expect("[b1b2]")
}

func TestWhatNoNeighbourShowsLiesDormant(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}, shown: clock.Vector{b: 0, c: 0}}
	g.expect("", edit(b, 1, a, 1), edit(b, 2, a, 2), edit(c, 1, b, 2))
	if !g.Holds(g.now) {
		t.Error("dormant before its time")
	}
	g.now = g.now.Add(10 * Patience)
	if g.expect(""); g.Holds(g.now) {
		t.Error("not dormant")
	}
	// To converge, it follows a neighbour that does without a need, and no further.
	g.shown[b] = 1
	g.expect("[b1]")
	g.shown[c] = 1
	g.expect("[c1]")
	g.expect("[a1a2][b2]", edit(a, 1, a, 1), edit(a, 2, a, 1))
}

func TestADormantSpanGoesOnceAnEpochHoldsIt(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}, shown: clock.Vector{b: 0}}
	g.expect("", edit(b, 1, a, 1))
	g.held[b], g.shown[b] = 1, 1
	g.expect("[b1]")
}

// A dormant span keeps the gate from ever being empty.
func TestWhatHasPassedLeavesNoTraceBesideADormantSpan(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}, shown: clock.Vector{b: 0}}
	g.expect("", edit(b, 1, a, 1))
	for w := clock.WriterID(4); w < 20; w++ {
		g.expect("", edit(c, g.held[c]+1, w, 1))
		g.held[w] = 1
		g.expect(fmt.Sprintf("[c%d]", g.held[c]+1))
	}
	if len(g.signs) != 1 {
		t.Errorf("it watches for %d writers, and needs one", len(g.signs))
	}
}

// A live span is a few dozen bytes of a batch that may be a thousand times as long.
func TestSmallSpansTakeNoMoreMemoryThanIsCounted(t *testing.T) {
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	g := &bench{t: t, held: clock.Vector{}}
	before := heap()
	for n := range clock.Seq(20_000) {
		span := edit(b, n+1, a, 1)
		span.Rows = (span.Rows + strings.Repeat("others' rows", 100))[:len(span.Rows)]
		if err := g.Admit([]crdt.Span{span}, g.held, g.now, g.apply); err != nil {
			t.Fatal(err)
		}
	}
	if took := heap() - before; took > g.bytes*3/2 {
		t.Errorf("%d bytes are counted, and %d taken", g.bytes, took)
	}
}

func TestPatienceRunsOnlyFromTheLastSignOfTheNeed(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}, offered: a}
	g.expect("", edit(b, 1, a, 1), edit(c, 1, b, 1), edit(4, 1, 5, 1))
	g.now = g.now.Add(10 * Patience)
	g.expect("[d1]") // nobody offers b's change, but it is here
	g.now, g.offered = g.now.Add(Patience-1), 0
	g.expect("")
	g.now = g.now.Add(1)
	g.expect("[b1c1]")
}

func TestARefusalKeepsWhatWaitedAndNothingNew(t *testing.T) {
	g := &bench{t: t, held: clock.Vector{}}
	g.expect("", edit(b, 1, a, 1))
	g.held[a], g.refusal = 1, errors.New("disk full")
	g.expect("", edit(b, 2, b, 2))
	g.refusal = nil
	g.expect("[b1]")
}

// While the disk is failing nothing can pass, but a line can still be joined.
func TestWhatWaitsIsBounded(t *testing.T) {
	b := &bench{t: t, held: clock.Vector{}}
	b.expect("", edit(1, 1, 2, 1))
	e := crdt.Entry{Path: crdt.Path("").Member("f"), Kind: crdt.Value, Value: strings.Repeat("1", defaultMaxBytes/8)}
	rows := string(crdt.AppendRow(nil, "k", &e))
	for n := clock.Seq(2); n <= 10; n++ {
		err := b.Admit([]crdt.Span{{Writer: 1, From: n - 1, To: n, Rows: rows}}, b.held, b.now, b.apply)
		if errors.Is(err, ErrFull) != (n == 10) {
			t.Fatalf("span %d: %v", n, err)
		}
	}
	if err := b.release(); err != nil || b.held[1] != 9 {
		t.Fatalf("%v passed: %v", b.held, err)
	}
	b.expect("[a10]", edit(1, 10, 1, 1))
}

// Depots that were cut off together have edited one another's new documents.
func TestTwoHundredLongRunsThatNeedEachOtherPassTogether(t *testing.T) {
	const depots = 200
	g := &bench{t: t, held: clock.Vector{}}
	for w := clock.WriterID(1); w <= depots; w++ {
		run := edit(w, 1, w%depots+1, 1)
		e := crdt.Entry{Path: crdt.Path("").Member("f"), Kind: crdt.Value, Value: strings.Repeat("1", 750_000)}
		run.Rows += string(crdt.AppendRow(nil, "k", &e))
		if err := errors.Join(g.Admit([]crdt.Span{run}, g.held, g.now, g.apply), g.release()); err != nil {
			t.Fatal(err)
		}
		if len(g.held) != int(w/depots*depots) {
			t.Fatalf("%d runs show when %d have come", len(g.held), w)
		}
	}
}

func TestACrowdedGateAwaitsOnlyWhatItsFirstSpansNeed(t *testing.T) {
	const d, e, f, later = 4, 5, 6, 7
	g := &bench{t: t, held: clock.Vector{}}
	g.expect("", edit(a, 1, b, 2), edit(a, 2, later, 1))
	g.expect("", edit(b, 1, c, 2), edit(b, 2, d, 1), edit(b, 3, later, 1))
	g.expect("", edit(c, 1, e, 1), edit(f, 1, a, 1))
	if awaited := g.Awaited(g.held); awaited != nil {
		t.Fatalf("awaits only %v, with room to spare", awaited)
	}
	g.MaxBytes, g.held[e] = g.bytes, 1
	if got := slices.Sorted(maps.Keys(g.Awaited(g.held))); !slices.Equal(got, []clock.WriterID{c, d}) {
		t.Errorf("awaits %v", got)
	}
}
