// Package resume lets a long message go on from where its link failed. On a thin link that often fails, it might otherwise never arrive.
//
// The receiver keeps what it has, and gives its [Point] on the next link. If the sender's next message begins with those bytes, it leaves them out.
package resume

import (
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Point describes the start of a message. The zero value is none.
type Point struct{ bytes, sum uint64 }

// At describes what a receiver has.
func At(received []byte) Point {
	if len(received) == 0 {
		return Point{}
	}
	return Point{uint64(len(received)), xxh3.Hash(received)}
}

// Rest returns what the receiver lacks of a message, which is never nothing, and whether that is less than all.
func (p Point) Rest(message string) (rest string, resumes bool) {
	if p.bytes == 0 || p.bytes >= uint64(len(message)) || xxh3.HashString(message[:p.bytes]) != p.sum {
		return message, false
	}
	return message[p.bytes:], true
}

// Append adds the point's encoding to b.
func (p Point) Append(b []byte) []byte {
	if b = wire.AppendUvarint(b, p.bytes); p.bytes > 0 {
		b = wire.AppendUint64(b, p.sum)
	}
	return b
}

// Read is the inverse of [Point.Append].
func Read(r *wire.Reader) (p Point) {
	if p.bytes = r.Uvarint(); p.bytes > 0 {
		p.sum = r.Uint64()
	}
	return p
}
