package codec

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
)

// seqOdds is what has been learnt about change numbers that differ from the
// previous row's.
type seqOdds struct {
	born, near arith.Flag
	step       arith.Signed
	beforeEnd  arith.Number
}

// nearShare says which change numbers are near: those within so small a part
// of the run. A document is busy for a while, so its rows' numbers mostly are.
const nearShare = 16

func (b *block) seq(f *fieldOdds, newKey bool, last, r *row) {
	odds, step := &b.areas[b.area()].seqs[index(newKey)], int64(r.Seq-last.Seq)
	switch {
	case b.Flag(&f.sameSeq[index(newKey)], step == 0):
		r.Seq = last.Seq
	case r.Life.Writer == r.Writer && b.Flag(&odds.born, r.Seq == r.Life.Seq):
		r.Seq = r.Life.Seq
	case b.Flag(&odds.near, clock.Seq(max(step, -step)) <= (b.run.To-b.run.From)/nearShare):
		r.Seq = last.Seq + clock.Seq(b.Signed(&odds.step, step))
	default:
		r.Seq = b.run.To - clock.Seq(b.Number(&odds.beforeEnd, uint64(b.run.To-r.Seq)))
	}
}

func (b *block) life(f *fieldOdds, newKey bool, last, r *row) {
	if b.Flag(&f.sameLife[index(newKey)], r.Life == last.Life) {
		r.Life = last.Life
	} else {
		r.Life = b.dot(&b.lives, r.Life)
	}
}

// markBytes is the least that a mark takes in a row.
const markBytes = 9

// markList codes a row's causal context. Most of its dots name the document's creation, which wrote the
// value that they replace.
func (b *block) markList(f *fieldOdds, last, r *row) {
	count := b.Number(&f.markCount[index(len(last.Marks) > 0)], uint64(len(r.Marks)))
	if b.room < 0 || count > uint64(b.room/markBytes) {
		b.fail()
		return
	}
	b.room -= int(count) * markBytes
	if b.Decoding() && count > 0 {
		n := int(count)
		if cap(b.dots)-len(b.dots) < n { // earlier rows keep the old array, so nothing is copied
			b.dots = make([]clock.Dot, 0, max(n, 2*cap(b.dots)))
		}
		b.dots = b.dots[:len(b.dots)+n]
		r.Marks = b.dots[len(b.dots)-n:]
		clear(r.Marks)
	}
	for i, m := range r.Marks {
		b.marks.wasLife = b.Flag(&f.marksLife[index(b.marks.wasLife)], m == r.Life)
		if b.marks.wasLife {
			r.Marks[i] = r.Life
		} else {
			r.Marks[i] = b.dot(&b.marks, m)
		}
	}
}

// dotOdds is what has been learnt about other changes that rows name.
type dotOdds struct {
	wasLife    bool
	last       uint64 // the previous one's writer, by number
	sameWriter arith.Flag
	writer     arith.Number
	sameSeq    arith.Flag
	seq        arith.Series
}

type namedWriter struct {
	id  clock.WriterID
	seq clock.Seq // the last that was named
}

func (b *block) dot(odds *dotOdds, d clock.Dot) clock.Dot {
	n := uint64(b.writerIndex[d.Writer])
	if b.Flag(&odds.sameWriter, n == odds.last) {
		n = odds.last
	} else {
		n = b.Number(&odds.writer, n)
	}
	if n == 0 || n > uint64(len(b.writers)) {
		b.writers = append(b.writers, namedWriter{id: clock.WriterID(b.Bits(64, uint64(d.Writer)))})
		n = uint64(len(b.writers))
		if !b.Decoding() {
			b.writerIndex[d.Writer] = len(b.writers)
		}
	}
	w := &b.writers[n-1]
	odds.last = n
	if !b.Flag(&odds.sameSeq, d.Seq == w.seq) {
		w.seq = clock.Seq(b.Series(&odds.seq, uint64(w.seq), uint64(d.Seq)))
	}
	return clock.Dot{Writer: w.id, Seq: w.seq}
}
