package codec

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

func roundTrip(t *testing.T, enc *Encoder, dec *Decoder, spans []crdt.Span) (bytes int) {
	t.Helper()
	batch, err := enc.Append(nil, spans)
	if err != nil {
		t.Fatal(err)
	}
	got, err := dec.Decode(string(batch))
	if err != nil || !slices.Equal(got, spans) {
		t.Fatalf("%d spans came back changed; error: %v", len(spans), err)
	}
	if enc.bytes != dec.bytes {
		t.Fatalf("the encoder remembers %d bytes, the decoder %d", enc.bytes, dec.bytes)
	}
	return len(batch)
}

func TestAnySpansComeBackExactly(t *testing.T) {
	t.Parallel()
	r, seqs := rand.New(rand.NewPCG(1, 1)), clock.Vector{}
	var enc Encoder
	var dec Decoder
	for range 200 {
		spans := make([]crdt.Span, codectest.Pick(r, 0, 1, 10, 200))
		for i := range spans {
			spans[i] = codectest.RandomSpan(r, seqs)
		}
		if r.IntN(50) == 0 {
			enc.Forget(1)
		}
		roundTrip(t, &enc, &dec, spans)
	}
}

func TestFreightTakesUnderSixAndAHalfBytes(t *testing.T) {
	t.Parallel()
	var enc Encoder
	var dec Decoder
	l, changes, bytes := codectest.NewLink(0, codectest.Habits{}), 0, 0
	for i := range 100 {
		spans := l.Batch(200)
		if n := roundTrip(t, &enc, &dec, spans); i >= 75 {
			changes, bytes = changes+len(spans), bytes+n
		}
	}
	if each := float64(bytes) / float64(changes); each > 6.5 {
		t.Errorf("%.2f bytes a change", each)
	}
}

func TestMemoryIsBoundedAndFreed(t *testing.T) {
	t.Parallel()
	var enc Encoder
	var dec Decoder
	most := 0
	for w := clock.WriterID(1); w <= 900; w++ {
		var rows []byte
		for i := range 45 {
			rows = crdt.AppendRow(rows, strings.Repeat("k", 990)+fmt.Sprint(i), &crdt.Entry{Writer: w, Seq: 1})
		}
		roundTrip(t, &enc, &dec, []crdt.Span{{Writer: w, To: 1, Rows: string(rows)}})
		most = max(most, dec.bytes)
	}
	if most < maxMemoryBytes || most > maxMemoryBytes+2*dictionary.MaxBytes {
		t.Errorf("remembered at most %d bytes, want about %d", most, maxMemoryBytes)
	}
	for w := range clock.WriterID(901) {
		enc.Forget(w)
	}
	roundTrip(t, &enc, &dec, nil)
	if dec.bytes != len(dec.writers)*writerOverheadBytes {
		t.Errorf("%d bytes are left after forgetting every writer", dec.bytes)
	}
}

func TestForgettingAtTheBoundKeepsBothEndsInStep(t *testing.T) {
	t.Parallel()
	var enc Encoder
	var dec Decoder
	for w := clock.WriterID(1); dec.bytes <= maxMemoryBytes; w++ {
		row := crdt.AppendRow(nil, strings.Repeat("k", 1<<20), &crdt.Entry{Writer: w, Seq: 1})
		roundTrip(t, &enc, &dec, []crdt.Span{{Writer: w, To: 1, Rows: string(row)}})
	}
	enc.Forget(1)
	roundTrip(t, &enc, &dec, nil)
}

func TestEncoderRefusesBadSpansAndCarriesOn(t *testing.T) {
	t.Parallel()
	row := string(crdt.AppendRow(nil, "k", &crdt.Entry{Writer: 1, Seq: 2}))
	good := crdt.Span{Writer: 1, From: 1, To: 2, Rows: row}
	var enc Encoder
	var dec Decoder
	for name, bad := range map[string]crdt.Span{
		"another writer's row": {Writer: 2, From: 1, To: 2, Rows: row},
		"row before the span":  {Writer: 1, From: 2, To: 3, Rows: row},
		"row after the span":   {Writer: 1, From: 0, To: 1, Rows: row},
		"torn row":             {Writer: 1, From: 1, To: 2, Rows: row[:len(row)-1]},
		"no changes":           {Writer: 1, From: 2, To: 2},
	} {
		if _, err := enc.Append(nil, []crdt.Span{good, bad}); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: Append gave %v", name, err)
		}
		if _, err := Pack(bad); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: Pack gave %v", name, err)
		}
		roundTrip(t, &enc, &dec, []crdt.Span{good})
	}
}

func TestPackTakesSpansOfAnySize(t *testing.T) {
	t.Parallel()
	for _, n := range []int{0, 1, MaxBatchBytes/100_000 + 20} {
		var rows []byte
		for i := range n {
			e := crdt.Entry{Writer: 1, Seq: clock.Seq(6 + i), Value: strings.Repeat(fmt.Sprintf("%010d", i), 10_000)}
			rows = crdt.AppendRow(rows, fmt.Sprint(i), &e)
		}
		span := crdt.Span{Writer: 1, From: 5, To: 1000, Rows: string(rows)}
		packed := string(must(Pack(span)))
		if got, err := Unpack(packed, len(rows)); err != nil || !cameBack(got, span, packed) {
			t.Errorf("%d rows came back changed; error: %v", n, err)
		}
		if _, err := Unpack(packed, len(rows)-1); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%d rows, one byte over the limit: got %v", n, err)
		}
	}
}

func TestDecoderRefusesToExpandWithoutLimit(t *testing.T) {
	t.Parallel()
	const spans = MaxBatchBytes // each of them empty
	b := AppendColumn([]byte{version}, wire.AppendUvarint(append(wire.AppendUint64([]byte{0, 0}, 1), 0), spans))
	b = append(AppendColumn(b, make([]byte, spans)), make([]byte, columns-2)...)
	if _, err := new(Decoder).Decode(string(b)); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("%d bytes that name %d spans: got %v", len(b), spans, err)
	}
}

// FuzzDecode also checks that whatever is accepted can be passed on.
func FuzzDecode(f *testing.F) {
	r, seqs := rand.New(rand.NewPCG(1, 2)), clock.Vector{}
	for _, n := range []int{1, 2, 3, 30} {
		var enc Encoder
		spans := make([]crdt.Span, n)
		for i := range spans {
			spans[i] = codectest.RandomSpan(r, seqs)
		}
		f.Add(must(enc.Append(nil, spans)), must(enc.Append(nil, spans)))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var dec Decoder
		for _, batch := range [][]byte{first, second} {
			spans, err := dec.Decode(string(batch))
			if err != nil {
				return
			}
			roundTrip(t, new(Encoder), new(Decoder), spans)
		}
	})
}

func FuzzUnpack(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 3))
	for range 8 {
		f.Add(must(Pack(codectest.RandomSpan(r, clock.Vector{}))))
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		span, err := Unpack(string(packed), blockBytes)
		if err != nil {
			return
		}
		repacked := string(must(Pack(span)))
		if again, err := Unpack(repacked, blockBytes); err != nil || !cameBack(again, span, repacked) {
			t.Fatalf("came back changed; error: %v", err)
		}
	})
}
