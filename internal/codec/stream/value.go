package stream

import (
	"math/bits"
	"strconv"

	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A value of up to maxWordBytes may be worth remembering, and one of up to maxSpeltBytes may resemble the last, as a date or a UUID does.
const maxWordBytes, maxSpeltBytes = 24, 48

// valueOdds is what has been learnt about one field's values.
type valueOdds struct {
	isShard, isInteger, isLong, isWord arith.Flag

	// An integer is coded by itself, or as a step from the last. A shard's count is too, and surplus is that of its sum.
	plain, step, surplus arith.Step
	integer              int64
	saving               int // how many bits steps have lately saved, times about 16

	words        dictionary.Dictionary
	word, length arith.Count
	spelling     spelling
	spelt        []byte // the last
}

// shard codes a running total, which is most often one more than the last time.
func (x *coder) shard(n *note, known bool) {
	e, odds := &x.entry, &x.field.values
	var count uint64
	var sum int64
	var ok bool
	if !x.Decoding() {
		count, sum, ok = crdt.ParseShard(e.Value)
	}
	if !x.Flag(&odds.isShard, ok) {
		x.value()
		return
	}
	guess, step := n.value()+1, &odds.plain
	if known {
		step = &odds.step
	}
	count = guess + uint64(x.Step(step, int64(count-guess)))
	sum = int64(count) + x.Step(&odds.surplus, sum-int64(count)) // most counters count by ones
	if n.set(count); x.Decoding() {
		x.spelt = crdt.AppendShard(x.spelt[:0], count, sum)
		e.Value = stringOf(x.spelt)
	}
}

// value codes any other. A decoder's lasts only until the next string is coded.
func (x *coder) value() {
	e, odds := &x.entry, &x.field.values
	if x.Decoding() {
		e.Value = ""
	}
	if n, ok := codec.ParseInteger(e.Value); x.Flag(&odds.isInteger, ok) {
		if n = x.integer(odds, n); x.Decoding() {
			x.spelt = strconv.AppendInt(x.spelt[:0], n, 10)
			e.Value = stringOf(x.spelt)
		}
		return
	}
	if x.Flag(&odds.isLong, len(e.Value) > maxSpeltBytes || len(e.Value) > maxWordBytes && e.Kind != crdt.Value) {
		e.Value = x.literal(x.Count(&odds.length, uint64(len(e.Value))), e.Value)
		return
	}
	word, known := 0, false
	if !x.Decoding() && len(e.Value) <= maxWordBytes {
		word, known = odds.words.Intern(bytesOf(e.Value))
	}
	if x.Flag(&odds.isWord, known) {
		if word := x.Count(&odds.word, uint64(word)); word < uint64(odds.words.Len()) {
			e.Value = odds.words.Item(int(word))
		} else {
			x.failed = true
		}
		return
	}
	e.Value = x.spell(&odds.spelling, stringOf(odds.spelt), e.Value)
	odds.spelt, x.failed = append(odds.spelt[:0], e.Value...), x.failed || len(e.Value) > maxSpeltBytes
	if x.Decoding() && len(e.Value) <= maxWordBytes {
		odds.words.Add(odds.spelt)
	}
}

// integer codes n in whichever way has lately been shorter: weights go by themselves, and serial numbers as steps.
func (x *coder) integer(odds *valueOdds, n int64) int64 {
	if odds.saving > 0 {
		n = odds.integer + x.Step(&odds.step, n-odds.integer)
	} else {
		n = x.Step(&odds.plain, n)
	}
	const signBits = 2 // one for the sign, and one because steps vary more in length
	length := func(v int64) int { return bits.Len64(uint64(max(v, -v))) }
	odds.saving += length(n) - length(n-odds.integer) - signBits - odds.saving>>4
	odds.integer = n
	return n
}
