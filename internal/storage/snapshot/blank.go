package snapshot

import (
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// A cell hides the record's value, but in format 8 that value stays in the record, and so goes to every new
// depot and backup. From format 9 on, a block's hash is of its records with each hidden value *blanked*: its
// bytes are zero. Nothing moves, so a block's size and boundaries are as they were.
//
// To write the records again for that would undo what cells gain. So only the hash is worked out afresh, and the
// stored part is marked [block.unblanked]. It is blanked whenever it is sent whole, checked or moved. See journal 130.

// blanker's memory serves one block after another.
type blanker struct {
	slots slots
	// hides has, for the path of each of a document's cells, which of the record's entries in that field is the next
	// to be hidden, counting from 1. It is zero for other paths.
	hides *[1 << labelPathBits]uint8
}

// blank blanks a block's records, and reports whether that has changed any.
func (b *blanker) blank(hot []byte, cells string, paths []crdt.Path) (changed bool) {
	if b.hides == nil {
		b.hides = new([1 << labelPathBits]uint8)
	}
	r := bodyReader{body: column.StringOf(hot)}
	for cells != "" && r.at < len(hot) {
		at := r.record()
		var ofDoc string
		if ofDoc, cells = splitDoc(cells); ofDoc != "" && b.blankBody(hot[at.start:at.end], ofDoc, paths) {
			changed = true
		}
	}
	return changed
}

func (b *blanker) blankBody(body []byte, cells string, paths []crdt.Path) (changed bool) {
	var few [16]label
	labels := few[:0]
	for c, rest := splitCell(cells); c != ""; c, rest = splitCell(rest) {
		if l := readLabel(string(c)); l.path() > 0 && l.path() <= len(paths) {
			labels, b.hides[l.path()] = append(labels, l), uint8(l.kept()+1)
		}
	}
	if b.slots.readSome(column.StringOf(body), b.hides) > 1 {
		b.slots.read(column.StringOf(body)) // to find the main one
	}
	for _, e := range b.slots.main() {
		for i := 0; e.listed == 0 && e.path.start < e.path.end && i < len(labels); i++ {
			if string(body[e.path.start:e.path.end]) == string(paths[labels[i].path()-1]) {
				e.listed = int32(labels[i].path())
			}
		}
		if next := b.hides[e.listed]; next > 1 {
			b.hides[e.listed]--
		} else if value := body[e.value.start:e.value.end]; next == 1 && !isBlank(column.StringOf(value)) {
			changed = true
			clear(value)
		}
	}
	for _, l := range labels {
		b.hides[l.path()] = 0
	}
	return changed
}

func isBlank(value string) bool {
	for i := range len(value) {
		if value[i] != 0 {
			return false
		}
	}
	return true
}

// hidesMore reports whether some fresh cell of a document may hide what its old ones did not.
func hidesMore(old, fresh string) bool {
	for c, rest := splitCell(fresh); c != ""; c, rest = splitCell(rest) {
		o, after := splitCell(old)
		for o != "" && o.path() < c.path() {
			o, after = splitCell(after)
		}
		if o == "" || readLabel(string(o)) != readLabel(string(c)) {
			return true
		}
		old = after
	}
	return false
}

// blanked returns the first block's records as they are hashed. They last until the next call.
func (r *reader) blanked(blocks []block) (string, error) {
	hot, err := r.recordsOf(blocks)
	if err != nil || !blocks[0].unblanked {
		return hot, err
	}
	cells, err := r.cellsOf(blocks)
	r.blankRoom = append(emptied(r.blankRoom), hot...)
	r.blanker.blank(r.blankRoom, cells, r.paths)
	return column.StringOf(r.blankRoom), err
}
