package codec

import (
	"math/bits"
	"slices"

	"github.com/tidewater-freight/tideline/internal/codec/arith"
)

// gapSizes is how many sizes of gap between change numbers have odds of their own.
const gapSizes = 10

// times codes the rows' times, last of all and in the order of their change
// numbers. There each time follows closely from the one before: by nothing
// within a batch, and otherwise by the writer's recent pace.
func (b *block) times() {
	var (
		same [gapSizes]arith.Flag
		miss [gapSizes / 2]arith.Signed // fewer, as each costs a table
		pace pace
	)
	changes, time := uint64(0), int64(0)
	// Rows are too large for the cache to hold them all, so only their times are visited out of order.
	b.millis = b.millis[:0]
	for i := range b.rows {
		b.millis = append(b.millis, b.rows[i].Time)
	}
	for _, p := range b.bySeq() {
		t, gap := &b.millis[p.row], p.changes-changes
		size, before := min(bits.Len64(gap), gapSizes-1), time
		if !b.Flag(&same[size], *t == time) {
			time += pace.guess(gap)
			time += b.Signed(&miss[size/2], *t-time)
		}
		pace.learn(gap, time-before)
		changes, *t = p.changes, time
	}
	for i, t := range b.millis {
		b.rows[i].Time = t
	}
}

// pace holds how many changes were lately made, in how many milliseconds.
type pace struct{ changes, millis uint64 }

func (p *pace) guess(changes uint64) (millis int64) {
	if p.changes == 0 {
		return 0
	}
	return int64((changes*p.millis + p.changes/2) / p.changes)
}

func (p *pace) learn(changes uint64, millis int64) {
	if changes == 0 {
		return
	}
	// A pause, or a clock that jumps, says little about the pace after it.
	millis = max(0, min(millis, 8*p.guess(changes)+64))
	p.changes, p.millis = p.changes+changes, p.millis+uint64(millis)
	if p.changes > paceChanges {
		p.changes, p.millis = p.changes/2, p.millis/2
	}
}

// paceChanges is about how many changes a pace remembers.
const paceChanges = 4096

// place is where a row stands, and how many changes into the run it was made.
type place struct {
	changes uint64
	row     int
}

// bySeq returns the rows' places, in a stable order of change number. It is a
// radix sort, since every receiver pays for it.
func (b *block) bySeq() []place {
	from, to := b.order[:0], slices.Grow(b.spare[:0], len(b.rows))[:len(b.rows)]
	for i := range b.rows {
		from = append(from, place{uint64(b.rows[i].Seq - b.run.From), i})
	}
	for shift := 0; shift < bits.Len64(uint64(b.run.To-b.run.From)); shift += 8 {
		var starts [257]int
		for _, p := range from {
			starts[p.changes>>shift&0xff+1]++
		}
		for digit := range 256 {
			starts[digit+1] += starts[digit]
		}
		for _, p := range from {
			start := &starts[p.changes>>shift&0xff]
			to[*start] = p
			*start++
		}
		from, to = to, from
	}
	b.order, b.spare = from, to
	return from
}
