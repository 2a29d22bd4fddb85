package arith

import "math/bits"

const (
	// leadBits of a number, after its highest, have odds. So numbers below 16 are
	// learnt one by one, and larger ones by their magnitude.
	leadBits = 3
	// Longer numbers than this are rare, and have no odds but their length's.
	longestLed = 22
)

// Number learns which numbers are likely. Its zero value is ready for use.
type Number struct {
	nonzero, long Flag
	// Each array is a binary tree, with its root at 1.
	shortLength [4]Flag  // 1 to 4 bits
	longLength  [16]Flag // 5 to 19 bits, or more
	hugeLength  [64]Flag // from 20
	lead        [longestLed + 1][1 << leadBits]Flag
}

// Number codes v as its length in bits, and then the bits below the highest.
func (c *Coder) Number(m *Number, v uint64) uint64 {
	if !c.Flag(&m.nonzero, v != 0) {
		return 0
	}
	length := c.length(m, uint64(bits.Len64(v)))
	rest, high := uint(length-1), uint64(1)
	if length <= longestLed {
		n := min(rest, leadBits)
		rest -= n
		high = 1<<n | c.tree(m.lead[length][:], n, v>>rest)
	}
	if rest == 0 {
		return high
	}
	return high<<rest | c.Bits(rest, v)
}

func (c *Coder) length(m *Number, length uint64) uint64 {
	if !c.Flag(&m.long, length > 4) {
		return 1 + c.tree(m.shortLength[:], 2, length-1)
	}
	if n := 5 + c.tree(m.longLength[:], 4, min(length, 20)-5); n < 20 {
		return n
	}
	return min(20+c.tree(m.hugeLength[:], 6, length-20), 64)
}

// tree codes the lowest n bits of v, highest first, each with the odds that
// go with those before it.
func (c *Coder) tree(flags []Flag, n uint, v uint64) uint64 {
	node := uint64(1)
	for i := n; i > 0; i-- {
		var bit uint64
		if c.Flag(&flags[node], v>>(i-1)&1 != 0) {
			bit = 1
		}
		node = node<<1 | bit
	}
	return node - 1<<n
}

// Signed is a [Number] that may be negative.
type Signed struct {
	size     Number
	negative Flag
}

// Signed codes v as its size, and then its sign.
func (c *Coder) Signed(m *Signed, v int64) int64 {
	size := int64(c.Number(&m.size, magnitude(v)))
	if size != 0 && c.Flag(&m.negative, v < 0) {
		return -size
	}
	return size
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
