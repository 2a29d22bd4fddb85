package live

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
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/golden"
)

// link is both ends of one.
type link struct {
	Encoder
	Decoder
}

func (l *link) carry(t testing.TB, spans ...crdt.Span) []byte {
	t.Helper()
	batch, failure := l.Append(nil, spans)
	got, err := l.Decode(string(batch))
	if err := errors.Join(failure, err); err != nil || !slices.EqualFunc(got, spans, isDecoded) {
		t.Fatalf("%d spans came back changed; error: %v", len(spans), err)
	}
	if far := l.Decoder.memory; l.Remembered() != far.bytes || l.Encoder.memory.docs != far.docs {
		t.Fatalf("the encoder remembers %d bytes, and the decoder %d", l.Remembered(), far.bytes)
	}
	return batch
}

func isDecoded(got, sent crdt.Span) bool {
	sent.Ordinary = true
	for r := wire.NewReader(sent.Rows); r.Len() > 0; {
		sent.Ordinary = crdt.IsOrdinary(crdt.SkipRow(r)) && sent.Ordinary
	}
	return got == sent
}

func change(key string, e crdt.Entry) crdt.Span {
	return crdt.Span{Writer: e.Writer, From: e.Seq - 1, To: e.Seq, Rows: string(crdt.AppendRow(nil, key, &e))}
}

func randomBatch(r *rand.Rand, seqs clock.Vector, size int) (spans []crdt.Span) {
	for range size {
		spans = append(spans, codectest.RandomSpan(r, seqs))
	}
	return spans
}

func TestAnyBatchComesBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		r, seqs, l := rand.New(rand.NewPCG(seed, 1)), clock.Vector{}, new(link)
		for range 300 {
			if r.IntN(50) == 0 {
				l.Forget(clock.WriterID(r.IntN(5)))
			}
			l.carry(t, randomBatch(r, seqs, codectest.Pick(r, 0, 1, 10, 200))...)
		}
	}
}

func TestOnlyEditsOfClientsFieldsAreOrdinary(t *testing.T) {
	t.Parallel()
	edit := crdt.Entry{Writer: 1, Seq: 1, Kind: crdt.Value, Path: crdt.Path("").Member("f")}
	spans := []crdt.Span{change("k", edit), change(crdt.SystemPrefix+"k", edit), change("k", crdt.Entry{Writer: 1, Seq: 1, Kind: crdt.End})}
	spans[2].Rows += spans[0].Rows
	got, err := new(Decoder).Decode(string(new(link).carry(t, spans...)))
	if err != nil || !got[0].Ordinary || got[1].Ordinary || got[2].Ordinary {
		t.Errorf("got %+v; error: %v", got, err)
	}
}

func TestABatchMayEndAnywhereInAChunk(t *testing.T) {
	t.Parallel()
	var l link
	var spans []crdt.Span
	for seq := range clock.Seq(2*chunkRows + 2) {
		l.carry(t, spans...)
		spans = append(spans, change("k", crdt.Entry{Writer: 1, Seq: seq + 1}))
	}
}

// Writers share documents. Each context gains, loses and moves dots, and some outgrow their notes.
func TestCausalContextsComeBack(t *testing.T) {
	t.Parallel()
	r, created := rand.New(rand.NewPCG(1, 2)), clock.Dot{Writer: 2, Seq: 1}
	var contexts [60]clock.Vector
	var l link
	for seq := range clock.Seq(20_000) {
		which := r.IntN(len(contexts))
		if contexts[which] == nil || r.IntN(20) == 0 {
			contexts[which] = clock.Vector{}
		}
		for range r.IntN(3) {
			contexts[which][clock.WriterID(1+r.IntN(12))] = codectest.Pick[clock.Seq](r, 1, 1, 2, 1<<40)
			delete(contexts[which], clock.WriterID(1+r.IntN(12)))
		}
		l.carry(t, change(fmt.Sprint(which%10), crdt.Entry{
			Incarnation: created, Writer: clock.WriterID(1 + which%3), Seq: seq + 1,
			Kind: crdt.Value, Path: crdt.Path("").Member(fmt.Sprint(which % 4)), CausalContext: contexts[which].Dots(),
		}))
	}
}

func TestItTakesAboutAsFewBytesAsProtocol11(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		habits      codectest.Habits
		ms, seconds int
	}{
		{codectest.Habits{}, 200, 20},
		{codectest.Habits{}, 5, 20},
		{codectest.Habits{RandomKeys: true, Rivals: true}, 200, 120},
		{codectest.Habits{RandomKeys: true, Scatter: true}, 200, 20},
	} {
		var l link
		var old stream.Encoder
		var changes, bytes, oldBytes float64
		for source, ms := codectest.NewLink(0, c.habits), 0; ms < 1000*c.seconds; ms += c.ms {
			spans := source.Batch(c.ms)
			oldBatch, _ := old.Append(nil, spans)
			changes, bytes, oldBytes = changes+float64(len(spans)), bytes+float64(len(l.carry(t, spans...))), oldBytes+float64(len(oldBatch))
		}
		if t.Logf("%+v: %.2f bytes for each change, against %.2f", c, bytes/changes, oldBytes/changes); bytes > 1.05*oldBytes {
			t.Error("that is too many")
		}
	}
}

func TestADocumentIsSpeltOnceForAllWriters(t *testing.T) {
	t.Parallel()
	var l link
	write := func(w clock.WriterID) (bytes int) {
		r := rand.New(rand.NewPCG(1, 3))
		var spans []crdt.Span
		for seq := range clock.Seq(500) {
			spans = append(spans, change(fmt.Sprintf("%016x", r.Uint64()), crdt.Entry{Writer: w, Seq: seq + 1}))
		}
		return len(l.carry(t, spans...)) / len(spans)
	}
	if first, second := write(1), write(2); first < 8 || second > 2 {
		t.Errorf("a key takes %d bytes for the first writer, and %d for the second", first, second)
	}
}

func TestMemoryIsBoundedAndFreed(t *testing.T) {
	t.Parallel()
	const writers = 900
	var l link
	most := 0
	for w := clock.WriterID(1); w <= writers; w++ {
		var spans []crdt.Span
		for seq := range clock.Seq(60) {
			spans = append(spans, change(fmt.Sprint(strings.Repeat("k", 990), w, seq), crdt.Entry{Writer: w, Seq: seq + 1}))
		}
		l.carry(t, spans...)
		if most = max(most, l.Remembered()); l.Remembered() > maxMemoryBytes {
			l.Forget(w) // which must not put off the restart
		}
	}
	if most < maxMemoryBytes || most > maxMemoryBytes+2*maxShelfBytes {
		t.Errorf("it remembered at most %d bytes", most)
	}
	for w := range clock.WriterID(writers) {
		l.Forget(w + 1)
	}
	l.carry(t)
	if m := l.Decoder.memory; m.bytes != len(m.authors)*authorBytes+len(m.writers)*writerBytes || m.docs != 0 || l.Forgetful() {
		t.Errorf("%d bytes are left after forgetting every writer", m.bytes)
	}
}

func TestAnEncoderCarriesOnAfterABadSpan(t *testing.T) {
	t.Parallel()
	good := change("k", crdt.Entry{Writer: 1, Seq: 2})
	var l link
	for name, spoil := range map[string]func(*crdt.Span){
		"another writer's row": func(s *crdt.Span) { s.Writer++ },
		"a row before it":      func(s *crdt.Span) { s.From, s.To = 2, 3 },
		"a row after it":       func(s *crdt.Span) { s.From, s.To = 0, 1 },
		"a torn row":           func(s *crdt.Span) { s.Rows = s.Rows[:len(s.Rows)-1] },
		"no changes":           func(s *crdt.Span) { s.From, s.Rows = s.To, "" },
	} {
		bad := good
		spoil(&bad)
		if _, err := l.Append(nil, []crdt.Span{good, bad}); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
		l.carry(t, good)
	}
}

func TestADecoderRefusesToExpandWithoutLimit(t *testing.T) {
	t.Parallel()
	for _, first := range []crdt.Span{{Writer: 1, To: 1}, change(strings.Repeat("k", 1<<20), crdt.Entry{Writer: 1, Seq: 1})} {
		x := newCoder(newEncoderMemory())
		x.encode(nil, slices.Repeat([]crdt.Span{first}, codec.MaxBatchBytes/codec.Size(first)+1))
		batch := x.append([]byte{version})
		if _, err := new(Decoder).Decode(string(batch)); x.failed || !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%d bytes that stand for too many: %v", len(batch), err)
		}
	}
}

// passOn decodes some batches, and checks that whatever is accepted can be sent again.
func passOn(t *testing.T, batches ...[]byte) {
	var d Decoder
	for _, batch := range batches {
		spans, err := d.Decode(string(batch))
		if err != nil {
			return
		}
		new(link).carry(t, spans...)
	}
}

func TestDamagedBatchesAreRefusedOrWellFormed(t *testing.T) {
	t.Parallel()
	r, seqs := rand.New(rand.NewPCG(1, 4)), clock.Vector{}
	for range 2000 {
		var l link
		first, second := l.carry(t, randomBatch(r, seqs, 8)...), l.carry(t, randomBatch(r, seqs, 4)...)
		spoilt := codectest.Pick(r, first, second)
		spoilt[r.IntN(len(spoilt))] ^= 1 << r.IntN(8)
		passOn(t, first, second)
	}
}

func FuzzDecode(f *testing.F) {
	r, seqs := rand.New(rand.NewPCG(1, 5)), clock.Vector{}
	source := codectest.NewLink(0, codectest.Habits{Rivals: true})
	for _, size := range []int{1, 3, 30} {
		var odd, usual link
		f.Add(odd.carry(f, randomBatch(r, seqs, size)...), odd.carry(f, randomBatch(r, seqs, size)...))
		f.Add(usual.carry(f, source.Batch(size)...), usual.carry(f, source.Batch(size)...))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) { passOn(t, first, second) })
}

func TestGoldenBatches(t *testing.T) {
	var batches golden.File
	var l link
	for source, i := codectest.NewLink(0, codectest.Habits{RandomKeys: true, Rivals: true}), 0; i <= 900; i++ {
		if batch := l.carry(t, source.Batch(4)...); i%300 == 0 {
			batches.Add(fmt.Sprint("batch ", i), batch)
		}
	}
	batches.Check(t, "batches")
}
