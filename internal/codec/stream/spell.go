package stream

import (
	"math/bits"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
)

// A string is spelt in parts, each against the same part of a like string. The odd parts are figures: runs of
// letters and digits with a digit among them, such as 001795, B07 or 9f3a1c0e. The even parts are what lies between.
const (
	// maxParts is odd, so that the last can take whatever is left.
	maxParts       = 21
	maxFigureBytes = 255
)

// spelling is what has been learnt about the parts of some strings.
type spelling []partOdds

type partOdds struct {
	same, sameLength, isLast arith.Flag
	alphabet                 [len(alphabets) - 1]arith.Flag
	kept, length             arith.Count
}

// spell codes s by how it differs from a like string. A decoder's result lasts only until the next string is coded.
func (x *coder) spell(odds *spelling, like, s string) string {
	whole, out := s, x.spelt[:0]
	if x.Decoding() {
		s = ""
	}
	for i := range maxParts {
		if i == len(*odds) {
			*odds = append(*odds, partOdds{})
		}
		p, was, part := &(*odds)[i], like[:partLength(like, i)], s[:partLength(s, i)]
		like, s = like[len(was):], s[len(part):]
		if x.Flag(&p.same, part == was) {
			out = append(out, was...)
		} else {
			out = x.part(out, p, was, part, i%2 == 1)
		}
		if x.failed || x.Flag(&p.isLast, s == "") {
			break
		}
	}
	if x.spelt = out; x.Decoding() {
		return stringOf(out)
	}
	return whole
}

// part codes one that is not as it was, and adds it to out.
func (x *coder) part(out []byte, p *partOdds, was, part string, isFigure bool) []byte {
	kept, length := x.Count(&p.kept, uint64(codec.SharedPrefix(was, part))), uint64(len(was))
	if !x.Flag(&p.sameLength, len(part) == len(was)) {
		length = x.Count(&p.length, uint64(len(part)))
	}
	if kept > min(length, uint64(len(was))) || isFigure && length > maxFigureBytes {
		x.failed = true
		return out
	}
	out, part = append(out, was[:kept]...), part[min(int(kept), len(part)):]
	if isFigure {
		return x.figure(out, p, int(length-kept), part)
	}
	return append(out, x.literal(length-kept, part)...)
}

// literal codes a string of a known length as plain text.
func (x *coder) literal(length uint64, s string) string {
	if x.Decoding() {
		s = x.textIn.Fixed(int(min(length, codec.MaxBatchBytes+1)))
		x.failed = x.failed || x.textIn.Err() != nil
	} else {
		x.textOut = append(x.textOut, s...)
	}
	return s
}

// alphabets are what figures are written in. A figure takes the first that has all its letters.
var alphabets = [...]string{
	"0123456789", "0123456789abcdef", "0123456789ABCDEF", "0123456789abcdefghijklmnopqrstuvwxyz", "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ",
	"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz",
}

// inAlphabets has a bit for each alphabet that a byte is in, and places has where.
var inAlphabets, places = func() (in [256]uint8, places [len(alphabets)][256]uint8) {
	for i, alphabet := range alphabets {
		for place, letter := range []byte(alphabet) {
			in[letter], places[i][letter] = in[letter]|1<<i, uint8(place)
		}
	}
	return in, places
}()

// figure codes so many letters as numbers in their alphabet's base, and adds them to out.
func (x *coder) figure(out []byte, p *partOdds, length int, s string) []byte {
	const lettersPerNumber = 9
	fits, which := ^uint8(0), 0
	for i := range len(s) {
		fits &= inAlphabets[s[i]]
	}
	for which < len(p.alphabet) && !x.Flag(&p.alphabet[which], fits>>which&1 != 0) {
		which++
	}
	base := uint64(len(alphabets[which]))
	for at := 0; at < length; at += lettersPerNumber {
		letters, number, limit := min(length-at, lettersPerNumber), uint64(0), uint64(1)
		for i := at; i < at+letters; i++ {
			if i < len(s) {
				number += limit * uint64(places[which][s[i]])
			}
			limit *= base
		}
		number = x.Bits(uint(bits.Len64(limit-1)), number)
		for ; letters > 0 && x.Decoding(); letters-- {
			out, number = append(out, alphabets[which][number%base]), number/base
		}
	}
	return out
}

// partLength is that of a string's part with this index, given what follows the earlier ones.
func partLength(s string, index int) int {
	if index%2 == 1 {
		n := 0
		for n < min(len(s), maxFigureBytes) && inAlphabets[s[n]] != 0 {
			n++
		}
		return n
	}
	start := 0
	for i := 0; i < len(s) && index < maxParts-1; i++ {
		if in := inAlphabets[s[i]]; in == 0 {
			start = i + 1
		} else if in&1 != 0 {
			return start
		}
	}
	return len(s)
}

// These two do not copy, so the bytes must not change while the string is in use.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
func bytesOf(s string) []byte  { return unsafe.Slice(unsafe.StringData(s), len(s)) }
