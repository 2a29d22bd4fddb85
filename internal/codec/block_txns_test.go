package codec

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// undecided is the outlook of a depot that has all changes, and no epoch.
type undecided struct{ crdt.Outlook }

func (undecided) Covers(clock.Dot) bool          { return true }
func (undecided) Verdict(clock.Dot) crdt.Verdict { return crdt.Stands }

// bookings is the run of a depot that claims two to four neighbouring keys at a time, and
// later renews or releases them. A rival makes some of those claims, so records name it too.
func bookings(r *rand.Rand, count int) (run crdt.Span, txns int) {
	docs := map[string][]crdt.Entry{}
	own, rival := crdt.Author{Dot: clock.Dot{Writer: 2}}, crdt.Author{Dot: clock.Dot{Writer: 3}}
	write := func(keys []string, op crdt.Op, body string) {
		by := codectest.Pick(r, &own, &own, &own, &own, &own, &own, &own, &rival)
		change, edit := crdt.NewChange(true), must(crdt.ParseEdit(op, []byte(body)))
		edit.Claim = true
		own.Time += r.Int64N(20)
		by.Time = own.Time
		for _, key := range keys {
			by.Seq++
			docs[key] = crdt.Join(nil, docs[key], must(change.Edit(key, crdt.Resolve(docs[key], undecided{crdt.Committed{}}), edit, *by)))
		}
		for _, doc := range change.Finish() {
			docs[doc.Key] = crdt.Join(nil, docs[doc.Key], doc.Entries)
		}
		if by == &own {
			txns++
		}
	}
	var held [][]string
	for i := range count {
		var keys []string
		bay := r.IntN(1 + count/5)
		for _, berth := range r.Perm(16)[:2+r.IntN(3)] {
			keys = append(keys, fmt.Sprintf("bay-%06d/%02d", bay, berth))
		}
		write(keys, crdt.Put, fmt.Sprintf(`{"booking":%d}`, i))
		if held = append(held, keys); len(held) > count/20 {
			if r.IntN(4) == 0 {
				write(held[0], crdt.Patch, `{"renewed":true}`)
			}
			write(held[0], crdt.Delete, "")
			held = held[1:]
		}
	}
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		for _, e := range docs[key] {
			if e.Writer == own.Writer {
				rows = crdt.AppendRow(rows, key, &e)
			}
		}
	}
	return crdt.Span{Writer: own.Writer, To: own.Seq, Rows: string(rows)}, txns
}

func TestATransactionTakesFewBytesInARun(t *testing.T) {
	t.Parallel()
	run, txns := bookings(rand.New(rand.NewPCG(1, 6)), 5000)
	if each := packedSize(t, run) / txns; each > 20 {
		t.Errorf("%d bytes for each", each)
	}
}

// A record or claim that no depot would write must still come back as it was.
func TestOddTransactionsComeBackExactly(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 7))
	for range 200 {
		run, _ := bookings(r, 30)
		var rows []byte
		var e crdt.Entry
		for in := wire.NewReader(run.Rows); in.Len() > 0; {
			key := crdt.ReadRow(in, &e)
			switch r.IntN(30) {
			case 0:
				value := []byte(e.Value + " ")
				value[r.IntN(len(value))] = byte(r.Uint32())
				e.Value = string(value[:r.IntN(len(value)+1)])
			case 1:
				e.Tag = r.Uint64() >> r.IntN(65)
			case 2:
				e.Incarnation.Seq += clock.Seq(r.IntN(3))
			case 3:
				key += "x"
			case 4:
				e.CausalContext = []clock.Dot{{Writer: run.Writer, Seq: clock.Seq(r.IntN(100))}}
			}
			rows = crdt.AppendRow(rows, key, &e)
		}
		run.Rows = string(rows)
		packedSize(t, run)
	}
}

func TestADamagedRunOfTransactionsIsRefusedOrWellFormed(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 8))
	run, _ := bookings(r, 30)
	packed := must(Pack(run))
	for bit := range 8 * len(packed) {
		packed[bit/8] ^= 1 << (bit % 8)
		if got, err := Unpack(string(packed), 1<<20); err == nil {
			packedSize(t, crdt.Span{Writer: got.Writer, From: got.From, To: got.To, Rows: got.Rows})
		}
		packed[bit/8] ^= 1 << (bit % 8)
	}
}
