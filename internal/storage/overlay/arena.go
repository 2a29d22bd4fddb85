package overlay

import (
	"encoding/binary"
	"math"
	"slices"
	"unsafe"
)

const (
	chunkBits       = 20 // chunks double up to this size
	firstChunkBytes = 512
	positionBytes   = 5 // as stored in a record
	warmDepth       = 256
)

// position is a record's chunk and offset. Positions rise with time, so one of
// them is enough to say which records a view may see. Zero is no record.
type position uint64

const noLimit position = math.MaxUint64

// arena is an append-only store of records, each linked to an earlier one.
// Records never move or change, so a copy of the arena can be read without a
// lock, and the collector sees one object a megabyte, with no pointers in it.
type arena struct {
	chunks [][]byte
	used   int // of the last chunk
	bytes  int
}

// record is a row's entry, or all the earlier entries of its key, joined.
type record struct {
	prev    position
	joined  bool
	entries string
}

// end is above the position of every record so far, and no later record's.
func (a *arena) end() position {
	return position(len(a.chunks))<<chunkBits + position(min(a.used, 1<<chunkBits))
}

func (a *arena) append(r record) position {
	need := 2*binary.MaxVarintLen64 + len(r.entries)
	last := len(a.chunks) - 1
	// A record too long for a chunk has one to itself, so offsets always fit.
	if last < 0 || a.used+need > min(len(a.chunks[last]), 1<<chunkBits) {
		size := max(need, min(max(firstChunkBytes, a.bytes), 1<<chunkBits))
		a.chunks, a.used = append(a.chunks, make([]byte, size)), 0
		a.bytes += size
		last++
	}
	at := a.end()
	header := uint64(len(r.entries)) << 1
	if r.joined {
		header |= 1
	}
	b := a.chunks[last][:a.used]
	b = binary.LittleEndian.AppendUint64(b, uint64(r.prev))[:a.used+positionBytes]
	b = binary.AppendUvarint(b, header)
	a.used = len(append(b, r.entries...))
	return at
}

func (a *arena) read(at position) record {
	b := a.from(at)[positionBytes:]
	header, n := binary.Uvarint(b)
	return record{a.prev(at), header&1 != 0, share(b[n:][:header>>1])}
}

func (a *arena) from(at position) []byte { return a.chunks[at>>chunkBits-1][at&(1<<chunkBits-1):] }

func (a *arena) prev(at position) position {
	b := a.from(at)
	return position(binary.LittleEndian.Uint32(b)) | position(b[4])<<32
}

// warm brings the newest records of many chains into the cache, using up heads.
// Walking one chain is a cache miss for each record, one after another; walking
// them side by side lets the processor wait for many at once.
func (a *arena) warm(heads []position, floor position) {
	for depth := 0; len(heads) > 1 && depth < warmDepth; depth++ {
		for i, at := range heads {
			heads[i] = a.prev(at)
		}
		heads = slices.DeleteFunc(heads, func(at position) bool { return at < max(floor, 1) })
	}
}

// share returns b as a string without copying it. The bytes must not change
// while the string, or any part of it, is in use.
func share(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
