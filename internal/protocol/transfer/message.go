package transfer

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A frame's first byte. Lower numbers belong to the protocol that owns the topic.
const (
	frameBlock = iota + 3
	frameControl
)

type kind uint8

const (
	kindJoin    kind = iota + 1 // the sender takes part in a set, and so far has none of it
	kindHave                    // it has more pieces
	kindLeave                   // it no longer takes part
	kindRequest                 // it asks for a block
	kindCancel                  // it no longer needs that block
	kindLack                    // it cannot give that block
	kindPing                    // it asks for a pong, to time the link
	kindPong
	kindCancelled // it had not sent that block, and will not
	kindBlock     // in a frame of its own
	kindVolunteer // it will answer as if it had been asked for that block; from protocol 12 on
)

// message is any message. Each kind uses only some of the fields.
type message struct {
	kind kind
	name string // join
	key  uint64 // the hash of the set's name; in all but join, ping and pong

	all     bool  // have
	indexes []int // have

	piece  Piece // request, cancel, cancelled, lack, volunteer and block
	offset int   // the same
	length int   // request
	// sum is the whole piece's checksum. In a request it names the copy that
	// earlier blocks came from, and is absent at offset 0.
	sum  uint64
	size int    // block: of the whole piece
	data string // block
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (m *message) append(b []byte) []byte {
	b = append(b, byte(m.kind))
	switch m.kind {
	case kindPing, kindPong:
		return b
	case kindJoin:
		return wire.AppendString(b, m.name)
	}
	b = wire.AppendUint64(b, m.key)
	switch m.kind {
	case kindLeave:
		return b
	case kindHave:
		b = wire.AppendBool(b, m.all)
		b = wire.AppendUvarint(b, uint64(len(m.indexes)))
		for _, index := range m.indexes {
			b = wire.AppendUvarint(b, uint64(index))
		}
		return b
	}
	b = wire.AppendUvarint(b, uint64(m.piece.Index))
	b = wire.AppendUvarint(b, m.piece.Base)
	b = wire.AppendUvarint(b, uint64(m.offset))
	switch m.kind {
	case kindRequest:
		b = wire.AppendUvarint(b, uint64(m.length))
		if m.offset > 0 {
			b = wire.AppendUint64(b, m.sum)
		}
	case kindBlock:
		b = wire.AppendUvarint(b, uint64(m.size))
		b = wire.AppendUint64(b, m.sum)
	}
	return b
}

func readMessage(in *wire.Reader) (m message) {
	m.kind = kind(in.Byte())
	switch m.kind {
	case kindPing, kindPong:
		return m
	case kindJoin:
		m.name = in.Fixed(readAtMost(in, maxNameBytes))
		return m
	}
	m.key = in.Uint64()
	switch m.kind {
	case kindLeave:
		return m
	case kindHave:
		m.all = in.Bool()
		for range in.Count(1) {
			m.indexes = append(m.indexes, readAtMost(in, MaxPieces-1))
		}
		return m
	}
	m.piece.Index = readAtMost(in, MaxPieces-1)
	m.piece.Base = in.Uvarint()
	m.offset = readAtMost(in, maxPieceBytes)
	switch m.kind {
	case kindCancel, kindCancelled, kindLack, kindVolunteer:
	case kindRequest:
		m.length = readAtMost(in, MaxBlockBytes)
		if m.offset > 0 {
			m.sum = in.Uint64()
		}
	case kindBlock:
		m.size = readAtMost(in, maxPieceBytes)
		m.sum = in.Uint64()
	default:
		in.Fail()
	}
	return m
}

func readAtMost(in *wire.Reader, limit int) int {
	v := in.Uvarint()
	if v > uint64(limit) {
		in.Fail()
		return 0
	}
	return int(v)
}

// The two ends of a link keep accounts of one another, which one wrong byte in a
// message would put out of step for good. So all but a block's data has a CRC, and
// a sender with bad memory loses the link and starts afresh.
func sealControl(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func encodeBlock(m *message) []byte {
	b := append(make([]byte, 0, 48+len(m.data)), frameBlock)
	return append(sealControl(m.append(b)), m.data...)
}

// decodeFrame's result shares no memory with body.
func decodeFrame(body []byte) ([]message, error) {
	in := wire.NewReader(string(body))
	var messages []message
	frame := in.Byte()
	for in.Err() == nil && (len(messages) == 0 || frame == frameControl && in.Len() > crc32.Size) {
		m := readMessage(in)
		if (m.kind == kindBlock) != (frame == frameBlock) {
			in.Fail()
		}
		messages = append(messages, m)
	}
	sealed := body[:len(body)-in.Len()]
	crc := in.Fixed(crc32.Size)
	if in.Err() != nil || binary.LittleEndian.Uint32([]byte(crc)) != crc32.Checksum(sealed, castagnoli) {
		in.Fail()
	} else if frame == frameBlock {
		block := &messages[0]
		block.data = in.Fixed(in.Len())
		if block.offset+len(block.data) > block.size {
			in.Fail()
		}
	} else if frame != frameControl {
		in.Fail()
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("read a message about pieces: %w", err)
	}
	return messages, nil
}
