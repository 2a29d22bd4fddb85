package live

import (
	"math/bits"
	"strconv"

	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/ans"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// How a value is coded.
const (
	valueEmpty = iota
	valueShard
	valueInteger
	valueWord // by its number
	valueSpelt
	valueLong
)

const (
	// A value of up to maxWordBytes may be worth remembering, and one of up to maxSpeltBytes may resemble the last, as a date or a UUID does.
	maxWordBytes, maxSpeltBytes = 24, 48
	// A field remembers its first maxWords. It starts again once it has met wordsPerRound that it did not know.
	maxWords, wordsPerRound = 256, 4096
)

// value is what an encoder has made of one: a shard's count and sum, an integer, or the number of a word.
type value struct {
	count  uint64
	number int64
}

// valueOdds is what has been learnt about one field's values.
type valueOdds struct {
	// An integer is coded by itself, or as a step from the last. A shard's count is too, and surplus is that of its sum.
	plain, step, surplus ans.Odds
	integer              int64
	saving               int // how many bits steps have lately saved, times about 16

	words        dictionary.Dictionary
	newWords     int // in this round
	word, length ans.Odds
	spelling     spelling
	spelt        []byte // the last
}

func (odds *valueOdds) classify(e *crdt.Entry, v *value) (form byte) {
	var ok bool
	if e.Value == "" {
		return valueEmpty
	}
	if e.Kind == crdt.Shard {
		if v.count, v.number, ok = crdt.ParseShard(e.Value); ok {
			return valueShard
		}
	}
	if v.number, ok = codec.ParseInteger(e.Value); ok {
		return valueInteger
	}
	if len(e.Value) <= maxWordBytes {
		if word, known := odds.words.Find(bytesOf(e.Value)); known {
			v.number = int64(word)
			return valueWord
		}
	} else if len(e.Value) > maxSpeltBytes || e.Kind != crdt.Value {
		return valueLong
	}
	return valueSpelt
}

// shard codes a running total, which is most often one more than the last time.
func (x *coder) shard(r *row, v *value, tag uint32) {
	odds := &r.field.odds.values
	n, step := r.author.findNote(tag), &odds.step
	if n == nil {
		n, step = x.addNote(r.author, tag), &odds.plain
	}
	guess := uint64(n.seqs[0]) + 1
	count := guess + uint64(x.Signed(step, int64(v.count-guess)))
	sum := int64(count) + x.Signed(&odds.surplus, v.number-int64(count)) // most counters count by ones
	if n.seqs[0] = uint32(count); x.Decoding() {
		x.spelt = crdt.AppendShard(x.spelt[:0], count, sum)
		r.entry.Value = stringOf(x.spelt)
	}
}

// value codes any other. A decoder's lasts only until the next string is coded.
func (x *coder) value(odds *valueOdds, e *crdt.Entry, v *value, form byte) {
	switch form {
	case valueEmpty:
		e.Value = ""
	case valueInteger:
		if n := x.integer(odds, v.number); x.Decoding() {
			x.spelt = strconv.AppendInt(x.spelt[:0], n, 10)
			e.Value = stringOf(x.spelt)
		}
	case valueWord:
		if word := x.Number(&odds.word, uint64(v.number)); word < uint64(odds.words.Len()) {
			e.Value = odds.words.Item(int(word))
		} else {
			x.failed = true
		}
	case valueSpelt:
		e.Value = x.spell(&odds.spelling, stringOf(odds.spelt), e.Value, maxSpeltBytes)
		if odds.spelt = append(odds.spelt[:0], e.Value...); len(e.Value) <= maxWordBytes {
			x.learnWord(odds)
		}
	default:
		e.Value = x.literal(&odds.length, e.Value)
	}
}

// learnWord is for the value that was spelt last.
func (x *coder) learnWord(odds *valueOdds) {
	if odds.newWords++; odds.newWords > wordsPerRound {
		odds.words, odds.newWords = dictionary.Dictionary{}, 1
	}
	switch {
	case odds.newWords > maxWords:
	case x.Decoding():
		odds.words.Add(odds.spelt)
	default:
		odds.words.Intern(odds.spelt)
	}
}

// integer codes n in whichever way has lately been shorter: weights go by themselves, and serial numbers as steps.
func (x *coder) integer(odds *valueOdds, n int64) int64 {
	from, learnt := int64(0), &odds.plain
	if odds.saving > 0 {
		from, learnt = odds.integer, &odds.step
	}
	n = from + x.Signed(learnt, n-from)
	const signBits = 2 // one for the sign, and one because steps vary more in length
	length := func(v int64) int { return bits.Len64(uint64(v ^ v>>63)) }
	odds.saving += length(n) - length(n-odds.integer) - signBits - odds.saving>>4
	odds.integer = n
	return n
}
