package spill

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// pageBytes is the usual size past which a leaf is split, unless it has only one item.
// With the item that takes it past, it mostly fits in roomBytes.
const pageBytes, roomBytes = roomBytes - 128, 4 << 10

// page is a leaf's items, in memory.
type page struct {
	// data has each as the lengths of its key and of its value, and then those two. New ones go at the end, whatever their keys.
	data  []byte
	waste int // bytes of items that have gone
	// slots has them in order. Their keys all begin with the same skip bytes.
	slots []slot
	skip  int
	start start

	// The rest is its pool's.
	leaf             *node
	weight, linkedAt int
	older, newer     *page
}

// start has the bytes that a node's keys share, if they are few. A search then fetches no key but the one that it finds.
type start [24]byte

// slot is where an item's key lies. Most comparisons need only its head.
type slot struct {
	head     head
	from, to int32
}

// head is the sixteen bytes of a key that follow some, or zeros past its end. That is enough to tell any two changes apart.
type head struct{ high, low uint64 }

func headOf[Key string | []byte](key Key, skip int) head {
	var b [16]byte
	copy(b[:], key[skip:])
	return head{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}
}

func (h head) less(o head) bool { return h.high < o.high || h.high == o.high && h.low < o.low }

// SharedBytes counts the bytes with which two keys both begin.
func SharedBytes[A, B string | []byte](a A, b B) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func (p *page) key(i int) []byte { return p.data[p.slots[i].from:p.slots[i].to] }

// bounds says where an item starts, and where its value ends.
func (p *page) bounds(i int) (start, end int) {
	s := p.slots[i]
	return int(s.from) - lengthsBytes, int(s.to) + int(binary.LittleEndian.Uint32(p.data[s.from-4:]))
}

const lengthsBytes = 8

func (p *page) value(i int) []byte {
	_, end := p.bounds(i)
	return p.data[p.slots[i].to:end]
}

// appendItems adds some of the items to b, in order.
func (p *page) appendItems(b []byte, lo, hi int) []byte {
	for i := lo; i < hi; i++ {
		start, end := p.bounds(i)
		b = append(b, p.data[start:end]...)
	}
	return b
}

// index finds the items of data that [page.appendItems] has made.
func (p *page) index() {
	p.slots, p.waste = p.slots[:0], 0
	for at := 0; at < len(p.data); _, at = p.bounds(len(p.slots) - 1) {
		from := int32(at + lengthsBytes)
		p.slots = append(p.slots, slot{from: from, to: from + int32(binary.LittleEndian.Uint32(p.data[at:]))})
	}
	p.setSkip(SharedBytes(p.key(0), p.key(len(p.slots)-1)))
}

func (p *page) setSkip(skip int) {
	p.skip = skip
	copy(p.start[:], p.key(0))
	for i := range p.slots {
		p.slots[i].head = headOf(p.key(i), skip)
	}
}

func (p *page) prefix() []byte {
	if p.skip <= len(p.start) {
		return p.start[:p.skip]
	}
	return p.key(0)[:p.skip]
}

// search returns where a key is, or would be.
func (p *page) search(key []byte) (i int, found bool) {
	lo, hi := 0, len(p.slots)
	if hi == 0 {
		return 0, false
	}
	if prefix := p.prefix(); len(key) < p.skip || string(key[:p.skip]) != string(prefix) {
		if string(key) < string(prefix) {
			return 0, false
		}
		return hi, false
	}
	head := headOf(key, p.skip)
	for lo < hi {
		mid := int(uint(lo+hi) / 2)
		isBefore := p.slots[mid].head.less(head)
		if p.slots[mid].head == head {
			order := bytes.Compare(p.key(mid), key)
			if isBefore = order < 0; order == 0 {
				return mid, true
			}
		}
		if isBefore {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo, false
}

// set returns the item's position.
func (p *page) set(key []byte, value string) int {
	i, found := p.search(key)
	if found && len(p.value(i)) == len(value) {
		copy(p.value(i), value)
		return i
	}
	if found {
		p.remove(i)
	}
	if len(p.slots) == 0 {
		p.data, p.waste, p.skip = p.data[:0], 0, len(key)
		copy(p.start[:], key)
	} else if i == 0 || i == len(p.slots) {
		if skip := SharedBytes(key, p.prefix()); skip < p.skip {
			p.setSkip(skip)
		}
	}
	if size := len(p.data) + lengthsBytes + len(key) + len(value); size > cap(p.data) { // append would overshoot the usual size
		p.data = append(make([]byte, 0, max(size, min(2*size, roomBytes))), p.data...)
	}
	p.data = binary.LittleEndian.AppendUint64(p.data, uint64(len(key))|uint64(len(value))<<32)
	from := int32(len(p.data))
	p.data = append(append(p.data, key...), value...)
	p.slots = append(p.slots, slot{})
	copy(p.slots[i+1:], p.slots[i:])
	p.slots[i] = slot{headOf(key, p.skip), from, from + int32(len(key))}
	return i
}

func (p *page) delete(key []byte) {
	if i, found := p.search(key); found {
		p.remove(i)
	}
}

func (p *page) remove(i int) {
	start, end := p.bounds(i)
	p.waste += end - start
	p.slots = slices.Delete(p.slots, i, i+1)
}

// splitPoint is how many items should stay now that one has been set.
// Keys mostly come in rising runs, so a page that is split at the newest stays full.
func (p *page) splitPoint(newest int) int {
	if 4*p.waste > len(p.data) || len(p.slots) == 1 {
		return len(p.slots)
	}
	return min(max(newest+1, len(p.slots)/2), len(p.slots)-1)
}

// copyTo gives an empty page all the items.
func (p *page) copyTo(other *page) {
	other.data, other.slots = append(other.data, p.data...), append(other.slots, p.slots...)
	other.waste, other.skip, other.start = p.waste, p.skip, p.start
}
