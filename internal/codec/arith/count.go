package arith

import "math/bits"

const (
	// A count of up to exactBits has odds for every bit. One of up to ledBits has them for its length and its second bit.
	exactBits, ledBits = 5, 14
	lengthBits         = 4
)

// Count learns the odds of some numbers as they are coded, in flags. It is slower than a [Number], but
// needs no table in the message. So it suits short messages whose ends keep the odds from one to the next.
type Count struct {
	lengths [1 << lengthBits]Flag
	longer  [2][8]Flag // for each half of a greater length's excess
	exact   [1 << exactBits]Flag
	seconds [ledBits - exactBits]Flag
}

// tree codes the lowest n bits of v, each with odds that go by those above it.
func (c *Coder) tree(odds []Flag, n uint, v uint64) uint64 {
	node := uint64(1)
	for bit := n; bit > 0; bit-- {
		var one uint64
		if c.Flag(&odds[node], v>>(bit-1)&1 != 0) {
			one = 1
		}
		node = node<<1 | one
	}
	return node - 1<<n
}

// Count codes v by its length in bits, and then those after the highest.
func (c *Coder) Count(m *Count, v uint64) uint64 {
	given := uint64(bits.Len64(v))
	length := c.tree(m.lengths[:], lengthBits, min(given, ledBits+1))
	switch rest := uint(length - 1); {
	case length <= 1:
		return length
	case length <= exactBits:
		return 1<<rest | c.tree(m.exact[1<<rest:], rest, v)
	case length <= ledBits:
		top := uint64(2)
		if c.Flag(&m.seconds[length-exactBits-1], v>>(rest-1)&1 != 0) {
			top = 3
		}
		return top<<(rest-1) | c.Bits(rest-1, v)
	}
	excess := given - ledBits - 1
	excess = c.tree(m.longer[0][:], 3, excess>>3)<<3 | c.tree(m.longer[1][:], 3, excess)
	rest := uint(min(ledBits+excess, 63))
	return 1<<rest | c.Bits(rest, v)
}

// Step is a [Count] that may be negative, and is often zero.
type Step struct {
	isZero, isNegative Flag
	size               Count
}

// Step codes v.
func (c *Coder) Step(m *Step, v int64) int64 {
	if c.Flag(&m.isZero, v == 0) {
		return 0
	}
	if c.Flag(&m.isNegative, v < 0) {
		return ^int64(c.Count(&m.size, uint64(^v)))
	}
	return 1 + int64(c.Count(&m.size, uint64(v-1)))
}
