package arith

import "math/bits"

// A number's symbol is the number itself, if it is small. Otherwise it gives the
// number's length and first bits, and the rest go as they are.
const (
	smallBits = 4
	leadBits  = 1 // after the highest
	// Longer numbers than this are rare, and their symbols give only their length.
	longestLed = 32

	firstLed  = 1 << smallBits
	firstHuge = firstLed + (longestLed-smallBits)<<leadBits
	// negative is added to the symbol of a [Signed]'s size.
	negative = firstHuge + 64 - longestLed
)

// symbolOf also returns how many of v's lowest bits the symbol leaves out.
func symbolOf(v uint64) (symbol byte, rest uint) {
	switch length := uint(bits.Len64(v)); {
	case length <= smallBits:
		return byte(v), 0
	case length <= longestLed:
		rest = length - 1 - leadBits
		return byte(firstLed + (length-smallBits-1)<<leadBits + uint(v>>rest) - 1<<leadBits), rest
	default:
		return byte(firstHuge + length - longestLed - 1), length - 1
	}
}

// meanings is the inverse of symbolOf. A symbol that no number has means zero.
var meanings = func() (m [256]struct {
	least uint64
	rest  uint
}) {
	for v := uint64(1); v != 0; {
		symbol, rest := symbolOf(v)
		m[symbol].least, m[symbol].rest = v, rest
		m[negative+symbol] = m[symbol]
		v += 1 << rest
	}
	return m
}()

// Number has the odds of some numbers. Its zero value is ready for use.
type Number struct{ lane }

// Number codes v as a symbol, and the bits that it leaves out.
func (c *Coder) Number(m *Number, v uint64) uint64 {
	if !c.decoding {
		symbol, rest := symbolOf(v)
		c.put(&m.lane, symbol)
		c.Bits(rest, v)
		return v
	}
	meaning := &meanings[c.take(&m.lane)]
	return meaning.least | c.readBits(meaning.rest)
}

// Signed is a [Number] that may be negative.
type Signed struct{ lane }

// Signed codes v as its size, with its sign in the symbol.
func (c *Coder) Signed(m *Signed, v int64) int64 {
	if !c.decoding {
		symbol, rest := symbolOf(magnitude(v))
		if v < 0 {
			symbol += negative
		}
		c.put(&m.lane, symbol)
		c.Bits(rest, magnitude(v))
		return v
	}
	symbol := c.take(&m.lane)
	meaning, sign := &meanings[symbol], (negative-1-int64(symbol))>>63 // a branch would be guessed wrong half the time
	return int64(meaning.least|c.readBits(meaning.rest)) ^ sign - sign
}

func magnitude(v int64) uint64 { return uint64(max(v, -v)) }

// Series learns whether numbers are shorter by themselves, as weights are, or
// as the step from a guess, as serial numbers are. Its zero value is ready for use.
type Series struct {
	plain Number
	step  Signed
	// saving is how many bits steps have lately saved, times about 16.
	saving int
}

// Series codes v, in whichever way has lately been shorter.
func (c *Coder) Series(m *Series, guess, v uint64) uint64 {
	if m.saving > 0 {
		v = guess + uint64(c.Signed(&m.step, int64(v-guess)))
	} else {
		v = c.Number(&m.plain, v)
	}
	const signBits = 2 // one for the sign, and one because steps vary more in length
	m.saving += bits.Len64(v) - bits.Len64(magnitude(int64(v-guess))) - signBits - m.saving>>4
	if v == guess {
		m.saving += signBits
	}
	return v
}
