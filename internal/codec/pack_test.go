package codec

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// randomShape draws strings that mostly differ only in their digits, with every
// width and with zeros in front.
func randomShape(r *rand.Rand) string {
	var s strings.Builder
	for range codectest.Pick(r, 1, 1, 2, 2, maxShapeNumbers, maxShapeNumbers+1) {
		fmt.Fprintf(&s, "%s%0*d", codectest.Pick(r, "-", "-", "-", "-", ""), codectest.Pick(r, 1, 1, 3, 18, 19), r.Uint64()>>codectest.Pick(r, 0, 5, 55, 60, 63))
	}
	return s.String()
}

// randomRun gives the rows of random spans to one writer.
func randomRun(r *rand.Rand, rows int) crdt.Span {
	run := crdt.Span{Writer: 2, From: clock.Seq(r.Uint64N(1000))}
	run.To = codectest.Pick(r, run.From+1, run.From+100_000, math.MaxUint64)
	var b []byte
	var e crdt.Entry
	for key := ""; rows > 0; {
		for in := wire.NewReader(codectest.RandomSpan(r, clock.Vector{}).Rows); in.Len() > 0; rows-- {
			key = codectest.Pick(r, key, crdt.ReadRow(in, &e), randomShape(r))
			e.Writer, e.Seq = run.Writer, codectest.Pick(r, run.To, run.From+1, run.To-clock.Seq(r.Uint64N(uint64(run.To-run.From))))
			e.Value, e.Tag = codectest.Pick(r, e.Value, randomShape(r)), codectest.Pick(r, e.Tag, uint64(e.Seq))
			e.Incarnation = codectest.Pick(r, e.Incarnation, e.Incarnation, e.Dot())
			e.CausalContext = codectest.Pick(r, e.CausalContext, e.CausalContext, []clock.Dot{e.Incarnation})
			b = crdt.AppendRow(b, key, &e)
		}
	}
	run.Rows = string(b)
	return run
}

// cameBack reports whether got is the run, with the outline that reading its rows gives.
func cameBack(got, run crdt.Span, packed string) bool {
	run.Outline = &crdt.Outline{Packed: packed}
	var e crdt.Entry
	for r := wire.NewReader(run.Rows); r.Len() > 0; {
		crdt.ReadRow(r, &e)
		run.Outline.Ends = append(run.Outline.Ends, uint32(len(run.Rows)-r.Len()))
	}
	return reflect.DeepEqual(got, run)
}

func packedSize(t *testing.T, run crdt.Span) int {
	t.Helper()
	packed := string(must(Pack(run)))
	if got, err := Unpack(packed, len(run.Rows)); err != nil || !cameBack(got, run, packed) {
		t.Fatalf("%d bytes of rows came back changed; error: %v", len(run.Rows), err)
	}
	return len(packed)
}

func TestAnyRunComesBackExactly(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 4))
	for range 300 {
		packedSize(t, randomRun(r, codectest.Pick(r, 1, 10, 1000)))
	}
	packedSize(t, randomRun(r, blockRows+10))
}

func TestFreightRunIsNoLargerThanItsFloor(t *testing.T) {
	t.Parallel()
	o := codectest.NewOutage("freight", 600, 1)
	o.Live(0.5, codectest.Steady)
	if size, floor := packedSize(t, o.Run()), int(o.Floor()); size > floor {
		t.Errorf("%d bytes, for a floor of %d", size, floor)
	}
}

func TestUnpackRefusesWhatIsCutShort(t *testing.T) {
	t.Parallel()
	run := randomRun(rand.New(rand.NewPCG(1, 5)), 20)
	packed := string(must(Pack(run)))
	for n := range packed {
		if _, err := Unpack(packed[:n], len(run.Rows)); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%d bytes of %d: got %v", n, len(packed), err)
		}
	}
}

func TestUnpackStopsAtItsLimit(t *testing.T) { // not parallel: it counts the process's allocations
	var rows []byte
	e := crdt.Entry{Writer: 1, Seq: 1}
	for i := range 1000 {
		e.CausalContext = append(e.CausalContext, clock.Dot{Writer: clock.WriterID(i)})
	}
	for range 400 {
		rows = crdt.AppendRow(rows, "k", &e)
	}
	packed := string(must(Pack(crdt.Span{Writer: 1, To: 1, Rows: string(rows)})))
	runtime.GC() // twice empties the pools, so that this is the worst case every time
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Unpack(packed, 100_000)
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, wire.ErrMalformed) || spent > 1<<20 {
		t.Errorf("allocated %d bytes, and got %v", spent, err)
	}
}
