package codec

import (
	"fmt"
	"strings"

	"tideline/internal/merge"
	"tideline/internal/wire"
)

// blockBytes is about how many bytes of rows go into each batch of a packed span.
const blockBytes = 1 << 20

// Pack encodes a span of any size so that it can be read with no other state.
// It is shortest when the rows are in key order, as a run's are.
func Pack(s merge.Span) ([]byte, error) {
	var (
		enc           Encoder
		packed, batch []byte
		e             merge.Entry
		err           error
	)
	for r := wire.NewReader(s.Rows); len(packed) == 0 || r.Len() > 0; {
		block := s
		block.Rows = r.Rest()
		if r.Len() <= blockBytes {
			r.Fixed(r.Len())
		}
		for r.Len() > 0 && len(block.Rows)-r.Len() < blockBytes {
			merge.ReadRow(r, &e)
		}
		// A bad row drains the reader and so stays in the block, for Append to refuse.
		block.Rows = block.Rows[:len(block.Rows)-r.Len()]
		if batch, err = enc.Append(batch[:0], []merge.Span{block}); err != nil {
			return nil, err
		}
		packed = wire.AppendString(packed, batch)
	}
	return packed, nil
}

// Unpack is the inverse of [Pack]. It refuses more than limit bytes of rows.
func Unpack(packed string, limit int) (merge.Span, error) {
	var (
		dec    Decoder
		whole  merge.Span
		blocks []string
	)
	for r := wire.NewReader(packed); len(blocks) == 0 || r.Len() > 0; {
		spans, err := dec.Decode(r.Text())
		if err != nil {
			return merge.Span{}, fmt.Errorf("unpack a run: %w", err)
		}
		if len(spans) != 1 {
			return merge.Span{}, fmt.Errorf("unpack a run: %d spans in a block: %w", len(spans), wire.ErrMalformed)
		}
		block := spans[0]
		limit -= len(block.Rows)
		blocks, block.Rows = append(blocks, block.Rows), ""
		if limit < 0 || len(blocks) > 1 && block != whole {
			return merge.Span{}, fmt.Errorf("unpack a run: too long, or of several spans: %w", wire.ErrMalformed)
		}
		whole = block
	}
	whole.Rows = strings.Join(blocks, "")
	return whole, nil
}
