package codectest

import "slices"

// Keys stands for a snapshot's keys, and must be in order.
type Keys []string

// Find returns a key's place.
func (k Keys) Find(key string) (place int, found bool) { return slices.BinarySearch(k, key) }

// At returns the key at a place.
func (k Keys) At(place int) (key []byte, found bool) {
	if place < 0 || place >= len(k) {
		return nil, false
	}
	return []byte(k[place]), true
}
