package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Numbers keep their digits, so a put of 1.50 over 1.5 must show. But a JSON library does as much to
// fields that its caller never touched, so the put must not race other writes to the field either.
// It leaves a note on the value instead, which changes how that is shown, and nothing else.

// Spelling is the kind of such a note. It shares its number with Close, which has no path.
// Its causal context is the value that it respells, and is empty for increments alone. A
// writer's later note in a field replaces its earlier ones.
const Spelling = Close

// spelling is the detail of a note.
type spelling struct {
	added amount // to the value, when it was respelt
	// apart says that increments were in conflict with the value. They stay so, however it is spelt, until format 10.
	apart bool
	text  string
}

func (d spelling) encode() string {
	return string(wire.AppendBool(d.added.append(nil), d.apart)) + d.text
}

func spellingOf(note *Entry) spelling {
	r := wire.NewReader(note.Value)
	return spelling{readAmount(r), r.Bool(), r.Rest()}
}

// respell makes a leaf show a text that has the same value.
func (ed *editor) respell(shown *leaf, text string) {
	note := Entry{Incarnation: shown.from.Incarnation, Path: shown.path, Kind: Spelling, Time: ed.by.Time}
	note.Value = spelling{shown.added, ed.isApart(shown), text}.encode()
	if target := shown.target(); target != (clock.Dot{}) {
		note.CausalContext = []clock.Dot{target}
	}
	if seen := ed.noteOn(shown.path, shown.target()); seen != nil {
		note.Time = max(note.Time, seen.Time+1)
	}
	ed.emit(note)
}

// respellAsInteger is for the formats before 10. It readies a whole number such as 12.0 to be added to. A note races nothing, where a set of 12 would.
func (ed *editor) respellAsInteger(shown *leaf) (n int64, ok bool) {
	whole := asInteger(shown.text)
	if n, ok = integer(whole); !ok || ed.isApart(shown) {
		return 0, false
	}
	ed.respell(shown, whole)
	return n, true
}

// isApart reports that increments are in conflict with a leaf.
func (ed *editor) isApart(shown *leaf) bool {
	return shown.added.count == 0 && slices.ContainsFunc(ed.cellsAt(shown.path), func(c cell) bool { return c.Kind == Shard })
}

// target names what a note on the leaf respells.
func (l *leaf) target() clock.Dot {
	if l.form == formCount {
		return clock.Dot{}
	}
	return l.from.Dot()
}

func targetOf(note *Entry) (target clock.Dot) {
	if len(note.CausalContext) > 0 {
		target = note.CausalContext[0]
	}
	return target
}

// notesIn returns each writer's last note that is in force, in the field that starts at lo.
func (s *State) notesIn(lo int) (notes []*Entry) {
	for i := lo; i < len(s.entries) && s.entries[i].Kind == Spelling && CompareField(&s.entries[lo], &s.entries[i]) == 0; i++ {
		if s.inForce(i) {
			notes = keepLatest(notes, &s.entries[i])
		}
	}
	return notes
}

// noteOn returns the latest note on one of the document's values, or nil.
func (s *State) noteOn(p Path, target clock.Dot) (latest *Entry) {
	for _, l := range s.roots {
		lo, _ := s.slot(&Entry{Incarnation: l.id, Path: p})
		if lo == l.hi || s.entries[lo].Path != p {
			continue
		}
		for _, note := range s.notesIn(lo) {
			if s.copies.areOne(p, targetOf(note), target) && later(note, latest) {
				latest = note
			}
		}
	}
	return latest
}

// respellCounters is for the formats before 10. It lets increments add to a value such as 1.0, if it has been respelt. Somebody may have seen it as 1.
func (s *State) respellCounters() {
	isCounter := map[Path]bool{}
	for _, c := range s.cells {
		if c.Kind == Shard {
			isCounter[c.Path] = true
		}
	}
	for i, c := range s.cells {
		if c.Kind != Value || c.Value == "" || !isCounter[c.Path] {
			continue
		}
		if note := s.noteOn(c.Path, c.Dot()); note != nil && !spellingOf(note).apart {
			whole := *c.Entry
			whole.Value = asInteger(c.Value)
			s.cells[i].Entry = &whole
		}
	}
}

// respellLeaves applies the notes, to the values that have had nothing added since.
func (s *State) respellLeaves() {
	for i := range s.leaves {
		l := &s.leaves[i]
		if l.form == formObject {
			continue
		}
		if note := s.noteOn(l.path, l.target()); note != nil && spellingOf(note).added == l.added {
			l.text, l.valuePointer, l.note = spellingOf(note).text, 0, note
		}
	}
}

// keepNotes keeps the latest note on each value that is left in the field from lo to hi, or is yet to come.
func (f *folder) keepNotes(lo, hi int) {
	notes := f.notesIn(lo)
	for _, note := range notes {
		target := targetOf(note)
		needed := !f.at.Covers(target) || target == clock.Dot{}
		for i := lo; i < hi && !needed; i++ {
			needed = f.entries[i].Kind == Value && f.entries[i].Dot() == target && (f.isLive(i) || f.status[i].verdict == Waits)
		}
		if needed && !slices.ContainsFunc(notes, func(other *Entry) bool { return targetOf(other) == target && later(other, note) }) {
			f.keep(withoutWitness(*note))
		}
	}
}
