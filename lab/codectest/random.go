package codectest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Awkward values look like numbers or shards, but must come back as they are.
var Awkward = []string{
	"", "0", "-0", "00", "01", "-", "-1", "1e3", "1.0", "+1", "999999999999999999", "-999999999999999999",
	"9223372036854775808", "\x01\x02", "\x81\x00\x02", "\x01\x02\x03", "\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f\x02",
	"\x01" + strings.Repeat("\xff", 17) + "\x01", `"held"`, strings.Repeat("long ", 600),
	`"B07"`, `"9f3a1c0e-77B2-d4a1-Zz09"`, strings.Repeat("1-", 24), strings.Repeat("7x", 200),
}

// Pick returns one of some things, at random.
func Pick[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }

// RandomSpan draws from enough names that every dictionary both hits and overflows.
func RandomSpan(r *rand.Rand, seqs clock.Vector) crdt.Span {
	w := clock.WriterID(1 + r.IntN(3))
	s := crdt.Span{Writer: w, From: Pick(r, seqs[w], seqs[w], seqs[w], clock.Seq(r.Uint64()>>1))}
	s.To = s.From + Pick[clock.Seq](r, 1, 1, 2, 1000)
	seqs[w] = s.To
	var rows []byte
	for range r.IntN(4) {
		e := crdt.Entry{
			Incarnation: clock.Dot{Writer: Pick(r, w, 0, 77), Seq: Pick[clock.Seq](r, 1, math.MaxUint64)},
			Writer:      w, Seq: s.To - clock.Seq(r.Uint64N(uint64(s.To-s.From))),
			Time: Pick(r, 0, r.Int64N(1000), math.MinInt64, math.MaxInt64),
			Kind: crdt.Kind(r.IntN(int(crdt.Kinds))), Guarded: r.IntN(4) == 0,
			Value: Pick(r, Pick(r, Awkward...), fmt.Sprint(r.IntN(99)), fmt.Sprintf(`"%d"`, r.IntN(3000))),
		}
		e.Tag = Pick(r, 0, 5, uint64(e.Seq), r.Uint64())
		if e.Kind >= crdt.Value {
			e.Path = crdt.Path("").Member(Pick(r, "a", fmt.Sprint(r.IntN(3000)), Pick(r, Awkward...)))
		}
		for m := range Pick[clock.WriterID](r, 0, 0, 1, 6) {
			e.CausalContext = append(e.CausalContext, clock.Dot{Writer: m, Seq: clock.Seq(r.Uint64())})
		}
		rows = crdt.AppendRow(rows, Pick(r, "k", fmt.Sprint("key/", r.IntN(2000)), Pick(r, Awkward...)), &e)
	}
	s.Rows = string(rows)
	return s
}
