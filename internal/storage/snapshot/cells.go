package snapshot

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Most changes to a document set a short field or add to a counter. Writing its
// record again for that would mean decoding and encoding all of its fields, in
// every fold and every rebuild. So such a field becomes a cell: a few bytes, kept
// apart from the record, that replace the record's field of that path or add one.
//
// A cell may keep the first few entries of the record's field, and replace only the
// rest: a counter keeps the value that it started from.
//
// A cell can be replaced without reading its record, or decoding any other cell.
// That is all that a rebuild does for most documents.
//
// Any other change, such as a removal, a long value or a new incarnation, writes the
// record again. The record then takes in all of the document's cells.
//
// Invariant: a cell's stamp is later than its record's. So between two epochs
// either the record has changed and every cell is new, or no cell has gone.
const (
	// A document's cells start with their total size, in two bytes.
	docHeadBytes = 2
	// maxDocCellBytes bounds a block's cells, which play no part in where it ends.
	maxDocCellBytes = 1024

	// A cell starts with its label, in two bytes, and the size of the rest, in one.
	cellHeadBytes = 3
	maxCellBytes  = cellHeadBytes + 255
)

// splitDoc takes one document's cells from the front of a block's. A block in
// which no document has any is empty.
func splitDoc(block string) (cells, rest string) {
	if len(block) < docHeadBytes {
		return "", ""
	}
	end := min(docHeadBytes+int(block[0])+int(block[1])<<8, len(block))
	return block[docHeadBytes:end], block[end:]
}

func appendDoc(block []byte, cells string) []byte {
	return append(binary.LittleEndian.AppendUint16(block, uint16(len(cells))), cells...)
}

// cell is one field of a document's main incarnation: a head, a stamp, and the entries.
// It is never shorter than its head and one byte.
type cell string

// splitCell takes the first of a document's cells. It returns none at their end.
func splitCell(cells string) (first cell, rest string) {
	if len(cells) <= cellHeadBytes || cells[2] == 0 {
		return "", ""
	}
	end := min(cellHeadBytes+int(cells[2]), len(cells))
	return cell(cells[:end]), cells[end:]
}

// label says what a cell replaces.
type label uint16

const (
	labelPathBits = 11
	maxKept       = 1<<(16-labelPathBits) - 1
)

func labelOf(path, kept int) label { return label(path | kept<<labelPathBits) }

// readLabel takes two bytes.
func readLabel(s string) label { return label(s[0]) | label(s[1])<<8 }

// path is a position in the manifest's list, counting from 1.
func (l label) path() int { return int(l & (1<<labelPathBits - 1)) }

// kept is how many entries of the record's field come before the cell's.
func (l label) kept() int { return int(l >> labelPathBits) }

func (c cell) path() int { return readLabel(string(c)).path() }

// stamp is the number of the last epoch that changed the field.
func (c cell) stamp() uint64 {
	if first := c[cellHeadBytes]; first < 0x80 {
		return uint64(first)
	}
	return wire.NewReader(string(c[cellHeadBytes:])).Uvarint()
}

// entries returns a reader that is on the first of them.
func (c cell) entries() wire.Reader {
	r := *wire.NewReader(string(c[cellHeadBytes:]))
	r.Uvarint()
	return r
}

// hasWriter reports whether any entry's is among some positions, or is in no list.
func (c cell) hasWriter(sought []bool) bool {
	for r := c.entries(); ; r.Text() {
		head, position := r.Byte(), r.Uvarint()
		if position >= uint64(len(sought)) || sought[position] || r.Err() != nil {
			return true
		}
		if head&entryNotLast == 0 {
			return false
		}
		r.Uvarint()
		if r.Uvarint(); head&entryTagged != 0 {
			r.Uvarint()
		}
		if head&entryMarked != 0 {
			clock.ReadDots(&r)
		}
	}
}

// beginCell starts a cell at the end of b. The caller appends its entries, and calls endCell.
func beginCell(b []byte, l label, stamp uint64) []byte {
	return wire.AppendUvarint(append(b, byte(l), byte(l>>8), 0), stamp)
}

// endCell finishes the cell that b ends with, and reports false if it is too long.
func endCell(b []byte, start int) bool {
	b[start+2] = byte(len(b) - start - cellHeadBytes)
	return len(b)-start <= maxCellBytes
}

// newestStamp is the greatest stamp among a document's cells, or 0.
func newestStamp(cells string) (stamp uint64) {
	for c, rest := splitCell(cells); c != ""; c, rest = splitCell(rest) {
		stamp = max(stamp, c.stamp())
	}
	return stamp
}

// mergeCells appends a document's cells in order of path, the fresh in place of the old.
func mergeCells(dst []byte, old, fresh string) []byte {
	for c, rest := splitCell(fresh); c != ""; c, rest = splitCell(rest) {
		for o, after := splitCell(old); o != "" && o.path() <= c.path(); o, after = splitCell(old) {
			if o.path() < c.path() {
				dst = append(dst, o...)
			}
			old = after
		}
		dst = append(dst, c...)
	}
	return append(dst, old...)
}

// An entry of a cell starts with a byte: its kind, and these flags.
const (
	entryGuarded = 1 << (iota + 4)
	entryTagged
	entryMarked
	entryNotLast // of its field
)

// headOf is the first byte of an entry, in a cell or in a delta.
func headOf(e *crdt.Entry, last bool) byte {
	flags := flagIf(e.Guarded, entryGuarded) | flagIf(e.Tag != 0, entryTagged) |
		flagIf(len(e.CausalContext) > 0, entryMarked) | flagIf(!last, entryNotLast)
	return byte(e.Kind) | byte(flags)
}

// setHead is the inverse of headOf, for what the byte holds by itself.
func setHead(e *crdt.Entry, head byte) {
	e.Kind = crdt.Kind(head & kindMask)
	e.Guarded = head&entryGuarded != 0
}

// isJSON reports whether an entry with this head has JSON text for its value.
func isJSON(head byte) bool { return crdt.Kind(head&kindMask) == crdt.Value }

// appendCell adds a field as a cell, and reports false if it is too long for one.
func appendCell(b []byte, l label, stamp uint64, field []crdt.Entry, writers *writerList) (_ []byte, fits bool) {
	start := len(b)
	b = beginCell(b, l, stamp)
	for i := range field {
		e := &field[i]
		head := headOf(e, i == len(field)-1)
		b = appendChange(append(b, head), writers.position(e.Writer), e.Seq, e.Time)
		if head&entryTagged != 0 {
			b = wire.AppendUvarint(b, e.Tag)
		}
		if head&entryMarked != 0 {
			b = clock.AppendDots(b, e.CausalContext)
		}
		b = wire.AppendString(b, e.Value)
	}
	return b, endCell(b, start)
}

func appendChange(b []byte, writer uint32, seq clock.Seq, time int64) []byte {
	return appendThree(b, uint64(writer), uint64(seq), uint64(time))
}

// mainIncarnation is the incarnation that a record's cells belong to: the first of those that
// have the most entries.
func mainIncarnation(entries []crdt.Entry) (incarnation clock.Dot) {
	if n := len(entries); n > 0 && entries[0].Incarnation == entries[n-1].Incarnation {
		return entries[0].Incarnation
	}
	most := 0
	for start, end := 0, 0; start < len(entries); start = end {
		for end < len(entries) && entries[end].Incarnation == entries[start].Incarnation {
			end++
		}
		if end-start > most {
			incarnation, most = entries[start].Incarnation, end-start
		}
	}
	return incarnation
}

// applyCells lays a document's cells over its decoded record.
func (d *document) applyCells(cells string, m *Manifest) error {
	d.incarnation = mainIncarnation(d.entries)
	for c, rest := splitCell(cells); c != ""; c, rest = splitCell(rest) {
		if c.path() == 0 || c.path() > len(m.Paths) {
			return wire.ErrMalformed
		}
		field := crdt.Entry{Incarnation: d.incarnation, Path: m.Paths[c.path()-1]}
		at := sort.Search(len(d.entries), func(i int) bool { return crdt.CompareField(&d.entries[i], &field) >= 0 })
		at, end := d.findField(at, &field)
		stamp := c.stamp()
		if at == end {
			d.shaped = max(d.shaped, stamp) // it was added then, or earlier
		}

		kept := readLabel(string(c)).kept()
		if at+kept > end {
			return wire.ErrMalformed
		}
		for range kept {
			d.ages[at].field = stamp
			at++
		}

		r := c.entries()
		for head := byte(entryNotLast); head&entryNotLast != 0; at++ {
			if at == end {
				d.entries = slices.Insert(d.entries, at, field)
				d.ages = slices.Insert(d.ages, at, age{})
				end++
			}
			d.entries[at] = field
			d.ages[at] = age{stamp, stamp}
			head = readCellEntry(&r, &d.entries[at], m.Writers)
		}
		if err := r.Done(); err != nil {
			return err
		}
		if at < end {
			d.entries = slices.Delete(d.entries, at, end)
			d.ages = slices.Delete(d.ages, at, end)
		}
	}
	return nil
}

// readCellEntry fills in all of e but its incarnation and path, and returns its head.
func readCellEntry(r *wire.Reader, e *crdt.Entry, writers []clock.WriterID) (head byte) {
	head = r.Byte()
	setHead(e, head)
	if position := r.Uvarint(); position > uint64(len(writers)) {
		r.Fail()
	} else if position > 0 {
		e.Writer = writers[position-1]
	}
	e.Seq = clock.Seq(r.Uvarint())
	e.Time = int64(r.Uvarint())
	if head&entryTagged != 0 {
		e.Tag = r.Uvarint()
	}
	if head&entryMarked != 0 {
		e.CausalContext = clock.ReadDots(r)
	}
	e.Value = r.Text()
	if !e.WellFormed() {
		r.Fail()
	}
	return head
}

// writerList finds writers in a manifest's list. Like the list of paths it only
// grows, so a cell means the same in every later epoch.
type writerList struct {
	writers   []clock.WriterID
	positions map[clock.WriterID]uint32 // counting from 1
	// last spares most entries a look into the map.
	last         clock.WriterID
	lastPosition uint32
}

func newWriterList(writers []clock.WriterID) *writerList {
	l := &writerList{writers: slices.Clip(writers), positions: make(map[clock.WriterID]uint32, len(writers))}
	for i, w := range writers {
		l.positions[w] = uint32(i + 1)
	}
	return l
}

// position lists the writer if need be. It is 0 for the zero writer.
func (l *writerList) position(w clock.WriterID) uint32 {
	if w == 0 {
		return 0
	}
	if w != l.last {
		l.last, l.lastPosition = w, l.positions[w]
	}
	if l.lastPosition == 0 {
		l.writers = append(l.writers, w)
		l.lastPosition = uint32(len(l.writers))
		l.positions[w] = l.lastPosition
	}
	return l.lastPosition
}
