package crdt

import (
	"fmt"
	"slices"
)

// increment adds to the writer's tally at p, where shown is what the field shows.
func (ed *editor) increment(p Path, f *field, old []int, shown *leaf) error {
	var err error
	if shown != nil {
		if n, ok := integer(shown.text); ok && !oneIncrement(n).plus(f.added).fitsInt64() {
			err = ErrOverflow
		} else if !ok && shown.added.count > 0 {
			err = ErrOverflow // concurrent increments have passed the limit already
		} else if !ok {
			err = ErrNotCounter
		}
	}
	tally := Entry{Life: ed.into, Path: p, Kind: Tally, Writer: ed.by.Writer, Tag: ed.by.Epoch, Time: ed.after(old)}
	sum := f.added
	switch {
	case ed.guardValues && err == ErrNotCounter:
		ed.overwrite(p, &field{text: f.text}, old)
		return nil
	case ed.guardValues:
		tally.Tag = retryEra
	case err != nil:
		return fmt.Errorf("%w: %s", err, p.Pointer())
	default:
		if i, ok := ed.slot(&tally); ok {
			sum = sum.plus(total(&ed.entries[i]))
		}
	}
	// A quarantine entry shows one value a field, so the writer's own beaten
	// values must not outlive this: they would be hidden behind the tally.
	ed.remove(slices.DeleteFunc(slices.Clone(old), func(i int) bool {
		e := &ed.entries[i]
		_, isInteger := integer(e.Value)
		return e.Writer != ed.by.Writer || e.Kind == Absent || e.Path == p && (e.Kind == Tally || isInteger)
	}))
	tally.Value = string(sum.append(nil))
	ed.emit(tally, ed.guardValues)
	return nil
}

func increments(fields []field) bool {
	return slices.ContainsFunc(fields, func(f field) bool { return f.form == formCount || increments(f.members) })
}

func (ed *editor) take(in *Entry, rs readings) {
	ed.emit(Entry{Life: in.Life, Path: in.Path, Kind: Take, Time: ed.by.Time, Value: rs.encode()}, ed.guardRemovals)
}
