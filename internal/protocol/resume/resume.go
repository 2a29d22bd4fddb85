// Package resume lets a long transfer go on from where it stopped. On a thin link that often fails, it might otherwise never arrive.
//
// The receiver keeps what it has, and the [Disk] keeps that through a restart. If the transfer is one long message, the receiver
// gives its [Point] on the next link. If the sender's next message begins with those bytes, it leaves them out.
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

// Bytes is how much the receiver has.
func (p Point) Bytes() uint64 { return p.bytes }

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

// The start of a message is saved in chunks. What is short of one is not.
const chunkBytes = 4 << 10

// Start lists the start of a message for a [Disk], unless it is too short. The label is for its owner.
func Start(label string, received []byte) []Unfinished {
	if len(received) < chunkBytes {
		return nil
	}
	return []Unfinished{{
		Name:  string(wire.AppendUint64(nil, xxh3.Hash(received[:chunkBytes]))) + label,
		Parts: len(received) / chunkBytes,
		Part:  func(i int) string { return string(received[i*chunkBytes:][:chunkBytes]) },
	}}
}

// Start is the inverse of the function. It stops at the first chunk that has been lost.
func (f Found) Start() (label string, received []byte) {
	for i := 0; f.Parts[i] != ""; i++ {
		received = append(received, f.Parts[i]...)
	}
	in := wire.NewReader(f.Name)
	in.Uint64()
	return in.Rest(), received
}
