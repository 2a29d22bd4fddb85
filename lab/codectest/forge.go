package codectest

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Block is a frame that carries part of a piece, as docs/formats/transfer.md describes it.
type Block struct {
	Index int // of the piece
	Data  string
	head  []byte // up to the piece's checksum
}

// ReadWholeBlock reads a frame that carries all of a piece, and reports false for any other.
func ReadWholeBlock(body []byte) (Block, bool) {
	const frameBlock = 3
	in := wire.NewReader(string(body))
	frame := in.Byte()
	in.Fixed(1 + 8) // the message's kind, and the set's key
	index := in.Uvarint()
	in.Uvarint() // the base
	in.Uvarint() // the offset
	size := in.Uvarint()
	head := body[:len(body)-in.Len()]
	in.Fixed(8 + crc32.Size)
	isWhole := in.Err() == nil && frame == frameBlock && size > 0 && size == uint64(in.Len())
	return Block{int(index), in.Rest(), head}, isWhole
}

// Forge returns the frame with one bit of its data flipped, and checksums that match.
// It stands for a sender that made the wrong bytes, which no checksum can show.
func (b Block) Forge(bit int) []byte {
	data := []byte(b.Data)
	data[bit/8%len(data)] ^= 1 << (bit % 8)
	frame := wire.AppendUint64(slices.Clone(b.head), xxh3.Hash(data))
	frame = binary.LittleEndian.AppendUint32(frame, crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli)))
	return append(frame, data...)
}
