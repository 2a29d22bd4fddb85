package wal

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"tideline/internal/vfs"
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

// mendAll applies the splints from the last to the first, since each may have
// restored the one before. It returns the first offset that it changed, if any.
func mendAll(file []byte) (first int, mended bool) {
	var offsets []int
	for offset, f := range frames(file) {
		if f.found && f.kind == kindSplint {
			offsets = append(offsets, offset)
		}
	}
	next := len(file) // stretches never overlap, which keeps this linear
	for _, offset := range slices.Backward(offsets) {
		for offset <= next {
			from, body, ok := splintAt(file, offset)
			if !ok {
				break
			}
			if at, ok := mend(file[:offset], from, body); ok {
				first, mended = at, true
			}
			offset, next = from, from
		}
	}
	return first, mended
}

// splintAt returns the start of the stretch and the body, if an intact splint is at offset.
func splintAt(file []byte, offset int) (from int, body []byte, ok bool) {
	h, ok := headerAt(file, offset)
	if !ok || h.kind != kindSplint || h.length < 8 || int64(h.length) > int64(len(file)-offset-headerBytes) {
		return 0, nil, false
	}
	body = file[offset+headerBytes:][:h.length]
	start := binary.LittleEndian.Uint64(body)
	return int(start), body, start < uint64(offset) && vfs.Checksum(body) == h.checksum
}

// mend repairs file[from:] if just one sector of it is wrong, and returns the first
// byte that it changed. The frames' own checksums have the last word on whether it worked.
func mend(file []byte, from int, body []byte) (first int, mended bool) {
	var found stretch
	found.restart(int64(from))
	found.add(file[from:])
	now := found.appendBody(nil)
	if len(now) != len(body) {
		return 0, false
	}
	wrong, at := 0, 0
	for i, sum := range found.sums {
		if sum != binary.LittleEndian.Uint32(body[8+4*i:]) {
			wrong, at = wrong+1, (from/sectorBytes+i)*sectorBytes
		}
	}
	if wrong != 1 {
		return 0, false
	}
	parity := 8 + 4*len(found.sums)
	for i := min(at+sectorBytes, len(file)) - 1; i >= max(at, from); i-- {
		if j := parity + (i-from)%sectorBytes; body[j] != now[j] {
			file[i] ^= body[j] ^ now[j]
			first, mended = i, true
		}
	}
	return first, mended
}
