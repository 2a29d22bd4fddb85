package live

import (
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/ans"
)

// A string is spelt by how much it keeps of a like one, and then letter by letter. Keys and short values mostly follow a pattern, such
// as depot-0007/lot-000123. So each letter has odds that go by where it stands: in which part, and how far into it. A part ends with a mark.
const maxParts, maxPartBytes = 8, 16 // later ones share the odds of the last

// spelling is what has been learnt about some strings.
type spelling struct {
	kept, length ans.Odds
	letters      [maxParts * maxPartBytes]*ans.Odds
}

var isMark = func() (is [256]bool) {
	for _, mark := range []byte(" !#&,-./:;=?@_|") {
		is[mark] = true
	}
	return is
}()

// stand is a place in [spelling.letters].
type stand uint8

func (s stand) after(letter byte) stand {
	switch {
	case isMark[letter]:
		return min(s/maxPartBytes+1, maxParts-1) * maxPartBytes
	case s%maxPartBytes == maxPartBytes-1:
		return s
	}
	return s + 1
}

// spell codes a string of up to so many bytes. A decoder's result lasts only until the next string is coded.
func (x *coder) spell(odds *spelling, like, s string, most int) string {
	if x.Decoding() {
		s = ""
	}
	length := x.Number(&odds.length, uint64(len(s)))
	kept := x.Number(&odds.kept, uint64(codec.SharedPrefix(like, s)))
	if length > uint64(most) || kept > min(length, uint64(len(like))) {
		x.failed = true
		return ""
	}
	if x.spelt = append(x.spelt[:0], s...); x.Decoding() {
		x.spelt = append(append(x.spelt, like[:kept]...), make([]byte, length-kept)...)
	}
	var at stand
	for _, letter := range x.spelt[:kept] {
		at = at.after(letter)
	}
	rest := x.spelt[kept:]
	for i, letter := range rest {
		if odds.letters[at] == nil {
			odds.letters[at] = new(ans.Odds)
		}
		rest[i] = x.Symbol(odds.letters[at], letter)
		at = at.after(rest[i])
	}
	if x.Decoding() {
		return stringOf(x.spelt)
	}
	return s
}

// literal codes a string as its length, and plain text.
func (x *coder) literal(lengths *ans.Odds, s string) string {
	if length := x.Number(lengths, uint64(len(s))); x.Decoding() {
		s = x.textIn.Fixed(int(min(length, codec.MaxBatchBytes+1)))
		x.failed = x.failed || x.textIn.Err() != nil
	} else {
		x.textOut = append(x.textOut, s...)
	}
	return s
}

// These two do not copy, so the bytes must not change while the string is in use.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
func bytesOf(s string) []byte  { return unsafe.Slice(unsafe.StringData(s), len(s)) }
