package rejoin

import (
	"iter"
	"math/bits"
	"slices"
)

// bitset is a set of range numbers. It grows as needed.
type bitset []uint64

func (b *bitset) add(i int) {
	if short := i/64 + 1 - len(*b); short > 0 {
		*b = append(*b, make([]uint64, short)...)
	}
	(*b)[i/64] |= 1 << (i % 64)
}

func (b bitset) remove(i int) {
	if i/64 < len(b) {
		b[i/64] &^= 1 << (i % 64)
	}
}

func (b bitset) contains(i int) bool { return b.word(i/64)>>(i%64)&1 != 0 }

func (b bitset) empty() bool { return !slices.ContainsFunc(b, func(w uint64) bool { return w != 0 }) }

func (b bitset) word(i int) uint64 {
	if i < len(b) {
		return b[i]
	}
	return 0
}

// from yields the members that are also in mask, if there is one, going up from
// start and wrapping round.
func (b bitset) from(start int, mask *bitset) iter.Seq[int] {
	return func(yield func(int) bool) {
		words := max(len(b), start/64+1)
		below := uint64(1)<<(start%64) - 1
		for step := range words + 1 {
			i := (start/64 + step) % words
			w := b.word(i)
			if mask != nil {
				w &= mask.word(i)
			}
			switch step {
			case 0:
				w &^= below
			case words:
				w &= below
			}
			for ; w != 0; w &= w - 1 {
				if !yield(i*64 + bits.TrailingZeros64(w)) {
					return
				}
			}
		}
	}
}
