package lapsed

import (
	"github.com/klauspost/compress/s2"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A ballot waits while a shard spools most of a million beaten values, and they are seldom read again.
// So their blocks are plain rows, which take a tenth of a segment's time. See journal 261.

// beatenBlock is one depot's values that have yet to be written out.
type beatenBlock struct {
	rows   []byte
	writer clock.WriterID // of the last
	time   int64
}

// KeepBeaten implements [store.Lapses].
func (s *Spool) KeepBeaten(depot string, v store.Superseded) error {
	if !s.whole {
		s.passedOver = true
		return nil
	}
	b := s.beaten[depot]
	if b == nil {
		b = new(beatenBlock)
		s.beaten[depot] = b
	}
	row := wire.AppendString(wire.AppendString(wire.AppendString(b.rows, v.Key), string(v.Path)), v.Value)
	row = wire.AppendUvarint(wire.AppendString(row, v.By), uint64(v.Change.Writer^b.writer))
	b.rows = wire.AppendVarint(wire.AppendUvarint(row, uint64(v.Change.Seq)), v.Time-b.time)
	if b.writer, b.time = v.Change.Writer, v.Time; len(b.rows) < beatenBlockBytes {
		return nil
	}
	return s.flushBeaten(depot)
}

// beatenBlockBytes keeps the rows of 600 depots within 20 MB.
const beatenBlockBytes = 32 << 10

func (s *Spool) flushBeaten(depot string) error {
	b := s.beaten[depot]
	if len(b.rows) == 0 {
		return nil
	}
	s.packed = s2.Encode(s.packed[:cap(s.packed)], b.rows)
	*b = beatenBlock{rows: b.rows[:0]}
	return s.addBlock(BeatenOf(depot), s.packed)
}

func decodeBeaten(blob []byte) (values []segment.Value, ok bool) {
	if size, err := s2.DecodedLen(blob); err != nil || size > segment.MaxBytes {
		return nil, false
	}
	rows, err := s2.Decode(nil, blob)
	r := wire.NewReader(string(rows))
	for v := (store.Superseded{}); r.Len() > 0; {
		v.Key, v.Path, v.Value, v.By = r.Text(), crdt.Path(r.Text()), r.Text(), r.Text()
		v.Change = clock.Dot{Writer: v.Change.Writer ^ clock.WriterID(r.Uvarint()), Seq: clock.Seq(r.Uvarint())}
		v.Time += r.Varint()
		values = append(values, ValueOfBeaten(v))
	}
	return values, err == nil && r.Err() == nil
}
