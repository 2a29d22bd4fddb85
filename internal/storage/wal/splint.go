package wal

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
)

// A splint is the last frame that each fsync covers. It can mend any one sector of
// its stretch: the splint before it, and all that lies between. An offline node's log
// is the only copy of its newest writes, and rot in the very last of them cannot
// even be told from a torn tail; so finding damage is not enough.

const sectorBytes = 512

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// stretch sums up the bytes that the next splint will cover, as they are written.
type stretch struct {
	from, to int64
	sums     []uint32          // of the stretch's part of each sector, to find the bad one
	parity   [sectorBytes]byte // by offset within a sector
}

func (s *stretch) restart(at int64) { *s = stretch{from: at, to: at, sums: s.sums[:0]} }

func (s *stretch) add(b []byte) {
	for len(b) > 0 {
		within := int(s.to % sectorBytes)
		if within == 0 || s.to == s.from {
			s.sums = append(s.sums, 0)
		}
		n := subtle.XORBytes(s.parity[within:], s.parity[within:], b)
		sum := &s.sums[len(s.sums)-1]
		*sum = crc32.Update(*sum, castagnoli, b[:n])
		s.to, b = s.to+int64(n), b[n:]
	}
}

// appendBody adds the splint's body to b. A short stretch has a short parity.
func (s *stretch) appendBody(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(b, uint64(s.from))
	for _, sum := range s.sums {
		b = binary.LittleEndian.AppendUint32(b, sum)
	}
	for at := s.from; at < min(s.to, s.from+sectorBytes); at++ {
		b = append(b, s.parity[at%sectorBytes])
	}
	return b
}
