package keep

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

// A request's first byte.
const (
	askHas = iota + 1
	askPiece
)

// A piece's first byte.
const (
	pieceHere = iota + 1
	pieceLacking
	pieceLater
)

// A state is what a site says of one blob.
type state = byte

const (
	lacks  state = iota // and will not fetch it, if it was offered
	cached              // it has it, or some of it, and promises nothing
	holds               // it is no keeper, and has it until those do
	keeps
	taking // it is a keeper, and is fetching it or about to
	unsure // it has yet to read its catalog, or its disk hangs
)

const (
	// A question has at most maxNames, and ends once they have maxNamesBytes.
	maxNames, maxNamesBytes = 1024, 64 << 10
	maxPieceBytes           = 256 << 10
)

// request is a question about some blobs, or asks for a piece of one.
type request struct {
	kind  byte
	names []string
	// A question says who asks, and for each name whether the asker offers it.
	from    string
	offered []bool
	// The blob's size, and the piece.
	size, offset, length int64
}

func (q request) encode() []byte {
	if q.kind == askPiece {
		b := wire.AppendUvarint(wire.AppendString([]byte{askPiece}, q.names[0]), uint64(q.size))
		return wire.AppendUvarint(wire.AppendUvarint(b, uint64(q.offset)), uint64(q.length))
	}
	b := wire.AppendString([]byte{askHas}, q.from)
	for i, name := range q.names {
		b = wire.AppendBool(wire.AppendString(b, name), q.offered[i])
	}
	return b
}

func decode(encoded string) (q request, _ error) {
	r := wire.NewReader(encoded)
	switch q.kind = r.Byte(); q.kind {
	case askHas:
		for q.from = r.Text(); r.Len() > 0 && len(q.names) < maxNames; {
			q.names, q.offered = append(q.names, r.Text()), append(q.offered, r.Bool())
		}
	case askPiece:
		q.names = []string{r.Text()}
		size, offset, length := r.Uvarint(), r.Uvarint(), r.Uvarint()
		if size > blob.MaxBytes || length > min(size, maxPieceBytes) || offset > size-length {
			r.Fail()
		}
		q.size, q.offset, q.length = int64(size), int64(offset), int64(length)
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return request{}, fmt.Errorf("a request about files: %w", err)
	}
	return q, nil
}

// Screen reports whether a request may cross the link of a leaf that may know only of some names. IsLeafs says that it sent the request.
func Screen(encoded []byte, leaf string, isLeafs bool, mayKnow func(name string) bool) bool {
	q, err := decode(string(encoded))
	for _, name := range q.names {
		if !mayKnow(name) {
			return false
		}
	}
	return err == nil && (!isLeafs || q.kind != askHas || q.from == leaf)
}
