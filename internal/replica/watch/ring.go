package watch

import "encoding/binary"

// blockBytes is the unit in which the ring grows and forgets. It exceeds any key.
const blockBytes = 32 << 10

const headerBytes = 6

// position counts the bytes ever appended to a ring, plus one for each forget.
type position uint64

// ring is the recent past of the stream of changed keys.
//
// Bytes are never overwritten: an old block is dropped whole and left to the
// garbage collector. So a watcher may parse what it took after the lock is released.
type ring struct {
	limit  int
	blocks []block // oldest first, contiguous from tail to head
	tail   position
	head   position
}

// block holds whole keys, each after a header: its length in two bytes, and its [Fields] in four.
type block struct {
	start position
	data  []byte
}

func (r *ring) append(key string, fields Fields) {
	size := headerBytes + len(key)
	if n := len(r.blocks); n == 0 || len(r.blocks[n-1].data)+size > blockBytes {
		r.grow()
	}
	last := &r.blocks[len(r.blocks)-1]
	last.data = binary.LittleEndian.AppendUint16(last.data, uint16(len(key)))
	last.data = binary.LittleEndian.AppendUint32(last.data, uint32(fields))
	last.data = append(last.data, key...)
	r.head += position(size)
}

func (r *ring) grow() {
	r.blocks = append(r.blocks, block{r.head, make([]byte, 0, blockBytes)})
	if len(r.blocks)*blockBytes > r.limit {
		r.blocks[0] = block{}
		r.blocks = r.blocks[1:]
		r.tail = r.blocks[0].start
	}
}

// forget puts every position handed out so far behind the tail.
func (r *ring) forget() {
	r.head++
	r.tail = r.head
	r.blocks = nil
}

// from returns the keys from a position to the end of its block, and the
// position after them. It requires tail <= at < head.
func (r *ring) from(at position) (data []byte, next position) {
	i := len(r.blocks) - 1 // readers are nearly always in the newest block
	for r.blocks[i].start > at {
		i--
	}
	b := r.blocks[i]
	return b.data[at-b.start:], b.start + position(len(b.data))
}

// startsKey reports whether a position sent by a client is one to read from.
func (r *ring) startsKey(at position) bool {
	if at == r.head {
		return true
	}
	for _, b := range r.blocks {
		if at < b.start || at >= b.start+position(len(b.data)) {
			continue
		}
		rest, want := b.data, len(b.data)-int(at-b.start)
		for len(rest) > want {
			_, rest = cutKey(rest)
		}
		return len(rest) == want
	}
	return false
}

func cutKey(data []byte) (key, rest []byte) {
	end := headerBytes + int(binary.LittleEndian.Uint16(data))
	return data[headerBytes:end], data[end:]
}

// firstFields returns the fields of the key that data starts with.
func firstFields(data []byte) Fields { return Fields(binary.LittleEndian.Uint32(data[2:])) }
