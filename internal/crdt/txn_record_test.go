package crdt

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestARecordComesBackExactly(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 3))
	dot := func() clock.Dot {
		return clock.Dot{Writer: clock.WriterID(r.IntN(3)), Seq: clock.Seq(r.Uint64() >> (r.IntN(4) * 53 % 65))}
	}
	dots := func(least int) (list []clock.Dot) {
		for range least + r.IntN(3) {
			list = append(list, dot())
		}
		return list
	}
	for range 5000 {
		want := record{id: dot(), last: dot().Seq, time: r.Int64()}
		for _, d := range dots(0) {
			want.after = append(want.after, dependency{d, min(d.Seq, dot().Seq), need(r.IntN(4))})
		}
		for i := range r.IntN(4) {
			p := part{
				key: fmt.Sprint(i), paths: []Path{"", "\x00a"}[:1+r.IntN(2)], flags: partFlags(r.Uint32()),
				follows: dots(0), incarnations: dots(1), dead: dots(0), incarnation: dot(),
			}
			if p.is(everReleased) {
				p.retaken = dot().Seq
			}
			if p.is(hasLapses) {
				p.lapses = []lapse{{dot(), dot(), r.Int64(), r.Int64()}}
			}
			if p.is(hasLifespan) {
				p.lifespan = lifespan{incarnations: dots(1), exclusive: r.IntN(2) == 0}
				if setBy := dot(); setBy != (clock.Dot{}) {
					p.lifespan.setBy = lapse{incarnation: dot(), setBy: setBy, setAt: r.Int64(), deadline: r.Int64() * r.Int64N(2)}
				}
				if !p.lifespan.exclusive {
					p.lifespan.gone = witness{dots(0), dots(0)}
				}
			}
			if p.is(doubts) {
				p.doubtful = dots(0)
			}
			if p.is(repeatsEnds) {
				p.deleted = []repeatedEnd{{dot(), dots(0)}}
			}
			if p.is(cutsShort) {
				p.sealed = []sealRound{{dot(), r.Int64()}}
			}
			if p.is(bars) {
				p.barred = dots(0)
			}
			if p.is(endsRetries) {
				p.ending, p.ended = dots(0), dots(0)
			}
			if p.is(listsHarmless) {
				p.harmless = witness{dots(0), dots(0)}
			}
			if p.is(hasCopied) {
				p.copied = provenance{dots(0), []copiedCount{{"\x00n", []parcel{{lay: dot()}}}}}
			}
			if p.is(addsToSeries) {
				p.series = []fieldID{{dot(), "\x00a"}}
			}
			if p.is(restsOnSeries) {
				p.sections = sections{{fieldID{dot(), "\x00a"}, dot(), dot().Seq, dots(0)}}
			}
			if p.is(settles) {
				p.group, p.oldest, p.settling = dot(), dot(), settleFlags(r.Uint32())
			}
			want.parts = append(want.parts, p)
		}
		e := want.entry()
		if got, err := recordOf(&e); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("%v came back as %v (%v)", want, got, err)
		}
		for n := range len(e.Value) {
			short := e
			short.Value = e.Value[:n]
			if got, err := recordOf(&short); err == nil || len(got.parts) > 0 {
				t.Fatalf("the first %d bytes of %v gave %v (%v)", n, want, got, err)
			}
		}
	}
}

func TestTransactionsKeysAreInOrder(t *testing.T) {
	last := ""
	for _, seq := range []clock.Seq{0, 1, 127, 128, 255, 256, 257, 1 << 16, 1 << 63} {
		key := TxnKey(clock.Dot{Writer: 1, Seq: seq})
		if key <= last {
			t.Errorf("the key of change %d is %q, after %q", seq, key, last)
		}
		last = key
	}
}
