package snapshot

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// cellEdit is a cell that is yet to be encoded.
type cellEdit struct {
	label   label
	entries []crdt.Entry
}

// amend works out f.amended: the cells that give the current old document these
// entries. It reports false if that takes a new record.
func (f *folder) amend(entries []crdt.Entry) bool {
	if !f.findEdits(entries) {
		return false
	}
	slices.SortFunc(f.edits, func(a, b cellEdit) int { return cmp.Compare(a.label.path(), b.label.path()) })
	f.fresh = f.fresh[:0]
	for _, edit := range f.edits {
		var fits bool
		f.fresh, fits = appendCell(f.fresh, edit.label, f.child.Number, edit.entries, f.writers)
		if !fits || len(f.fresh) > maxDocCellBytes {
			return false
		}
	}
	f.amended = mergeCells(f.amended[:0], f.currentCells(), column.StringOf(f.fresh))
	return len(f.amended) <= maxDocCellBytes
}

// findEdits lists in f.edits the fields that differ from the old document's. It
// reports false if one has gone, or cannot be a cell.
func (f *folder) findEdits(entries []crdt.Entry) bool {
	old := &f.old
	f.edits = f.edits[:0]
	from := 0 // the first old entry that has not been matched
	for start, end := 0, 0; start < len(entries); start = end {
		same := sameFields(old.entries[from:], entries[start:])
		if from, start = from+same, start+same; start == len(entries) {
			break
		}
		end = fieldEnd(entries, start)
		at, to := old.findField(from, &entries[start])
		if at != from {
			return false
		}
		from = to
		was, field := old.entries[at:to], entries[start:end]
		same = samePrefix(was, field)
		// Only the record's own entries can be kept, and a cell has at least one.
		kept := 0
		for kept < min(same, len(field)-1, maxKept) && old.ages[at+kept].value <= old.stamp {
			kept++
		}
		path := f.list.of(old.key).find(field[0].Path)
		if path == 0 || field[0].Incarnation != old.incarnation || f.hasLong(was[kept:]) || f.hasLong(field[kept:]) {
			return false
		}
		f.edits = append(f.edits, cellEdit{labelOf(path, kept), field[kept:]})
	}
	return from == len(old.entries)
}

// sameFields counts the leading entries of two lists that make up fields in which they do not differ.
func sameFields(a, b []crdt.Entry) int {
	n := 0
	for n < min(len(a), len(b)) && isInField(&a[n], &b[n]) && sameInField(&a[n], &b[n]) {
		n++
	}
	goesOn := func(list []crdt.Entry) bool { return n < len(list) && isInField(&list[n], &list[n-1]) }
	for n > 0 && (goesOn(a) || goesOn(b)) {
		n--
	}
	return n
}

func (f *folder) hasLong(field []crdt.Entry) bool {
	for i := range field {
		if field[i].ValuePointer != 0 || f.layout.isLong(&field[i]) {
			return true
		}
	}
	return false
}
