// Package dictionary numbers the strings that a link has carried, so that both of its ends can name them briefly.
package dictionary

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// A dictionary that would outgrow either bound starts again from nothing.
// That is cheaper than tracking use, and what is hot comes back first and so
// gets the short numbers.
const (
	MaxItems = 1024
	MaxBytes = 48 << 10
)

// maxItemLength is the longest item. Longer ones are sent in full every time.
const maxItemLength = 2 << 10

// Dictionary numbers strings in the order in which they were added. A node
// holds a million items, so they lie end to end where the collector sees none.
type Dictionary struct {
	text strings.Builder
	ends []uint16
	// index is an open-addressed hash table of numbers plus one. Only encoders
	// search, so only they build it. Invariant: it is at most half full.
	// Above numberMask each holds a few bits of its item's hash: a link's turn comes
	// so seldom that looking at the wrong item would mean two trips to memory.
	index []uint16
}

const numberMask = 2*MaxItems - 1

func hashBits(hash uint64) uint16 { return uint16(hash>>48) &^ numberMask }

// Len is how many items it has.
func (d *Dictionary) Len() int { return len(d.ends) }

// Bytes is their total length.
func (d *Dictionary) Bytes() int { return d.text.Len() }

// Item returns the one with a number, which must be under [Dictionary.Len].
func (d *Dictionary) Item(n int) string {
	start := 0
	if n > 0 {
		start = int(d.ends[n-1])
	}
	return d.text.String()[start:d.ends[n]]
}

// Takes reports whether an item is short enough to be remembered.
func Takes(item []byte) bool { return len(item) <= maxItemLength }

// Add remembers an item, unless it is too long.
func (d *Dictionary) Add(item []byte) (added bool) {
	if !Takes(item) {
		return false
	}
	if len(d.ends) == MaxItems || d.text.Len()+len(item) > MaxBytes {
		*d = Dictionary{}
	}
	d.text.Grow(len(item)) // it doubles, where Write would add a quarter and copy far more often
	d.text.Write(item)
	d.ends = append(d.ends, uint16(d.text.Len()))
	return true
}

// Hash is what [Dictionary.Guess] knows an item by.
func Hash(item []byte) uint64 { return xxh3.Hash(item) }

// Guess returns what is most likely the number of an item that was interned, or -1. It does not look at the item.
func (d *Dictionary) Guess(hash uint64) int { return d.search(hash, func(int) bool { return true }) }

// Warm loads the memory that a search would begin with. The result means nothing.
func (d *Dictionary) Warm(hash uint64) byte {
	if len(d.index) == 0 {
		return 0
	}
	return byte(d.index[int(hash)&(len(d.index)-1)])
}

func (d *Dictionary) search(hash uint64, isIt func(n int) bool) int {
	for i, mask := int(hash), len(d.index)-1; mask > 0 && d.index[i&mask] != 0; i++ {
		if n := int(d.index[i&mask]&numberMask) - 1; d.index[i&mask]&^numberMask == hashBits(hash) && isIt(n) {
			return n
		}
	}
	return -1
}

// Find returns the number of an item that was interned.
func (d *Dictionary) Find(item []byte) (n int, known bool) {
	n = d.search(Hash(item), func(n int) bool { return d.Item(n) == string(item) })
	return n, n >= 0
}

// Intern returns the item's number if it was known, and otherwise adds it.
func (d *Dictionary) Intern(item []byte) (n int, known bool) {
	if n, known := d.Find(item); known {
		return n, true
	}
	if !d.Add(item) {
		return 0, false
	}
	first := d.Len() - 1
	if 2*d.Len() > len(d.index) {
		d.index, first = make([]uint16, max(8, 4*len(d.index))), 0
	}
	for n, mask := first, len(d.index)-1; n < d.Len(); n++ {
		hash := xxh3.HashString(d.Item(n))
		i := int(hash) & mask
		for d.index[i] != 0 {
			i = (i + 1) & mask
		}
		d.index[i] = hashBits(hash) | uint16(n+1)
	}
	return 0, false
}
