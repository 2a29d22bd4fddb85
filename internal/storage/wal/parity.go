package wal

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
)

// A parity frame is the last frame that each fsync covers. Its stretch is the parity
// frame before it and all that lies between. It holds a checksum of each sector of the
// stretch, to find a bad one, and the XOR of them all, to rebuild it, as RAID 4 does
// with disks.

const sectorBytes = 512

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// stretch sums up the bytes that the next parity frame will cover, as they are written.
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
		s.to += int64(n)
		b = b[n:]
	}
}

// appendBody adds the parity frame's body to b. A short stretch has a short parity.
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
