package superseded

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A request or an answer travels in one frame, and one value can be longer than that. So
// each goes in pieces. Most have just one. The bytes are in docs/formats/superseded.md.

// piece is part of a request. With no total it asks for the answer's part from offset on.
type piece struct {
	exchange      uint64
	total, offset uint64
	most          uint64 // of the answer's bytes that the reply may have
	bytes         string
}

func (p piece) encode() []byte {
	head := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint64(nil, p.exchange), p.total), p.offset)
	return append(wire.AppendUvarint(head, p.most), p.bytes...)
}

// partOf returns the piece of a message that starts at an offset.
func partOf(message []byte, offset, most uint64) []byte {
	rest := message[min(offset, uint64(len(message))):]
	return rest[:min(uint64(len(rest)), most)]
}

var errBrokenOff = errors.New("the other depot has forgotten a long message that was under way")

// exchange sends a request by way of send, and returns the whole answer.
func exchange(request []byte, way *pace, send func([]byte) ([]byte, error)) (answer []byte, err error) {
	p := piece{exchange: rand.Uint64(), total: uint64(len(request))}
	for {
		room := way.pieceBytes()
		if p.total > 0 {
			p.bytes = string(partOf(request, p.offset, uint64(room)))
		}
		p.most = uint64(max(room-len(p.bytes), probeBytes))
		began := time.Now()
		reply, err := send(p.encode())
		way.note(len(p.bytes)+len(reply), time.Since(began), err)
		if err != nil {
			return nil, err
		}
		if p.offset += uint64(len(p.bytes)); p.offset < p.total {
			continue
		}
		r := wire.NewReader(string(reply))
		total, part := r.Uvarint(), r.Rest()
		if part == "" || total > maxMessageBytes {
			return nil, errBrokenOff
		}
		if answer = append(answer, part...); uint64(len(answer)) >= total {
			return answer, nil
		}
		p = piece{exchange: p.exchange, offset: uint64(len(answer))}
	}
}

// exchanges is the long messages that are under way at the answering end. The oldest make room for others.
type exchanges struct {
	mu   sync.Mutex
	open []*longExchange
}

type longExchange struct {
	id              uint64
	request, answer []byte
}

// with runs f on an exchange, which it starts if need be.
func (x *exchanges) with(id uint64, f func(*longExchange)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	at := slices.IndexFunc(x.open, func(e *longExchange) bool { return e.id == id })
	if at < 0 {
		at, x.open = len(x.open), append(x.open, &longExchange{id: id})
	}
	f(x.open[at])
	size := 0
	for i, e := range slices.Backward(x.open) {
		if size += leastPieceBytes + len(e.request) + len(e.answer); size > maxOpenBytes {
			x.open = slices.Delete(x.open, 0, i+1)
			break
		}
	}
}

// reply takes a piece, which may be a repeat, and has serve answer the request once that is whole.
func (x *exchanges) reply(encoded []byte, serve func([]byte) []byte) []byte {
	r := wire.NewReader(string(encoded))
	p := piece{exchange: r.Uint64(), total: r.Uvarint(), offset: r.Uvarint(), most: min(r.Uvarint(), maxPieceBytes), bytes: r.Rest()}
	request, answer := []byte(p.bytes), []byte(nil)
	switch {
	case r.Err() != nil || p.total > maxMessageBytes:
		return []byte{0}
	case p.total == 0:
		x.with(p.exchange, func(e *longExchange) { answer = e.answer })
		return append(wire.AppendUvarint(nil, uint64(len(answer))), partOf(answer, p.offset, p.most)...)
	case uint64(len(request)) < p.total:
		x.with(p.exchange, func(e *longExchange) {
			if p.offset == uint64(len(e.request)) && p.offset < p.total {
				e.request = append(e.request, p.bytes...)
			}
			request = e.request
		})
	}
	if uint64(len(request)) != p.total {
		return []byte{0}
	}
	if answer = serve(request); uint64(len(answer)) > p.most {
		x.with(p.exchange, func(e *longExchange) {
			if e.answer == nil { // or else this is a repeat, and the first answer is being fetched
				e.answer = answer
			}
			answer = e.answer
		})
	}
	return append(wire.AppendUvarint(nil, uint64(len(answer))), partOf(answer, 0, p.most)...)
}
