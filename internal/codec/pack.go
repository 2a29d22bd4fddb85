package codec

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// RunVersion is a packed run's first byte. The log holds runs too, so it is part of that format.
	RunVersion = 7
	// queuesVersion is that of runs which only a swarm in format 9 makes. See block_queues.go.
	queuesVersion = 9

	// A run is packed in blocks that share nothing, which bounds the memory that
	// either end needs. A block ends with the row that reaches either limit.
	blockBytes = 4 << 20
	blockRows  = 1 << 15

	// MaxRunBytes bounds a run, packed or not. It must be applied in one piece,
	// so a store makes them far smaller.
	MaxRunBytes = 1 << 30
)

// This compiles only if a run has room for the largest write, beside as much again of others.
const _ = uint(MaxRunBytes - 2*crdt.MaxWriteBytes)

// IsRunVersion reports whether [Unpack] reads runs that start with this byte.
func IsRunVersion(first byte) bool { return first == RunVersion || first == queuesVersion }

// Pack encodes a span of any size so that it can be read with no other state.
// It is shortest when the rows are in key order, as a run's are.
func Pack(s crdt.Span) ([]byte, error) { return pack(s, RunVersion, nil) }

// pack leaves out of the blocks the keys that list takes, unless that is nil.
func pack(s crdt.Span, version byte, list *keyList) ([]byte, error) {
	records := uint64(0)
	for range crdt.Records(s) {
		records++
	}
	blocks := wire.AppendUvarint(nil, records)
	r := wire.NewReader(s.Rows)
	for r.Len() > 0 {
		blocks = packBlock(blocks, s, version, list, r)
	}
	if r.Err() != nil || s.To <= s.From {
		return nil, fmt.Errorf("pack changes %d to %d of %s: %w", s.From+1, s.To, s.Writer, wire.ErrMalformed)
	}
	s.Rows = string(blocks)
	return s.Append([]byte{version}), nil
}

// blockLimit is how many bytes of rows a block may have. A long row has a block to itself.
func blockLimit(rows uint64) int {
	if rows == 1 {
		return MaxRunBytes
	}
	return MaxBatchBytes
}

// packBlock takes rows from r, and fails it if one does not belong in the run.
func packBlock(packed []byte, run crdt.Span, version byte, list *keyList, r *wire.Reader) []byte {
	b := newBlock(arith.NewEncoder(), run)
	b.version, b.list = version, list
	defer b.release()
	for start := r.Len(); r.Len() > 0 && start-r.Len() < blockBytes && len(b.rows) < blockRows; {
		var next row
		before := *r
		next.key = crdt.ReadRow(r, &next.Entry)
		if r.Err() != nil || !b.fits(&next) || len(b.rows) == 0 && start-r.Len() > blockLimit(1) {
			r.Fail()
			return nil
		}
		if start-r.Len() > blockLimit(uint64(len(b.rows)+1)) {
			*r = before
			break
		}
		b.rows = append(b.rows, next)
	}
	b.code()
	packed = b.Append(wire.AppendUvarint(packed, uint64(len(b.rows))))
	for _, t := range []*text{&b.keyText, &b.valueText} {
		packed = appendZstdColumn(packed, t.out, &thoroughWriters)
	}
	return packed
}

// Unpack is the inverse of [Pack], and gives the span an outline. It refuses more
// than limit bytes of rows, or than [MaxRunBytes].
func Unpack(packed string, limit int) (crdt.Span, error) {
	u, r := openRun(packed)
	if limit < 0 {
		r.Fail()
	}
	var blocks []string
	for r.Len() > 0 {
		blocks = append(blocks, u.block(r, min(limit, MaxRunBytes)-u.bytes))
	}
	if err := u.failure(r); err != nil {
		return crdt.Span{}, err
	}
	u.run.Rows, u.run.Outline = strings.Join(blocks, ""), &crdt.Outline{Packed: packed, Ends: u.ends}
	return u.run, nil
}

// UnpackBlocks is [Unpack] for a reader that needs only some rows at a time. The span has
// none. Each call of next gives the following few megabytes, or nothing at the end.
func UnpackBlocks(packed string) (run crdt.Span, next func() (rows string, err error), err error) {
	u, r := openRun(packed)
	return u.run, func() (rows string, err error) {
		if u.ends = u.ends[:0]; r.Len() > 0 {
			rows = u.block(r, MaxRunBytes-u.bytes)
		}
		return rows, u.failure(r)
	}, u.failure(r)
}

// openRun returns a reader of a run's blocks, which has failed if the run is malformed.
func openRun(packed string) (*unpacker, *wire.Reader) {
	r := wire.NewReader(packed)
	format, run := r.Byte(), crdt.ReadSpan(r)
	blocks := wire.NewReader(run.Rows)
	var list *keyList
	if r.Len() > 0 {
		if r.Byte() != listSpelt {
			r.Fail()
		}
		list = &keyList{in: *wire.NewReader(r.Fixed(r.Len()))}
	}
	if r.Done() != nil || !IsRunVersion(format) || run.From >= run.To {
		blocks.Fail()
	}
	run.Rows = ""
	return &unpacker{run: run, version: format, list: list, records: int(min(blocks.Uvarint(), MaxRunBytes))}, blocks
}

// Transactions is how many a packed run says that it has. It unpacks nothing.
func Transactions(packed string) int {
	u, _ := openRun(packed)
	return u.records
}

// failure is that of the reader of blocks. After the last of them, no key may be left over.
func (u *unpacker) failure(r *wire.Reader) error {
	if r.Len() == 0 && u.list != nil && u.list.in.Done() != nil {
		r.Fail()
	}
	if err := r.Err(); err != nil {
		return fmt.Errorf("unpack a run: %w", err)
	}
	return nil
}

// unpacker reads a run's rows and gathers their outline, block by block.
type unpacker struct {
	run     crdt.Span
	version byte
	list    *keyList // nil if it has none
	records int
	bytes   int // of the rows so far
	ends    []uint32
}

// block fails r if the block is malformed, or its rows pass the limit.
func (u *unpacker) block(r *wire.Reader, limit int) (rows string) {
	count := r.Uvarint()
	limit = min(limit, blockLimit(count))
	b := newBlock(arith.NewDecoder(r), u.run)
	b.version, b.list = u.version, u.list
	defer b.release()
	for _, t := range []*text{&b.keyText, &b.valueText} {
		t.in = *wire.NewReader(ReadColumn(r, limit))
	}
	if r.Err() != nil || count == 0 || count > blockRows {
		r.Fail()
		return ""
	}
	b.rows, b.room = append(b.rows, make([]row, count)...), limit
	b.code()
	ok := b.room >= 0 && b.UsedUp() && b.keyText.in.Done() == nil && b.valueText.in.Done() == nil
	b.spelt, u.ends = b.spelt[:0], slices.Grow(u.ends, len(b.rows))
	for i := 0; ok && i < len(b.rows); i++ {
		next := &b.rows[i]
		b.spelt = crdt.AppendRow(b.spelt, next.key, &next.Entry)
		u.ends = append(u.ends, uint32(u.bytes+len(b.spelt)))
		ok = b.fits(next) && len(b.spelt) <= limit
	}
	if !ok {
		r.Fail()
		return ""
	}
	u.bytes += len(b.spelt)
	return string(b.spelt)
}
