package snapshot

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// appendThree adds three varints. It may write to b's spare capacity, beyond those.
func appendThree(b []byte, x, y, z uint64) []byte {
	if (x|y|z)>>56 != 0 {
		return wire.AppendUvarint(wire.AppendUvarint(wire.AppendUvarint(b, x), y), z)
	}
	const most = 3 * 8
	at := len(b)
	b = slices.Grow(b, most)[:at+most]
	at += putUvarint(b[at:], x)
	at += putUvarint(b[at:], y)
	return b[:at+putUvarint(b[at:], z)]
}

// putUvarint writes a number of up to 56 bits as one word, with no branch to be guessed, and returns its size.
func putUvarint(word []byte, v uint64) int {
	more := uint(bits.Len64(v>>1)) * 37 >> 8 // a division by 7
	v = v&0xfffffff | v>>28<<32
	v += v & 0x0fffc000_0fffc000 * 3
	binary.LittleEndian.PutUint64(word, v+v&0x3f803f80_3f803f80|0x80808080_80808080&(1<<(8*more&63)-1))
	return int(more) + 1
}
