package crdt

import (
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A field is hot while this many other writers have values in it that are this
// fresh. Naming them all in every write would swamp the links, so a write to a
// hot field names none, and they stay listed as conflicts until it is quiet.
const (
	hotWriters = 16
	hotMillis  = 2000
)

// put replaces the whole document, field by field.
func (ed *editor) put(fields []field, cells []int) {
	var leftOut []int
	for i := range fields {
		p := Path("").Member(fields[i].name)
		for len(cells) > 0 && ed.entries[cells[0]].Path < p {
			leftOut, cells = append(leftOut, cells[0]), cells[1:]
		}
		old := ed.within(cells, p)
		ed.overwrite(p, &fields[i], old)
		cells = cells[len(old):]
	}
	ed.remove(append(leftOut, cells...))
}

// patch merges fields into the object at parent, beneath which cells lie.
func (ed *editor) patch(parent Path, fields []field, cells []int) error {
	for i := range fields {
		f := &fields[i]
		p := parent.Member(f.name)
		old := ed.within(cells, p)
		var shown *leaf
		if len(old) > 0 {
			shown = ed.shown(p)
		}
		var err error
		switch {
		case f.form == formCount:
			err = ed.increment(p, f, old, shown)
		case f.form != formObject:
			ed.overwrite(p, f, old)
		case shown != nil && shown.form == formObject:
			at, beneath := ed.split(old, p)
			// Values that the object has beaten go now, or removing its latest
			// member could bring one of them back.
			if len(at) == 0 || slices.ContainsFunc(at, func(i int) bool { return ed.entries[i].Kind != Object }) {
				ed.overwrite(p, &field{form: formObject}, at)
			}
			err = ed.patch(p, f.members, beneath)
		case shown != nil && !ed.guardValues && increments(f.members):
			err = fmt.Errorf("%w: %s is not an object", ErrNotCounter, p.Pointer())
		default:
			ed.overwrite(p, &field{form: formObject}, old)
			err = ed.patch(p, f.members, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// overwrite puts f at p in place of the old cells.
func (ed *editor) overwrite(p Path, f *field, old []int) {
	at := ed.after(old)
	if f.form != formValue || !ed.hot(p, old) {
		ed.remove(old)
	}
	ed.set(p, f, at)
}

func (ed *editor) set(p Path, f *field, at int64) {
	e := Entry{Life: ed.into, Path: p, Kind: Value, Time: at, Value: f.text}
	switch f.form {
	case formAbsent:
		if !ed.claimsFields {
			return
		}
		e.Kind, e.Value = Absent, ""
	case formObject:
		e.Kind, e.Value = Object, ""
	}
	ed.emit(e, ed.guardValues)
	for i := range f.members {
		ed.set(p.Member(f.members[i].name), &f.members[i], at)
	}
}

// after is a timestamp that beats the cells. Only this field is dragged along by
// a wrong clock. A writer's own later change wins a tie, so that writing more
// than once a millisecond does not run ahead of the wall clock.
func (ed *editor) after(cells []int) int64 {
	at := ed.by.Time
	for _, i := range cells {
		if e := &ed.entries[i]; e.Writer == ed.by.Writer || e.Kind == Tally {
			at = max(at, e.Time)
		} else {
			at = max(at, e.Time+1)
		}
	}
	return at
}

func (ed *editor) hot(p Path, cells []int) bool {
	if len(cells) < hotWriters || ed.guardRemovals {
		return false
	}
	fresh := 0
	for _, i := range cells {
		e := &ed.entries[i]
		if e.Kind != Value || e.Path != p || ed.life(e.Life).isPatch() {
			return false
		}
		if age := ed.by.Time - e.Time; e.Writer != ed.by.Writer && -hotMillis < age && age < hotMillis {
			fresh++
		}
	}
	return fresh >= hotWriters
}

// remove replaces cells, which hold all that is live in their fields.
func (ed *editor) remove(cells []int) {
	for len(cells) > 0 {
		first := &ed.entries[cells[0]]
		lo, hi := ed.field(cells[0])
		var marks []clock.Dot
		values, tallies := false, false
		for ; len(cells) > 0 && lo <= cells[0] && cells[0] < hi; cells = cells[1:] {
			e := &ed.entries[cells[0]]
			if e.Kind == Tally {
				tallies = true
				continue
			}
			values = true
			if n := len(marks) - 1; n >= 0 && marks[n].Writer == e.Writer {
				marks[n].Seq = max(marks[n].Seq, e.Seq)
			} else if e.Writer != ed.by.Writer || e.Guarded || ed.guardRemovals { // else its slot is reused
				marks = append(marks, e.Dot())
			}
		}
		if values {
			ed.emit(Entry{Life: first.Life, Path: first.Path, Kind: Removal, Time: ed.by.Time, Marks: marks}, ed.guardRemovals)
		}
		if tallies {
			ed.take(first, ed.totals(lo, hi))
		}
	}
}
