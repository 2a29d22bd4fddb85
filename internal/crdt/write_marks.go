package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A slot keeps the marks of all its writer's changes, so in a field that
// everyone writes each value would come to name every other writer. Most of those
// marks are spent: what they name has since been overwritten by its own writer,
// or folded away. So a value may name the earlier entry of its own slot. That
// replaces the entry's marks too (see [join]), and the value repeats only those
// that are not spent.
//
// Only the writer may do this, as part of a change. If each replica dropped the
// marks that it found spent, two could fold different snapshots from one cut.
//
// A replica that has the new value, and not yet the change that spent a mark,
// lists the mark's target as a conflict until that change comes.

// fewSpentMarks is how many are not worth shedding. A field that a handful of
// depots write therefore never sheds any.
const fewSpentMarks = 8

// shedMarks has a new entry replace the marks in its slot, if most are spent.
func (ed *editor) shedMarks(e *Entry) {
	if e.Kind.class() != Value || e.Guarded {
		return
	}
	i, ok := ed.slot(e)
	if !ok {
		return
	}
	old := &ed.entries[i]
	// Naming a guarded entry of its own writer's names the slot's earlier ones too.
	if covers(e.Marks, clock.Dot{Writer: e.Writer}) {
		e.Marks = joinMarks(old.Marks, e.Marks)
		return
	}
	if e.Kind != Value || len(old.Marks) <= fewSpentMarks {
		return
	}
	lo, hi := ed.field(i)
	// A guarded entry may yet come into force, and must not be named by accident.
	if slices.ContainsFunc(ed.entries[lo:hi], func(e Entry) bool { return e.Guarded && e.Writer == old.Writer }) {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(old.Marks), func(m clock.Dot) bool { return ed.spent(m, old) })
	if spent := len(old.Marks) - len(kept); spent > max(fewSpentMarks, len(kept)) {
		e.Marks = joinMarks(joinMarks(kept, []clock.Dot{old.Dot()}), e.Marks)
	}
}

// spent reports whether a mark of in's has nothing left to replace.
func (ed *editor) spent(m clock.Dot, in *Entry) bool {
	first := Entry{Life: in.Life, Path: in.Path, Kind: Value, Writer: m.Writer}
	i, _ := ed.slot(&first)
	for _, e := range ed.entries[i:] {
		if e.Writer != m.Writer || e.Kind.class() != Value || CompareField(&e, in) != 0 {
			break
		}
		if e.Seq <= m.Seq {
			return false
		}
	}
	return ed.known.Covers(m)
}

// markSet gathers an entry's marks: the highest change of each writer, other than a fold.
type markSet clock.Vector

func (m markSet) add(d clock.Dot) {
	if d.Writer != 0 {
		clock.Vector(m).Raise(d)
	}
}

func (m markSet) list() []clock.Dot {
	if len(m) == 0 {
		return nil
	}
	return clock.Vector(m).Dots()
}
