package transfer

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// bitset is a set of pieces' indexes. It grows as needed.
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

func (b bitset) count() (n int) {
	for _, w := range b {
		n += bits.OnesCount64(w)
	}
	return n
}

// randomMember draws evenly from a set that is not empty.
func (b bitset) randomMember(random *rand.Rand) int {
	skip := random.IntN(b.count())
	i := 0
	for ; skip >= bits.OnesCount64(b[i]); i++ {
		skip -= bits.OnesCount64(b[i])
	}
	w := b[i]
	for range skip {
		w &= w - 1
	}
	return i*64 + bits.TrailingZeros64(w)
}
