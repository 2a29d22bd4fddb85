package snapshot

import (
	"crypto/sha256"
	"sort"

	"tideline/internal/epoch"
	"tideline/internal/wire"
)

// block is what stays in memory of a few dozen consecutive documents.
type block struct {
	last      string // the greatest key
	stamp     uint64 // the greatest stamp
	docs      int32
	unsettled bool // some document has conflicts or quarantine
	hot       part // the documents' records
	// cold has their long values end to end, a few documents' to a part.
	// Snapshots share these slices, so they are never changed in place.
	cold []part
}

// part is one stored piece of a block.
type part struct {
	hash     epoch.Hash // of the uncompressed bytes, so that compressors are free to differ
	rawBytes uint32
	place
}

// place is where this disk keeps a part. It is no part of any hash.
type place struct {
	pack          serial
	offset, bytes uint32
	crc           uint32 // of the stored bytes
}

// parts lists the hot part, and then the cold ones.
func (b *block) parts(yield func(*part) bool) {
	for i, more := 0, yield(&b.hot); more && i < len(b.cold); i++ {
		more = yield(&b.cold[i])
	}
}

func (b *block) hotBytes() int { return int(b.hot.rawBytes) }

func (b *block) coldBytes() (n int) {
	for i := range b.cold {
		n += int(b.cold[i].rawBytes)
	}
	return n
}

// note counts a record, which must follow those counted before.
func (b *block) note(r *record) {
	b.last, b.stamp, b.unsettled = r.key, max(b.stamp, r.stamp), b.unsettled || r.unsettled
	b.docs++
}

// appendSummary adds what is the same on every node, and what a range hashes.
func (b *block) appendSummary(out []byte) []byte {
	out = wire.AppendUvarint(wire.AppendString(out, b.last), b.stamp)
	out = wire.AppendBool(wire.AppendUvarint(out, uint64(b.docs)), b.unsettled)
	out = wire.AppendUvarint(out, uint64(len(b.cold)))
	for p := range b.parts {
		out = append(wire.AppendUvarint(out, uint64(p.rawBytes)), p.hash[:]...)
	}
	return out
}

func readSummary(r *wire.Reader) block {
	b := block{last: r.Text(), stamp: r.Uvarint(), docs: int32(readSize(r)), unsettled: r.Bool()}
	b.cold = make([]part, r.Count(sha256.Size))
	for p := range b.parts {
		p.rawBytes, p.hash = uint32(readSize(r)), epoch.ReadHash(r)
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
		r.ColdBytes += b.coldBytes()
		buf = b.appendSummary(buf[:0])
		hash.Write(buf)
	}
	hash.Sum(r.Hash[:0])
	return r
}

// findBlock is the index of the only block that could hold key, or len(blocks).
func findBlock(blocks []block, key string) int {
	return sort.Search(len(blocks), func(i int) bool { return blocks[i].last >= key })
}
