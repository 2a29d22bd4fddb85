package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// fieldReader decodes the entries of one field, in half the time of [ReadEntry]. A fold reads tens of millions.
// It takes only the usual ones, and leaves the rest, and all errors, to that.
type fieldReader struct {
	entry Entry  // the last that was read. Its causal context lasts until the next
	field []byte // the incarnation and the path, encoded
}

func (r *fieldReader) start(incarnation clock.Dot, p Path) {
	r.entry = Entry{Incarnation: incarnation, Path: p, CausalContext: r.entry.CausalContext}
	r.field = wire.AppendString(incarnation.Append(r.field[:0]), string(p))
}

// read returns the size of a list's first entry, or zero if it leaves that.
func (r *fieldReader) read(list string) (size int) {
	const dotBytes = 9 // at least
	if len(list) < 1+dotBytes+len(r.field) || list[0]&(flagGuarded|flagOwnIncarnation) != 0 {
		return 0
	}
	e, head := &r.entry, list[0]
	seq, longest := wire.ShortUvarint(wire.WordAt(list, dotBytes))
	at := dotBytes + longest + len(r.field)
	if at >= len(list) || list[at-len(r.field):at] != string(r.field) {
		return 0
	}
	time, n := wire.ShortUvarint(wire.WordAt(list, at))
	at, longest = at+n, max(longest, n)
	if at >= len(list) || list[at] >= 0x80 || at+int(list[at]) >= len(list) {
		return 0
	}
	e.Kind, e.Writer, e.Seq, e.Time = Kind(head&kindMask), clock.WriterID(wire.WordAt(list, 1)), clock.Seq(seq), int64(time>>1)^-int64(time&1)
	e.Value, e.Tag, e.CausalContext = list[at+1:][:list[at]], 0, e.CausalContext[:0]
	if at += 1 + len(e.Value); head&flagTag != 0 {
		e.Tag, n = wire.ShortUvarint(wire.WordAt(list, at))
		at, longest = at+n, max(longest, n)
	}
	if head&flagMarks != 0 {
		at, n = r.readNames(list, at)
	}
	if at > len(list) || max(longest, n) > wire.ShortBytes {
		return 0
	}
	return at
}

// readNames returns where they end, and the size of the longest number among them.
func (r *fieldReader) readNames(list string, at int) (end, longest int) {
	count, longest := wire.ShortUvarint(wire.WordAt(list, at))
	if at += longest; count > uint64(len(list)/wire.ShortBytes) {
		return len(list) + 1, longest
	}
	names := slices.Grow(r.entry.CausalContext, int(count))[:count]
	for i := range names {
		seq, n := wire.ShortUvarint(wire.WordAt(list, at+8))
		names[i] = clock.Dot{Writer: clock.WriterID(wire.WordAt(list, at)), Seq: clock.Seq(seq)}
		at, longest = at+8+n, max(longest, n)
	}
	r.entry.CausalContext = names
	return at, longest
}
