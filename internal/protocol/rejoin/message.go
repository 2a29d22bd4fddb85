package rejoin

import (
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	// maxRanges keeps a list of all ranges within one frame.
	maxRanges = 1 << 18
	// maxWindow is the most pieces that a fetcher may have asked of one source.
	maxWindow = 128
	// maxReferrals bounds the addresses in one answer.
	maxReferrals = 16
	maxAddrBytes = 300
	// chunkBytes is small enough that a slow link still shows steady progress.
	chunkBytes = 32 << 10
	// firstChunkBytes begins a large piece, and its chunks grow by an eighth each time. So even
	// on a thin link the fetcher soon sees it coming, and does not ask another source.
	firstChunkBytes = 1 << 10
	// maxPieceBytes bounds what a source can make a fetcher hold.
	maxPieceBytes = 256 << 20
)

var errOutOfTurn = errors.New("rejoin message out of turn")

// A message's first byte. The version is agreed in the link's handshake.
const (
	kindHello byte = iota + 1
	kindAnswer
	kindHave
	kindWant
	kindChunk
	kindLack
)

type message interface{ encode() []byte }

// piece is the manifest, or a range as its difference from an earlier epoch.
type piece struct {
	rng   int
	since uint64 // 0 for the whole range
}

var manifestPiece = piece{rng: -1}

func (p piece) append(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, uint64(p.rng+1)), p.since)
}

func readPiece(r *wire.Reader) piece {
	p := piece{readBelow(r, maxRanges+1) - 1, r.Uvarint()}
	if p.rng < 0 && p != manifestPiece {
		r.Fail()
	}
	return p
}

// hello opens a link, which is then about that one snapshot.
type hello struct {
	id   epoch.ID
	addr string // where the fetcher can be dialled, if it knows
}

func (m hello) encode() []byte { return wire.AppendString(m.id.Append([]byte{kindHello}), m.addr) }

type verdict byte

const (
	admitted verdict = iota
	busy             // may also come later, to end a fetcher's turn
	absent           // likewise, if the source gives up the snapshot
	verdicts
)

// answer replies to hello, and names others who hold or fetch the snapshot.
type answer struct {
	verdict   verdict
	referrals []string
}

func (m answer) encode() []byte {
	b := wire.AppendUvarint([]byte{kindAnswer, byte(m.verdict)}, uint64(len(m.referrals)))
	for _, addr := range m.referrals {
		b = wire.AppendString(b, addr)
	}
	return b
}

// have adds to what the source offers. Any have also offers the manifest.
type have struct {
	all    bool
	ranges []int
}

func (m have) encode() []byte {
	b := wire.AppendUvarint(wire.AppendBool([]byte{kindHave}, m.all), uint64(len(m.ranges)))
	for _, rng := range m.ranges {
		b = wire.AppendUvarint(b, uint64(rng))
	}
	return b
}

// want asks for pieces. Each is answered by chunks or a lack, in any order.
type want []piece

func (m want) encode() []byte {
	b := wire.AppendUvarint([]byte{kindWant}, uint64(len(m)))
	for _, p := range m {
		b = p.append(b)
	}
	return b
}

// chunk is the next part of a piece. Pieces do not interleave.
type chunk struct {
	piece piece
	last  bool
	data  []byte
}

func (m chunk) encode() []byte {
	b := append(make([]byte, 0, len(m.data)+16), kindChunk)
	return append(wire.AppendBool(m.piece.append(b), m.last), m.data...)
}

// lack says that the source cannot give a piece after all.
type lack piece

func (m lack) encode() []byte { return piece(m).append([]byte{kindLack}) }

// decode's result may share body's memory.
func decode(body []byte) (message, error) {
	r := wire.NewReader(string(body))
	var m message
	switch r.Byte() {
	case kindHello:
		m = hello{epoch.ReadID(r), readAddr(r)}
	case kindAnswer:
		m = answer{verdict(readBelow(r, int(verdicts))), readList(r, maxReferrals, readAddr)}
	case kindHave:
		m = have{r.Bool(), readList(r, maxRanges, func(r *wire.Reader) int { return readBelow(r, maxRanges) })}
	case kindWant:
		m = want(readList(r, maxWindow, readPiece))
	case kindChunk:
		c := chunk{piece: readPiece(r), last: r.Bool()}
		c.data = body[len(body)-len(r.Fixed(r.Len())):]
		m = c
	case kindLack:
		m = lack(readPiece(r))
	default:
		r.Fail()
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("decode rejoin message: %w", err)
	}
	return m, nil
}

func readBelow(r *wire.Reader, limit int) int {
	v := r.Uvarint()
	if v >= uint64(limit) {
		r.Fail()
		return 0
	}
	return int(v)
}

func readAddr(r *wire.Reader) string { return r.Fixed(readBelow(r, maxAddrBytes+1)) }

func readList[T any](r *wire.Reader, limit int, read func(*wire.Reader) T) []T {
	n := r.Count(1)
	if n > limit {
		r.Fail()
		return nil
	}
	list := make([]T, n)
	for i := range list {
		list[i] = read(r)
	}
	return list
}
