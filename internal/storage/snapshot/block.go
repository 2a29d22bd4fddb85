package snapshot

import (
	"crypto/sha256"
	"sort"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// block is what stays in memory of a few dozen consecutive documents.
// [gather] must know of every field that holds a pointer.
type block struct {
	last      string // the greatest key
	stamp     uint64 // the greatest stamp of a record
	cellStamp uint64 // the greatest stamp of a cell; 0 if there are none
	docs      int32
	unblanked bool // the stored hot part has values that are blank in what is hashed: see blank.go
	unsettled bool // some document has conflicts or quarantine

	hot         patchable // the documents' records
	cells       patchable // the short fields that have changed since those were written
	valueHashes patchable // the hashes of their long values
	// These are of the uncompressed bytes, so that compressors are free to differ.
	hotHash, cellsHash, valuesHash epoch.Hash
	// cold has the long values end to end. One document's never span two extents.
	// Snapshots share these slices, so they are never changed in place.
	cold []extent
}

// part is bytes that were compressed together. The zero part is empty.
type part struct {
	rawBytes uint32
	place
}

func (p part) whole() extent { return extent{p, 0, p.rawBytes} }

// extent is a stretch of a part, once uncompressed.
type extent struct {
	part
	from, size uint32
}

func (x *extent) isFresh() bool { return x.pack == 0 } // see [draft]
func (x *extent) isWhole() bool { return x.size == x.rawBytes }

// share is how many of its part's stored bytes the extent accounts for.
func (x *extent) share() int64 { return int64(x.bytes) * int64(x.size) / int64(x.rawBytes) }

// place is where this disk keeps a part. It is no part of any hash.
type place struct {
	pack          serial
	offset, bytes uint32
	crc           uint32 // of the stored bytes
}

func (p place) follows(o place) bool { return p.pack == o.pack && p.offset == o.offset+o.bytes }

func (b *block) patchables() [3]*patchable { return [...]*patchable{&b.hot, &b.cells, &b.valueHashes} }

// places lists every stored byte that the block needs.
func (b *block) places(yield func(place) bool) {
	for _, p := range b.patchables() {
		if p.rawBytes > 0 && !yield(p.place) || p.isPatch() && !yield(p.base) {
			return
		}
	}
	for i := 0; i < len(b.cold) && yield(b.cold[i].place); i++ {
	}
}

func (b *block) hotBytes() int { return int(b.hot.rawBytes) }

// bytes is the size of all but the value hashes, uncompressed.
func (b *block) bytes() int { return b.hotBytes() + int(b.cells.rawBytes) + b.coldBytes() }

func (b *block) coldBytes() (n int) {
	for i := range b.cold {
		n += int(b.cold[i].size)
	}
	return n
}

// note counts a record, which must follow those counted before.
func (b *block) note(r *record) {
	b.last = r.key
	b.stamp = max(b.stamp, r.stamp)
	b.unsettled = b.unsettled || r.unsettled
	b.docs++
}

// appendSummary adds what is the same on every node, and what a range hashes.
func (b *block) appendSummary(out []byte) []byte {
	out = wire.AppendUvarint(wire.AppendString(out, b.last), b.stamp)
	out = wire.AppendBool(wire.AppendUvarint(out, uint64(b.docs)), b.unsettled)
	out = append(wire.AppendUvarint(out, uint64(b.hot.rawBytes)), b.hotHash[:]...)
	out = append(wire.AppendUvarint(out, uint64(b.valueHashes.rawBytes)), b.valuesHash[:]...)
	out = wire.AppendUvarint(out, b.cellStamp)
	if b.cellStamp == 0 {
		return out
	}
	return append(wire.AppendUvarint(out, uint64(b.cells.rawBytes)), b.cellsHash[:]...)
}

func readSummary(r *wire.Reader) block {
	b := block{last: r.Text(), stamp: r.Uvarint(), docs: int32(readSize(r)), unsettled: r.Bool()}
	b.hot.rawBytes, b.hotHash = uint32(readSize(r)), epoch.ReadHash(r)
	b.valueHashes.rawBytes, b.valuesHash = uint32(readSize(r)), epoch.ReadHash(r)
	b.cellStamp = r.Uvarint()
	if b.cellStamp != 0 {
		b.cells.rawBytes, b.cellsHash = uint32(readSize(r)), epoch.ReadHash(r)
	}
	return b
}

// summarise describes the range that the blocks make up.
func summarise(blocks []block) Range {
	var r Range
	var buf []byte
	hash := sha256.New()
	for i := range blocks {
		b := &blocks[i]
		r.Last = b.last
		r.Docs += int(b.docs)
		r.HotBytes += b.hotBytes()
		r.CellBytes += int(b.cells.rawBytes)
		r.ColdBytes += b.coldBytes()
		buf = b.appendSummary(buf[:0])
		hash.Write(buf)
	}
	hash.Sum(r.Hash[:0])
	r.Last = strings.Clone(r.Last) // or it would keep all the blocks in memory
	return r
}

// findBlock is the index of the only block that could hold key, or len(blocks).
func findBlock(blocks []block, key string) int {
	return sort.Search(len(blocks), func(i int) bool { return blocks[i].last >= key })
}
