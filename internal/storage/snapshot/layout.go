package snapshot

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Layout says where blocks and ranges end. The boundaries follow from the
// content alone, and mostly from keys' hashes: so every node finds the same
// ones, and a new document disturbs only the blocks around it.
type Layout struct {
	InlineBytes int // a document's first values go to a cold part if longer; at least 24
	ColdBytes   int // about how much of long values to compress together; no hash depends on this
	BlockDocs   int // documents in an average block
	BlockBytes  int // a block ends once its hot part has reached this size
	RangeBlocks int // past a quarter of RangeBytes, one block in this many ends a range
	RangeBytes  int // a range ends once it has reached this size, uncompressed
	SampleBytes int // a fold that creates this much of values may learn phrases from them
}

// minInlineBytes is the longest value that merging may need to look at.
const minInlineBytes = 24

func (l *Layout) withDefaults() Layout {
	return Layout{
		InlineBytes: max(cmp.Or(l.InlineBytes, 32), minInlineBytes),
		ColdBytes:   cmp.Or(l.ColdBytes, 6<<10),
		BlockDocs:   cmp.Or(l.BlockDocs, 32),
		BlockBytes:  cmp.Or(l.BlockBytes, 64<<10),
		RangeBlocks: cmp.Or(l.RangeBlocks, 48),
		RangeBytes:  cmp.Or(l.RangeBytes, 8<<20),
		SampleBytes: cmp.Or(l.SampleBytes, 1<<20),
	}
}

// isLong reports whether an entry's value belongs in a cold part.
// A field that has been edited once is likely to be edited again, so it has to
// be four times as long.
func (l *Layout) isLong(e *crdt.Entry) bool { return l.isLongAt(e, len(e.Value)) }

func (l *Layout) isLongAt(e *crdt.Entry, size int) bool {
	return size > l.InlineBytes && e.Kind == crdt.Value && (size/4 > l.InlineBytes || e.Dot() == e.Incarnation)
}

// endsBlock reports whether a block of this size ends at the key last.
// Hot and cold have a cap each, so that an edit to a short value cannot move a
// boundary that long values set.
func (l *Layout) endsBlock(last string, docs, hotBytes, coldBytes int) bool {
	if max(hotBytes, coldBytes/4) >= l.BlockBytes {
		return true
	}
	half := (l.BlockDocs + 1) / 2
	return docs >= half && uint32(xxh3.HashString(last))%uint32(half) == 0
}

// group divides blocks into ranges. The rest are too few to end one.
func (l *Layout) group(blocks []block) (ranges [][]block, rest []block) {
	start, bytes := 0, 0
	for i := range blocks {
		b := &blocks[i]
		bytes += b.bytes()
		chosen := bytes >= l.RangeBytes/4 && (xxh3.HashString(b.last)>>32)%uint64(l.RangeBlocks) == 0
		if chosen || bytes >= l.RangeBytes {
			ranges = append(ranges, blocks[start:i+1])
			start, bytes = i+1, 0
		}
	}
	return ranges, blocks[start:]
}

// groupAll is group for blocks that no others follow.
func (l *Layout) groupAll(blocks []block) [][]block {
	ranges, rest := l.group(blocks)
	if len(rest) > 0 {
		ranges = append(ranges, rest)
	}
	return ranges
}

// ranges describes those of a snapshot's blocks.
func (l *Layout) ranges(blocks []block) (ranges []Range) {
	for _, group := range l.groupAll(blocks) {
		ranges = append(ranges, summarise(group))
	}
	return ranges
}

func (l *Layout) append(b []byte) []byte {
	for _, v := range [...]int{l.InlineBytes, l.ColdBytes, l.BlockDocs, l.BlockBytes, l.RangeBlocks, l.RangeBytes, l.SampleBytes} {
		b = wire.AppendUvarint(b, uint64(v))
	}
	return b
}

func readLayout(r *wire.Reader) Layout {
	l := Layout{readSize(r), readSize(r), readSize(r), readSize(r), readSize(r), readSize(r), readSize(r)}
	if l != l.withDefaults() {
		r.Fail()
	}
	return l
}

// maxSize bounds every count and length in the formats, so that sums of a few
// of them cannot overflow.
const maxSize = 1 << 30

func readSize(r *wire.Reader) int {
	n := r.Uvarint()
	if n > maxSize {
		r.Fail()
		return 0
	}
	return int(n)
}
