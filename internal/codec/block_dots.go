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
	case r.Incarnation.Writer == r.Writer && b.Flag(&odds.born, r.Seq == r.Incarnation.Seq):
		r.Seq = r.Incarnation.Seq
	default:
		r.Seq = b.otherSeq(f, odds, last.Seq, r.Seq)
		f.seqs.note(r.Seq)
	}
}

func (b *block) otherSeq(f *fieldOdds, odds *seqOdds, last, seq clock.Seq) clock.Seq {
	if seq, ok := b.follow(&f.seqs, seq); ok {
		return seq
	}
	if step := int64(seq - last); b.Flag(&odds.near, clock.Seq(max(step, -step)) <= (b.run.To-b.run.From)/nearShare) {
		return last + clock.Seq(b.Signed(&odds.step, step))
	}
	return b.run.To - clock.Seq(b.Number(&odds.beforeEnd, uint64(b.run.To-seq)))
}

func (b *block) incarnation(f *fieldOdds, newKey bool, last, r *row) {
	if b.Flag(&f.sameIncarnation[index(newKey)], r.Incarnation == last.Incarnation) {
		r.Incarnation = last.Incarnation
		return
	}
	own := r.Incarnation.Seq * clock.Seq(index(r.Incarnation.Writer == r.Writer)) // zero follows nothing
	if seq, ok := b.follow(&b.creations, own); ok {
		r.Incarnation = clock.Dot{Writer: r.Writer, Seq: seq}
	} else {
		r.Incarnation = b.dot(&b.incarnations, r.Incarnation)
	}
	if r.Incarnation.Writer == r.Writer {
		b.creations.note(r.Incarnation.Seq)
	}
}

// dotBytes is the least that a dot of a causal context takes in a row.
const dotBytes = 9

// causalContext codes a row's causal context. Most of its dots name the document's creation, which wrote the
// value that they replace.
func (b *block) causalContext(f *fieldOdds, last, r *row) {
	count := b.Number(&f.contextSize[index(len(last.CausalContext) > 0)], uint64(len(r.CausalContext)))
	if b.room < 0 || count > uint64(b.room/dotBytes) {
		b.fail()
		return
	}
	b.room -= int(count) * dotBytes
	if b.Decoding() && count > 0 {
		n := int(count)
		if cap(b.dots)-len(b.dots) < n { // earlier rows keep the old array, so nothing is copied
			b.dots = make([]clock.Dot, 0, max(n, 2*cap(b.dots)))
		}
		b.dots = b.dots[:len(b.dots)+n]
		r.CausalContext = b.dots[len(b.dots)-n:]
		clear(r.CausalContext)
	}
	for i, m := range r.CausalContext {
		b.context.wasIncarnation = b.Flag(&f.namesIncarnation[index(b.context.wasIncarnation)], m == r.Incarnation)
		if b.context.wasIncarnation {
			r.CausalContext[i] = r.Incarnation
		} else if r.Guarded {
			r.CausalContext[i] = b.nearDot(&b.txns.context, &b.context, m)
		} else {
			r.CausalContext[i] = b.dot(&b.context, m)
		}
	}
}

// dotOdds is what has been learnt about other changes that rows name.
type dotOdds struct {
	wasIncarnation bool
	last           uint64 // the previous one's writer, by number
	sameWriter     arith.Flag
	writer         arith.Number
	sameSeq        arith.Flag
	seq            arith.Series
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
