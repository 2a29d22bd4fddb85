package wal

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// MaxRecordBytes bounds one record.
const MaxRecordBytes = 1 << 30

const (
	version     = 3
	magic       = 0xd7
	headerBytes = 23

	// Below this, compression seldom saves a byte.
	minCompressBytes = 128
	// Snappy's format cannot expand more than 22 times, so a body that claims
	// more is refused before anything is allocated for it.
	maxExpansion = 32
)

type kind byte

const (
	kindSyncMarker kind = iota // no body: it only says how far the file is synced
	kindPlain                  // the body is a record
	kindCompressed             // the body is a Snappy block that holds a record
	kindParity                 // the body can mend the bytes before it
)

// header precedes every body. It has a checksum of its own, so that a damaged
// body can be stepped over by its length, and so that looking for the next
// header costs little at each byte.
type header struct {
	version  byte
	kind     kind
	length   uint32
	checksum uint32 // of the body
	synced   uint64 // how much of the file was durable when this was written
}

// pack builds a record's frame in buf, leaving room for the header.
func pack(buf, record []byte) ([]byte, header) {
	buf = slices.Grow(buf[:0], headerBytes+s2.MaxEncodedLen(len(record)))
	room := buf[headerBytes:cap(buf)]
	var body []byte
	h := header{kind: kindCompressed}
	if len(record) >= minCompressBytes {
		body = s2.EncodeSnappy(room, record)
	}
	if body == nil || len(body) >= len(record) {
		h.kind = kindPlain
		body = append(room[:0], record...)
	}
	h.length, h.checksum = uint32(len(body)), vfs.Checksum(body)
	return buf[:headerBytes+len(body)], h
}

// unpack returns the record in a body, or false if the body is not intact.
func (h header) unpack(body []byte) (string, bool) {
	if vfs.Checksum(body) != h.checksum {
		return "", false
	}
	if h.kind != kindCompressed {
		return string(body), true
	}
	if n, err := s2.DecodedLen(body); err != nil || n > min(maxExpansion*len(body), MaxRecordBytes) {
		return "", false
	}
	record, err := s2.Decode(nil, body)
	return string(record), err == nil
}

// put writes the header of the frame that starts at the given offset.
func (h header) put(b []byte, offset int64) {
	b[0], b[1], b[2] = magic, version, byte(h.kind)
	binary.LittleEndian.PutUint32(b[3:], h.length)
	binary.LittleEndian.PutUint32(b[7:], h.checksum)
	binary.LittleEndian.PutUint64(b[11:], h.synced)
	binary.LittleEndian.PutUint32(b[19:], headerChecksum(b, offset))
}

// headerChecksum ties a header to its place, so that a frame quoted inside a
// record, or a stale block of some other file, is not taken for a real one.
func headerChecksum(b []byte, offset int64) uint32 {
	return vfs.Checksum(b[:19]) ^ uint32(offset)
}

// headerAt returns the header at an offset, if an intact one is there.
func headerAt(file []byte, offset int) (header, bool) {
	b := file[offset:]
	if len(b) < headerBytes || b[0] != magic || binary.LittleEndian.Uint32(b[19:]) != headerChecksum(b, int64(offset)) {
		return header{}, false
	}
	return header{
		version:  b[1],
		kind:     kind(b[2]),
		length:   binary.LittleEndian.Uint32(b[3:]),
		checksum: binary.LittleEndian.Uint32(b[7:]),
		synced:   binary.LittleEndian.Uint64(b[11:]),
	}, true
}
