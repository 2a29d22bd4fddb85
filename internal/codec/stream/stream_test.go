package stream

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// link is both ends of one.
type link struct {
	enc Encoder
	dec Decoder
}

func (l *link) carry(t testing.TB, spans []crdt.Span) (batch []byte) {
	t.Helper()
	batch, err := l.enc.Append(nil, spans)
	if err != nil {
		t.Fatal(err)
	}
	got, err := l.dec.Decode(string(batch))
	if err != nil || !slices.Equal(got, spans) {
		t.Fatalf("%d spans came back changed; error: %v", len(spans), err)
	}
	if l.enc.memory.bytes != l.dec.memory.bytes {
		t.Fatalf("the encoder remembers %d bytes, the decoder %d", l.enc.memory.bytes, l.dec.memory.bytes)
	}
	return batch
}

func randomSpans(r *rand.Rand, seqs clock.Vector, n int) []crdt.Span {
	spans := make([]crdt.Span, n)
	for i := range spans {
		spans[i] = codectest.RandomSpan(r, seqs)
	}
	return spans
}

func TestAnySpansComeBackExactly(t *testing.T) {
	t.Parallel()
	r, seqs := rand.New(rand.NewPCG(1, 1)), clock.Vector{}
	var l link
	for range 600 {
		if r.IntN(100) == 0 {
			l.enc.Forget(1)
		}
		l.carry(t, randomSpans(r, seqs, codectest.Pick(r, 0, 1, 10, 200)))
	}
}

// Each field's causal context gains, loses and moves dots, for long enough that they are all forgotten many times.
func TestCausalContextsComeBackAsTheyChange(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	contexts := map[string]clock.Vector{}
	var l link
	for seq := range clock.Seq(20_000) {
		key, path := fmt.Sprint(r.IntN(20)), crdt.Path("").Member(fmt.Sprint(r.IntN(6)))
		if contexts[key+string(path)] == nil || r.IntN(100) == 0 {
			contexts[key+string(path)] = clock.Vector{}
		}
		named := contexts[key+string(path)]
		for range r.IntN(3) {
			named[clock.WriterID(1+r.IntN(40))] = clock.Seq(1 + r.IntN(3))
			delete(named, clock.WriterID(1+r.IntN(60)))
		}
		e := crdt.Entry{Incarnation: clock.Dot{Writer: 2, Seq: 1}, Writer: 1, Seq: seq + 1, Kind: crdt.Value, Path: path, CausalContext: named.Dots()}
		l.carry(t, []crdt.Span{{Writer: 1, From: seq, To: seq + 1, Rows: string(crdt.AppendRow(nil, key, &e))}})
	}
	if kept := len(l.dec.memory.authors[0].contexts); kept > maxContextBytes+1<<10 {
		t.Errorf("it keeps %d bytes of them", kept)
	}
}

func TestBytesForEachChange(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		habits      codectest.Habits
		ms, seconds int
		most        float64
	}{
		{codectest.Habits{}, 200, 20, 4},
		{codectest.Habits{}, 5, 20, 5.1},
		{codectest.Habits{RandomKeys: true, Rivals: true}, 200, 120, 4.1},
	} {
		var l link
		source, changes, bytes := codectest.NewLink(0, c.habits), 0, 0
		for ms := 0; ms < 1000*c.seconds; ms += c.ms {
			spans := source.Batch(c.ms)
			if batch := l.carry(t, spans); ms >= 750*c.seconds {
				changes, bytes = changes+len(spans), bytes+len(batch)
			}
		}
		each := float64(bytes) / float64(changes)
		if t.Logf("%+v: %.2f", c, each); each > c.most {
			t.Error("that is too many")
		}
	}
}

func TestMemoryIsBoundedAndFreed(t *testing.T) {
	t.Parallel()
	var l link
	most := 0
	for w := clock.WriterID(1); w <= 900; w++ {
		var rows []byte
		for i := range 45 {
			rows = crdt.AppendRow(rows, strings.Repeat("k", 990)+fmt.Sprint("/", i), &crdt.Entry{Writer: w, Seq: 1})
		}
		l.carry(t, []crdt.Span{{Writer: w, To: 1, Rows: string(rows)}})
		if most = max(most, l.dec.memory.bytes); l.dec.memory.bytes > maxMemoryBytes {
			l.enc.Forget(w) // which must not put off the restart
		}
	}
	if most < maxMemoryBytes || most > maxMemoryBytes+2*dictionary.MaxBytes {
		t.Errorf("remembered at most %d bytes, want about %d", most, maxMemoryBytes)
	}
	for w := range clock.WriterID(901) {
		l.enc.Forget(w)
	}
	l.carry(t, nil)
	if m := l.dec.memory; m.bytes != len(m.authors)*authorBytes+len(m.writers)*writerBytes || l.enc.Forgetful() {
		t.Errorf("%d bytes are left after forgetting every writer", m.bytes)
	}
}

func TestEncoderRefusesBadSpansAndCarriesOn(t *testing.T) {
	t.Parallel()
	row := string(crdt.AppendRow(nil, "k", &crdt.Entry{Writer: 1, Seq: 2}))
	good := crdt.Span{Writer: 1, From: 1, To: 2, Rows: row}
	var l link
	for name, bad := range map[string]crdt.Span{
		"another writer's row": {Writer: 2, From: 1, To: 2, Rows: row},
		"row before the span":  {Writer: 1, From: 2, To: 3, Rows: row},
		"row after the span":   {Writer: 1, From: 0, To: 1, Rows: row},
		"torn row":             {Writer: 1, From: 1, To: 2, Rows: row[:len(row)-1]},
		"no changes":           {Writer: 1, From: 2, To: 2},
	} {
		if _, err := l.enc.Append(nil, []crdt.Span{good, bad}); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: Append gave %v", name, err)
		}
		l.carry(t, []crdt.Span{good})
	}
}

func TestDecoderRefusesToExpandWithoutLimit(t *testing.T) {
	t.Parallel()
	spans := make([]crdt.Span, codec.MaxBatchBytes/codec.Size(crdt.Span{})+1)
	for i := range spans {
		spans[i] = crdt.Span{Writer: 1, From: clock.Seq(i), To: clock.Seq(i + 1)}
	}
	x := newCoder(arith.NewEncoder(), newEncoderMemory())
	x.batch(nil, spans)
	batch := codec.AppendTextColumn(x.Append([]byte{version}), nil)
	if _, err := new(Decoder).Decode(string(batch)); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("%d bytes that name %d spans: got %v", len(batch), len(spans), err)
	}
}

// FuzzDecode also checks that whatever is accepted can be passed on.
func FuzzDecode(f *testing.F) {
	r, seqs := rand.New(rand.NewPCG(1, 2)), clock.Vector{}
	for _, n := range []int{1, 2, 3, 30} {
		var l, busy link
		f.Add(l.carry(f, randomSpans(r, seqs, n)), l.carry(f, randomSpans(r, seqs, n)))
		source := codectest.NewLink(0, codectest.Habits{RandomKeys: true, Rivals: true})
		f.Add(busy.carry(f, source.Batch(n)), busy.carry(f, source.Batch(n)))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var dec Decoder
		for _, batch := range [][]byte{first, second} {
			spans, err := dec.Decode(string(batch))
			if err != nil {
				return
			}
			new(link).carry(t, spans)
		}
	})
}
