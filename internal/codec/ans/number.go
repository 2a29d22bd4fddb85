package ans

import "math/bits"

// A number of up to exactBits is its own symbol. One of up to ledBits has a symbol for its length and its second
// bit, and any other for its length alone. The rest of its bits are plain.
const (
	exactBits, ledBits = 5, 24

	firstLed  = 1 << exactBits
	firstLong = firstLed + 2*(ledBits-exactBits)
	// negative is added to the symbol of a negative number's complement.
	negative = 128
)

// Number codes v.
func (c *Coder) Number(o *Odds, v uint64) uint64 {
	v, _ = c.number(o, v, 0)
	return v
}

// Signed codes v.
func (c *Coder) Signed(o *Odds, v int64) int64 {
	size, sign := c.number(o, uint64(v^v>>63), byte(v>>63)&negative)
	return int64(size) ^ int64(int8(sign))>>63
}

func (c *Coder) number(o *Odds, v uint64, sign byte) (uint64, byte) {
	symbol := byte(v)
	if length := bits.Len64(v); length > ledBits {
		symbol = byte(firstLong + length - ledBits - 1)
	} else if length > exactBits {
		symbol = byte(firstLed+2*(length-exactBits-1)) + byte(v>>(length-2)&1)
	}
	symbol = c.Symbol(o, symbol|sign)
	switch sign, symbol = symbol&negative, symbol&^negative; {
	case symbol < firstLed:
		return uint64(symbol), sign
	case symbol < firstLong:
		rest := uint(symbol-firstLed)/2 + exactBits - 1
		return uint64(2+symbol&1)<<rest | c.Bits(rest, v), sign
	}
	rest := min(uint(symbol-firstLong)+ledBits, 63)
	return 1<<rest | c.Bits(rest, v), sign
}
