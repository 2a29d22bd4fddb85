package wal

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// mend puts right what it can of a file, in place. Like the steps that it takes, it
// returns the first offset that it changed, or else the file's length. The last
// marker does not count, as nothing shows that it was ever synced.
func mend(file []byte) (first int) {
	restoreLastMarker(file)
	return min(applyParity(file), restoreParityHeaders(file))
}

// applyParity goes from the last to the first, since each may have
// restored the one before.
func applyParity(file []byte) (first int) {
	first = len(file)
	var offsets []int
	for offset, f := range frames(file) {
		if f.found && f.kind == kindParity {
			offsets = append(offsets, offset)
		}
	}
	next := len(file) // stretches never overlap, which keeps this linear
	for _, offset := range slices.Backward(offsets) {
		for offset <= next {
			from, body, ok := parityAt(file, offset)
			if !ok {
				break
			}
			if at, ok := mendSector(file[:offset], from, body); ok {
				first = at
			}
			offset, next = from, from
		}
	}
	return first
}

// parityAt returns the start of the stretch and the body, if an intact parity frame is at offset.
func parityAt(file []byte, offset int) (from int, body []byte, ok bool) {
	h, ok := headerAt(file, offset)
	if !ok || h.kind != kindParity || h.length < 8 || int64(h.length) > int64(len(file)-offset-headerBytes) {
		return 0, nil, false
	}
	body = file[offset+headerBytes:][:h.length]
	start := binary.LittleEndian.Uint64(body)
	return int(start), body, start < uint64(offset) && vfs.Checksum(body) == h.checksum
}

// mendSector repairs file[from:] if just one sector of it is wrong, and returns the first
// byte that it changed. The frames' own checksums have the last word on whether it worked.
func mendSector(file []byte, from int, body []byte) (first int, mended bool) {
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
			wrong++
			at = (from/sectorBytes + i) * sectorBytes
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

// maxWornBits is how many of a marker's bits may be wrong. Zeros are further than
// this from any marker by the first byte alone, and so is noise or another header.
const maxWornBits = 5

// restoreLastMarker mends the one frame that no parity frame covers, and on which the
// difference between damage and a tear rests. Its every bit follows from its offset.
func restoreLastMarker(file []byte) {
	end := len(unpadded(file)) // the marker's own last bytes may look like padding
	for offset := max(end-headerBytes, 0); offset < end && offset+headerBytes <= len(file); offset++ {
		restoreMarker(file, offset)
	}
}

func restoreMarker(file []byte, offset int) {
	var marker [headerBytes]byte
	header{kind: kindSyncMarker, synced: uint64(offset)}.put(marker[:], int64(offset))
	worn := 0
	for i, b := range marker {
		worn += bits.OnesCount8(b ^ file[offset+i])
	}
	if worn <= maxWornBits {
		copy(file[offset:], marker[:])
	}
}

// restoreParityHeaders mends a flipped bit in the header of each parity frame that no later one
// has mended. No record is missing then, but without the header nothing would show that.
func restoreParityHeaders(file []byte) (first int) {
	first = len(file)
	for offset, f := range frames(file) {
		if !f.found && restoreParityHeader(file, offset) {
			first = min(first, offset)
		}
	}
	return first
}

func restoreParityHeader(file []byte, offset int) bool {
	for bit := range 8 * min(headerBytes, len(file)-offset) {
		file[offset+bit/8] ^= 1 << (bit % 8)
		if _, _, ok := parityAt(file, offset); ok {
			return true
		}
		file[offset+bit/8] ^= 1 << (bit % 8)
	}
	return false
}
