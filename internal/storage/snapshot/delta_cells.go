package snapshot

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// A difference carries the cells that are newer than the receiver's epoch, in
// these columns. Most of a rejoin's bytes and time go here.
const (
	cellBits     = iota // what no compressor would shrink
	cellSkips           // how many documents have no new cell, before each that has
	cellPatterns        // which paths a document's new cells have; see [pattern]
	cellTags
	cellExtras // new patterns, and causal contexts
	cellDots

	// One field's cells look alike, so the first few paths that a range meets get
	// a group of columns each. The rest share the last.
	firstGroup  = cellDots + column.DotColumns
	groups      = 8
	cellColumns = firstGroup + groups*groupColumns // at most 64
)

// The columns of a group.
const (
	groupHeads = iota
	groupStamps
	groupWriters
	groupValues
	groupColumns = groupValues + column.ValueColumns
)

func cellMethod(col int) column.Method {
	switch {
	case col == cellBits:
		return column.Plain
	case col == cellExtras, col >= firstGroup && (col-firstGroup)%groupColumns == groupValues+column.SpeltColumn:
		return column.Dense
	}
	// Small independent symbols: looking for repeats would find only chance ones.
	return column.Entropy
}

// pattern is the labels of one document's new cells, each with its group. Few
// patterns occur, so each is spelt out once and then named by a byte.
type pattern []patternField

type patternField struct {
	label label
	group int
}

const maxPatterns = 255

// patterns is what both ends have learnt of one range.
type patterns struct {
	known []pattern
	paths []int // those with a group to themselves
}

func (p *patterns) reset() { p.known, p.paths = p.known[:0], p.paths[:0] }

// learn takes in a pattern that was spelt out: two bytes for each label.
func (p *patterns) learn(spelt string) (learnt pattern) {
	for ; len(spelt) >= 2; spelt = spelt[2:] {
		l := readLabel(spelt)
		path := l.path()
		group := slices.Index(p.paths, path)
		if group < 0 {
			group = len(p.paths)
		}
		if group == len(p.paths) && group < groups-1 {
			p.paths = append(p.paths, path)
		}
		learnt = append(learnt, patternField{l, group})
	}
	if len(p.known) < maxPatterns {
		p.known = append(p.known, learnt)
	}
	return learnt
}

// cellWriter fills one set of those columns.
type cellWriter struct {
	cols   [cellColumns]column.Writer
	bits   column.BitWriter
	dots   primedDots
	values [groups]column.ValueEncoder
}

func (w *cellWriter) start(p *primer, since uint64) {
	for i := range w.cols {
		w.cols[i].Bytes = w.cols[i].Bytes[:0]
	}
	for i := range w.values {
		w.values[i].Reset()
	}
	w.bits.Reset()
	w.dots.start(p, since)
}

func (w *cellWriter) group(n int) []column.Writer {
	return w.cols[firstGroup+n*groupColumns:][:groupColumns]
}

func (w *cellWriter) appendTo(out []byte) []byte {
	w.cols[cellBits].Bytes = w.bits.Finish()
	return column.AppendAll(out, w.cols[:], cellMethod, nil)
}

// cellEncoder's memory serves one range after another.
type cellEncoder struct {
	number, since uint64
	// The tail's values go apart if hasTail is set. With onlyTail, the common columns are left unfinished.
	common, tail      cellWriter
	hasTail, onlyTail bool
	patterns          patterns
	codes             map[string]byte // of the known patterns, from 1
	spelt             []byte
	fresh             []cell
}

// encode takes in the blocks' cells whose stamps are later than since.
func (enc *cellEncoder) encode(r *reader, p *primer, blocks []block, since uint64, onlyTail bool) error {
	enc.start(p, since, onlyTail)
	var skipped uint64
	for i := range blocks {
		b := &blocks[i]
		if b.cellStamp <= since {
			skipped += uint64(b.docs)
			continue
		}
		rest, err := r.cellsOf(blocks[i:])
		if err != nil {
			return err
		}
		for range b.docs {
			var cells string
			cells, rest = splitDoc(rest)
			if !enc.choose(cells) {
				skipped++
				continue
			}
			enc.common.cols[cellSkips].Uvarint(skipped)
			skipped = 0
			if !enc.document() {
				return r.damage(&b.cells.part, "is malformed")
			}
		}
	}
	return nil
}

func (enc *cellEncoder) start(p *primer, since uint64, onlyTail bool) {
	enc.number, enc.since = p.Number, since
	enc.common.start(p, since)
	if enc.hasTail, enc.onlyTail = p.HasTailPart(since), onlyTail; enc.hasTail {
		enc.tail.start(p, since)
	}
	enc.patterns.reset()
	enc.codes = map[string]byte{}
}

// choose finds a document's new cells, and reports whether there are any.
func (enc *cellEncoder) choose(cells string) bool {
	enc.fresh = enc.fresh[:0]
	enc.spelt = enc.spelt[:0]
	for c, rest := splitCell(cells); c != ""; c, rest = splitCell(rest) {
		if c.stamp() > enc.since {
			enc.fresh = append(enc.fresh, c)
			enc.spelt = append(enc.spelt, c[0], c[1])
		}
	}
	return len(enc.fresh) > 0
}

// document sends the chosen cells, and reports whether they were well formed.
func (enc *cellEncoder) document() bool {
	var fields pattern
	code := enc.codes[string(enc.spelt)]
	enc.common.cols[cellPatterns].Byte(code)
	if code != 0 {
		fields = enc.patterns.known[code-1]
	} else {
		spelt := string(enc.spelt)
		enc.common.cols[cellExtras].Text(spelt)
		fields = enc.patterns.learn(spelt)
		if len(enc.codes) < maxPatterns {
			enc.codes[spelt] = byte(len(enc.patterns.known))
		}
	}
	previous := enc.number
	for i, c := range enc.fresh {
		if !enc.cell(c, fields[i].group, previous) {
			return false
		}
		previous = c.stamp()
	}
	return true
}

// cell sends one field. Its stamp is likely to be the previous one.
func (enc *cellEncoder) cell(c cell, group int, previous uint64) bool {
	stamps := &enc.common.group(group)[groupStamps]
	if enc.hasTail && enc.tail.dots.writers.isOfTail(c) {
		stamps.Varint(ofTail)
		return enc.tail.entries(c, group)
	}
	stamps.Varint(int64(previous - c.stamp()))
	return enc.onlyTail || enc.common.entries(c, group)
}

// entries reports whether they were well formed.
func (w *cellWriter) entries(c cell, group int) bool {
	cols, stamp, r := w.group(group), c.stamp(), c.entries()
	for r.Len() > 0 {
		head := r.Byte()
		cols[groupHeads].Byte(head)
		writer := r.Uvarint()
		if writer >= uint64(len(w.dots.writers.cuts)) {
			return false
		}
		change := column.Change{Writer: uint32(writer), Seq: clock.Seq(r.Uvarint()), Time: int64(r.Uvarint())}
		w.dots.Put(&cols[groupWriters], w.cols[cellDots:], &w.bits, change, stamp)
		if head&entryTagged != 0 {
			w.cols[cellTags].Varint(int64(r.Uvarint() - w.dots.writers.guessTag(head, change, stamp)))
		}
		if head&entryMarked != 0 {
			extras := &w.cols[cellExtras]
			extras.Bytes = clock.AppendDots(extras.Bytes, clock.ReadDots(&r))
		}
		if isJSON(head) {
			w.values[group].Put(cols[groupValues:], &w.bits, r.Text())
		} else {
			column.PutBinary(cols[groupValues:], &w.bits, r.Text())
		}
	}
	return r.Err() == nil
}

// cellReader is the inverse of [cellWriter].
type cellReader struct {
	in     column.Readers
	bits   column.BitReader
	dots   primedDots
	values [groups]column.ValueDecoder
}

// start reads the columns. The caller checks the range's hash; the checks here
// only keep a wrong difference from taking more memory or time than a right one.
func (r *cellReader) start(in *wire.Reader, p *primer, want Range, since uint64) {
	r.in.Read(in, maxDeltaGrowth*want.CellBytes, nil)
	r.bits = r.in.Bits(cellBits)
	r.dots.start(p, since)
	for i := range r.values {
		r.values[i].Reset()
	}
}

func (r *cellReader) group(n int) []wire.Reader {
	return r.in.Cols[firstGroup+n*groupColumns:][:groupColumns]
}

func (r *cellReader) done() bool { return r.in.Done() && r.bits.Done() }

// cellDecoder is the inverse of [cellEncoder]. It lays the new cells over the old
// ones of each document, as a rewriter comes to it. A nil decoder has no new cells.
type cellDecoder struct {
	primer   *primer
	since    uint64
	common   cellReader
	patterns patterns
	// The tail's values, if they are apart, come either from their columns or from the node's own changes.
	hasTail, guessing bool
	tail              cellReader
	guesses           guesses
	// skip is how many documents come before the next that has new cells.
	skip          int
	ended, failed bool
}

// start must be followed by [cellDecoder.startTail].
func (dec *cellDecoder) start(in *wire.Reader, p *primer, want Range, since uint64) {
	dec.primer, dec.since, dec.failed = p, since, false
	dec.common.start(in, p, want, since)
	dec.patterns.reset()
	dec.advance()
}

func (dec *cellDecoder) advance() {
	skips := &dec.common.in.Cols[cellSkips]
	if dec.skip, dec.ended = math.MaxInt, skips.Len() == 0 || dec.failed; !dec.ended {
		dec.skip = readSize(skips)
	}
}

// pass moves beyond so many documents, or to the first that has new cells, and returns how far it got.
func (dec *cellDecoder) pass(docs int) int {
	if dec != nil {
		docs = min(docs, dec.skip)
		dec.skip -= docs
	}
	return docs
}

// passes moves beyond so many documents if none has new cells, and reports whether it did.
func (dec *cellDecoder) passes(docs int) bool {
	return dec == nil || dec.skip >= docs && dec.pass(docs) == docs
}

// done reports whether the columns made sense, and have been used up.
func (dec *cellDecoder) done() bool {
	return !dec.failed && dec.ended && dec.common.done() && (!dec.hasTail || dec.guessing || dec.tail.done())
}

// amend appends the next document's cells, the new in place of the old. It also
// returns the greatest stamp of the new, and whether any [hidesMore].
func (dec *cellDecoder) amend(b []byte, old, key string) (_ []byte, newest uint64, hides bool) {
	docStart, stamp := len(b), dec.primer.Number
	b = append(b, 0, 0)
	for _, f := range dec.pattern() {
		earlier := old
		o, rest := splitCell(old)
		for o != "" && o.path() < f.label.path() {
			old = rest
			o, rest = splitCell(old)
		}
		if len(earlier) > len(old) {
			b = append(b, earlier[:len(earlier)-len(old)]...)
		}
		if o != "" && o.path() == f.label.path() {
			old = rest
		}
		hides = hides || o == "" || readLabel(string(o)) != f.label

		from, older := &dec.common, dec.common.group(f.group)[groupStamps].Varint()
		if dec.hasTail && older == ofTail {
			from, older = &dec.tail, 0
		}
		stamp -= uint64(older)
		newest = max(newest, stamp)
		start := len(b)
		if b = beginCell(b, f.label, stamp); from == &dec.tail && dec.guessing {
			b = dec.guess(b, key, f.label)
		} else {
			b = from.entries(b, f.group, stamp)
		}
		if !endCell(b, start) {
			dec.failed = true
			break
		}
	}
	b = append(b, old...)
	size := len(b) - docStart - docHeadBytes
	if dec.failed = dec.failed || size > maxDocCellBytes; dec.failed {
		b, size = b[:docStart+docHeadBytes], 0
	}
	binary.LittleEndian.PutUint16(b[docStart:], uint16(size))
	dec.advance()
	return b, newest, hides
}

// pattern reads the next document's.
func (dec *cellDecoder) pattern() pattern {
	if code := int(dec.common.in.Cols[cellPatterns].Byte()); code != 0 && code <= len(dec.patterns.known) {
		return dec.patterns.known[code-1]
	}
	spelt := dec.common.in.Cols[cellExtras].Text()
	return dec.patterns.learn(spelt[:min(len(spelt), maxDocCellBytes)])
}

// entries appends those of one cell. It stops once they are too long for that.
func (r *cellReader) entries(b []byte, group int, stamp uint64) []byte {
	cols, limit := r.group(group), len(b)+maxCellBytes
	for head := byte(entryNotLast); head&entryNotLast != 0 && len(b) <= limit; {
		head = cols[groupHeads].Byte()
		b = r.entry(b, head, group, cols, stamp)
	}
	return b
}

func (r *cellReader) entry(b []byte, head byte, group int, cols []wire.Reader, stamp uint64) []byte {
	change := r.dots.Get(&cols[groupWriters], r.in.Cols[cellDots:], &r.bits, stamp)
	b = appendChange(append(b, head), change.Writer, change.Seq, change.Time)
	if head&entryTagged != 0 {
		b = wire.AppendUvarint(b, r.dots.writers.guessTag(head, change, stamp)+uint64(r.in.Cols[cellTags].Varint()))
	}
	if head&entryMarked != 0 {
		b = clock.AppendDots(b, clock.ReadDots(&r.in.Cols[cellExtras]))
	}
	// The value's length comes first, and nearly always takes one byte.
	b = append(b, 0)
	start := len(b)
	if isJSON(head) {
		b = r.values[group].Append(b, cols[groupValues:], &r.bits)
	} else {
		b = column.AppendBinary(b, cols[groupValues:], &r.bits)
	}
	if size := len(b) - start; size >= 0x80 {
		return wire.AppendString(b[:start-1], string(b[start:]))
	}
	b[start-1] = byte(len(b) - start)
	return b
}
