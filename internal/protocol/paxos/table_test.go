package paxos

import "math/bits"

// table numbers distinct things, so that a state of the model stays small.
type table[T comparable] struct {
	items []T
	index map[T]int
}

func (t *table[T]) id(item T) int {
	i, known := t.index[item]
	if !known {
		if t.index == nil {
			t.index = map[T]int{}
		}
		i = len(t.items)
		t.items, t.index[item] = append(t.items, item), i
	}
	return i
}

// set holds numbers from a table. It panics if the table outgrows it.
type set [18]uint64

func (s set) with(i int) set {
	s[i/64] |= 1 << (i % 64)
	return s
}

func (s set) without(o set) set {
	for i := range s {
		s[i] &^= o[i]
	}
	return s
}

func (s set) all(yield func(int) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(i*64 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}
