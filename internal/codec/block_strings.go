package codec

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// text holds what could not be guessed, for zstd.
type text struct {
	out []byte      // an encoder's
	in  wire.Reader // a decoder's
}

// literal codes a string in full.
func (b *block) literal(t *text, length *arith.Number, s string) string {
	n := b.Number(length, uint64(len(s)))
	if b.Decoding() {
		return t.in.Fixed(int(min(n, MaxRunBytes+1)))
	}
	t.out = append(t.out, s...)
	return s
}

// stringOdds is what has been learnt about the keys, or about one field's values.
type stringOdds struct {
	shapes
	shared, length arith.Number
}

// rowKey codes a row's key as the next in the run's list, if it is.
func (b *block) rowKey(last, key string) string {
	if b.list == nil || !b.Flag(&b.isListed, !b.Decoding() && b.list.add(key)) {
		return b.key(&b.keys, last, key)
	}
	if b.Decoding() {
		key = b.made.keep(b.list.next())
	}
	return key
}

// key codes a key by its shape, or else by how it differs from the previous one.
func (b *block) key(odds *stringOdds, last, key string) string {
	if shaped, ok := b.shaped(&odds.shapes, key); ok {
		return shaped
	}
	shared := b.Number(&odds.shared, uint64(SharedPrefix(last, key)))
	if shared > uint64(len(last)) {
		b.fail()
		return ""
	}
	if b.Decoding() {
		key = last[:shared] + b.literal(&b.keyText, &odds.length, "")
	} else {
		b.literal(&b.keyText, &odds.length, key[shared:])
	}
	odds.learn(key)
	return key
}

// SharedPrefix is how many bytes two strings begin with in common.
func SharedPrefix[S, T string | []byte](a S, b T) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

// maxFieldWords bounds the values that one field remembers: its first, if short.
const maxFieldWords = 512

// valueOdds is what has been learnt about one field's values.
type valueOdds struct {
	stringOdds

	words     []string
	wordIndex map[string]int // only an encoder's
	isWord    arith.Flag
	word      arith.Number

	isShard arith.Flag
	count   [2]arith.Number // by area
	surplus arith.Signed    // of the sum over the count: most counters count by ones
}

func (b *block) value(odds *valueOdds, r *row) {
	if r.Kind == crdt.Shard && b.shard(odds, r) {
		return
	}
	n, known := odds.wordIndex[r.Value]
	if len(odds.words) > 0 && b.Flag(&odds.isWord, known) {
		r.Value = odds.words[b.Number(&odds.word, uint64(n))%uint64(len(odds.words))]
		return
	}
	if shaped, ok := b.shaped(&odds.shapes, r.Value); ok {
		r.Value = shaped
	} else {
		r.Value = b.literal(&b.valueText, &odds.length, r.Value)
		odds.learn(r.Value)
	}
	if len(r.Value) <= maxWordLength && len(odds.words) < maxFieldWords {
		if !b.Decoding() {
			if odds.wordIndex == nil {
				odds.wordIndex = map[string]int{}
			}
			odds.wordIndex[r.Value] = len(odds.words)
		}
		odds.words = append(odds.words, r.Value)
	}
}

func (b *block) shard(odds *valueOdds, r *row) (ok bool) {
	var count uint64
	var sum int64
	if !b.Decoding() {
		count, sum, ok = crdt.ParseShard(r.Value)
	}
	if !b.Flag(&odds.isShard, ok) {
		return false
	}
	count = b.Number(&odds.count[b.area()], count)
	sum = int64(count) + b.Signed(&odds.surplus, sum-int64(count))
	if b.Decoding() {
		b.spelt = crdt.AppendShard(b.spelt[:0], count, sum)
		r.Value = b.made.keep(b.spelt)
	}
	return true
}

// arena backs the many short strings that a decoder spells.
type arena struct{ chunk strings.Builder }

func (a *arena) keep(s []byte) string {
	if a.chunk.Cap()-a.chunk.Len() < len(s) {
		size := min(2*a.chunk.Cap()+maxShapedLength, 32<<10)
		a.chunk.Reset()
		a.chunk.Grow(size)
	}
	start := a.chunk.Len()
	a.chunk.Write(s)
	return a.chunk.String()[start:]
}
