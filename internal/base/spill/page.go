package spill

import (
	"encoding/binary"
	"slices"
	"sort"
)

// pageBytes is the usual size past which a leaf is split, unless it has only one item.
const pageBytes = 8 << 10

// page is a leaf's items, in memory.
type page struct {
	// data has them end to end, in order: the lengths of the key and of the value, and then those two.
	data   []byte
	starts []int32

	// The rest is its pool's.
	leaf         *node
	weight       int
	older, newer *page
}

// read returns the item that starts at an offset, and where it ends.
func (p *page) read(at int) (key, value []byte, end int) {
	keyBytes, n := binary.Uvarint(p.data[at:])
	at += n
	valueBytes, n := binary.Uvarint(p.data[at:])
	at += n
	mid := at + int(keyBytes)
	end = mid + int(valueBytes)
	return p.data[at:mid], p.data[mid:end], end
}

func (p *page) item(i int) (key, value []byte) {
	key, value, _ = p.read(int(p.starts[i]))
	return key, value
}

// index finds the items of data that has been read back.
func (p *page) index() {
	for at := 0; at < len(p.data); _, _, at = p.read(at) {
		p.starts = append(p.starts, int32(at))
	}
}

// search returns where a key is, or would be.
func (p *page) search(key string) (i int, found bool) {
	i = sort.Search(len(p.starts), func(i int) bool {
		held, _ := p.item(i)
		found = found || string(held) == key
		return string(held) >= key
	})
	return i, found
}

// start is the offset of item i, or of the end if there is no such item.
func (p *page) start(i int) int {
	if i == len(p.starts) {
		return len(p.data)
	}
	return int(p.starts[i])
}

// set returns the item's position.
func (p *page) set(key, value string) int {
	i, found := p.search(key)
	if !found {
		p.starts = slices.Insert(p.starts, i, int32(p.start(i)))
	}
	var room [2 * binary.MaxVarintLen64]byte
	lengths := binary.AppendUvarint(binary.AppendUvarint(room[:0], uint64(len(key))), uint64(len(value)))
	item := p.resize(i, len(lengths)+len(key)+len(value))
	item = item[copy(item, lengths):]
	copy(item[copy(item, key):], value)
	return i
}

func (p *page) remove(i int) {
	p.resize(i, 0)
	p.starts = slices.Delete(p.starts, i, i+1)
}

// resize gives item i so many bytes, and returns them.
func (p *page) resize(i, size int) []byte {
	lo, hi, end := p.start(i), p.start(i+1), len(p.data)
	if more := size - (hi - lo); more != 0 {
		p.data = slices.Grow(p.data, max(more, 0))[:end+more]
		copy(p.data[lo+size:], p.data[hi:end])
		for k := i + 1; k < len(p.starts); k++ {
			p.starts[k] += int32(more)
		}
	}
	return p.data[lo : lo+size]
}

// splitPoint is how many items should stay now that one has been set, or zero if all may.
// Keys mostly come in rising runs, so a page that is split at the newest stays full.
func (p *page) splitPoint(newest, limit int) int {
	if len(p.data) <= limit {
		return 0
	}
	return min(max(newest+1, len(p.starts)/2), len(p.starts)-1)
}

// moveTo gives an empty page the items from i on.
func (p *page) moveTo(other *page, i int) {
	from := p.starts[i]
	other.data = append(other.data, p.data[from:]...)
	for _, start := range p.starts[i:] {
		other.starts = append(other.starts, start-from)
	}
	p.data, p.starts = p.data[:from], p.starts[:i]
}

// copyTo gives an empty page all the items.
func (p *page) copyTo(other *page) {
	other.data, other.starts = append(other.data, p.data...), append(other.starts, p.starts...)
}
