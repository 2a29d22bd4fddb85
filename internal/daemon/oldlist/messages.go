package oldlist

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// request is what that release asks of a list. Each may be repeated.
type request struct {
	Op string `json:"op"`
	// Owner and Copy name an edition. Without them, the depot's own list is meant.
	Owner string `json:"owner,omitempty"`
	Copy  string `json:"copy,omitempty"`

	Prefix string `json:"prefix,omitempty"`
	After  []byte `json:"after,omitempty"`
	Limit  int    `json:"limit,omitempty"`
	By     string `json:"by,omitempty"`
	Since  int64  `json:"since,omitempty"`
	// Left asks for the records of values that have left the list too, or with opCheck for a sum of them.
	Left     bool   `json:"left,omitempty"`
	OnlyLeft bool   `json:"only_left,omitempty"`
	Place    []byte `json:"place,omitempty"`
	// The Values of opKeep take a copy from From to To, and stay for so many hours. With no To it only asks how far the copy goes.
	From   uint64  `json:"from,omitempty"`
	Stays  int64   `json:"stays,omitempty"`
	To     uint64  `json:"to,omitempty"`
	Values []value `json:"values,omitempty"`
}

const opCheck, opPage, opFind, opDiscard, opKeep, opSettle = "check", "page", "find", "discard", "keep", "settle"

type answer struct {
	Values []value `json:"values,omitempty"`
	Next   []byte  `json:"next,omitempty"`  // the place after which the next page starts
	Kept   uint64  `json:"kept,omitempty"`  // the serial number up to which the depot has the edition
	Stays  int64   `json:"stays,omitempty"` // for how many more hours
	Error  string  `json:"error,omitempty"`
}

const (
	// maxMessageBytes bounds a message once it is uncompressed, and maxOpenBytes the long ones that are under way for others.
	maxMessageBytes, maxOpenBytes = 8 << 20, 16 << 20
	// A piece is one frame, which live changes wait behind. One of pieceBytes takes half a second at 256 kbit/s.
	pieceBytes, maxPieceBytes = 16 << 10, 128 << 10
)

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10)) // the options are valid
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxMessageBytes)) // likewise
		return d
	})
)

// marshal keeps a value's bytes, since its place depends on them.
func marshal(message any) []byte {
	var text bytes.Buffer
	enc := json.NewEncoder(&text)
	enc.SetEscapeHTML(false)
	_ = enc.Encode(message) // a value was valid JSON when it was written
	return text.Bytes()
}

func pack(message any) []byte { return compressor().EncodeAll(marshal(message), nil) }

func unpack[T any](packed []byte) (message T, err error) {
	text, err := decompressor().DecodeAll(packed, nil)
	if err == nil {
		err = json.Unmarshal(text, &message)
	}
	return message, err
}

// ask sends every piece of a request, and fetches every piece of the answer.
func (p *Peers) ask(ctx context.Context, depot string, q request) (answer, error) {
	id, whole := rand.Uint64(), pack(q)
	exchange := func(total, offset int, piece []byte) ([]byte, error) {
		head := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint64(nil, id), uint64(total)), uint64(offset))
		return p.Ask(ctx, depot, append(wire.AppendUvarint(head, pieceBytes), piece...))
	}
	var reply []byte
	var err error
	for sent := 0; sent < len(whole) && err == nil; sent += pieceBytes {
		reply, err = exchange(len(whole), sent, whole[sent:min(sent+pieceBytes, len(whole))])
	}
	for packed := []byte(nil); ; reply, err = exchange(0, len(packed), nil) {
		if err != nil {
			return answer{}, err
		}
		r := wire.NewReader(string(reply))
		total, piece := r.Uvarint(), r.Rest()
		if piece == "" || total > maxMessageBytes {
			return answer{}, errors.New("it broke off its answer")
		}
		if packed = append(packed, piece...); uint64(len(packed)) >= total {
			a, err := unpack[answer](packed)
			if a.Error != "" {
				err = errors.New(a.Error)
			}
			return a, err
		}
	}
}

// exchanges is the long messages that are under way at the answering end. The oldest make room for others.
type exchanges struct {
	mu   sync.Mutex
	open []*exchange
}

type exchange struct {
	id              uint64
	request, answer []byte
}

// with runs f on an exchange, which it starts if need be.
func (x *exchanges) with(id uint64, f func(*exchange)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	at := slices.IndexFunc(x.open, func(e *exchange) bool { return e.id == id })
	if at < 0 {
		at, x.open = len(x.open), append(x.open, &exchange{id: id})
	}
	f(x.open[at])
	size := 0
	for i, e := range slices.Backward(x.open) {
		if size += pieceBytes + len(e.request) + len(e.answer); size > maxOpenBytes {
			x.open = slices.Delete(x.open, 0, i+1)
			break
		}
	}
}

// reply takes a piece, which may be a repeat, and has serve answer the request once that is whole.
// A piece with no total asks for the answer from its offset on.
func (x *exchanges) reply(piece []byte, serve func([]byte) []byte) []byte {
	r := wire.NewReader(string(piece))
	id, total, offset, most := r.Uint64(), r.Uvarint(), r.Uvarint(), min(r.Uvarint(), maxPieceBytes)
	request, answer := []byte(r.Rest()), []byte(nil)
	from := func(offset uint64) []byte {
		rest := answer[min(offset, uint64(len(answer))):]
		return append(wire.AppendUvarint(nil, uint64(len(answer))), rest[:min(uint64(len(rest)), most)]...)
	}
	switch {
	case r.Err() != nil || total > maxMessageBytes:
		return from(0)
	case total == 0:
		x.with(id, func(e *exchange) { answer = e.answer })
		return from(offset)
	case uint64(len(request)) < total:
		x.with(id, func(e *exchange) {
			if offset == uint64(len(e.request)) && offset < total {
				e.request = append(e.request, request...)
			}
			request = e.request
		})
	}
	if uint64(len(request)) != total {
		return from(0)
	}
	if answer = serve(request); uint64(len(answer)) > most {
		x.with(id, func(e *exchange) {
			if e.answer == nil { // or else this is a repeat, and the first answer is being fetched
				e.answer = answer
			}
			answer = e.answer
		})
	}
	return from(0)
}
