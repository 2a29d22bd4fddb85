package merge

import (
	"fmt"
	"slices"

	"tideline/internal/clock"
)

// Author is who makes a change, and when.
type Author struct {
	clock.Dot
	Epoch uint64 // the number of the epoch that the writer is on; it never falls
	Time  int64  // wall clock, Unix milliseconds
}

// A field is hot while this many other writers have values in it that are this
// fresh. Naming them all in every write would swamp the links, so a write to a
// hot field names none, and they stay listed as conflicts until it is quiet.
const (
	hotWriters = 16
	hotMillis  = 2000
)

// Create returns the entries of a new document, for the first epoch.
func Create(doc []byte, birth clock.Dot, timeMs int64) ([]Entry, error) {
	edit, err := ParseEdit(Put, doc)
	if err != nil {
		return nil, err
	}
	cut := clock.Vector{birth.Writer: birth.Seq}
	entries, err := Resolve(nil, cut).Write(edit, Author{Dot: birth, Time: timeMs})
	return Fold(entries, cut, nil), err
}

// Write returns the entries that make an edit, in slot order. Joined with the
// state's own they show exactly the edit applied to what the state showed.
func (s *State) Write(edit Edit, by Author) ([]Entry, error) {
	w := s.newWriter(by)
	cells := s.cells
	switch {
	case edit.op == Delete:
		w.endAll()
		return w.finish(), nil
	case !s.Exists():
		w.create(edit.Claim && edit.op != Increment)
	case edit.op == Put && edit.Claim:
		w.guardRemovals = true // the old life stays on show until the new one can be
		w.endAll()
		w.create(true)
		cells = nil
	case edit.op == Patch && edit.Claim:
		w.claimFields()
	}
	if edit.op == Put {
		w.put(edit.fields, cells)
	} else if err := w.patch("", edit.fields, cells); err != nil {
		return nil, err
	}
	return w.finish(), nil
}

// writer gathers the entries of one change.
type writer struct {
	*State
	by   Author
	into clock.Dot // the life that takes new values
	out  []Entry

	guardValues, guardRemovals bool
	claimsFields               bool
}

func (s *State) newWriter(by Author) *writer {
	w := &writer{State: s, by: by}
	if s.Exists() {
		w.into = s.roots[0].id
	}
	// Once a writer has seen a claim lose, that claim must not come back merely
	// because this write, or a later one, lets go of the winner.
	for i := range s.lives {
		if l := &s.lives[i]; l.fate == lost && !l.judged {
			w.emit(Entry{Life: l.id, Kind: Lost, Time: by.Time}, false)
		}
	}
	return w
}

func (w *writer) emit(e Entry, guarded bool) {
	e.Writer, e.Seq, e.Guarded = w.by.Writer, w.by.Seq, guarded
	if guarded {
		e.Tag |= uint64(e.Seq)
	}
	w.out = append(w.out, e)
}

// finish joins what the change wrote to one slot twice.
func (w *writer) finish() []Entry { return Squash(w.out) }

// bear starts a life, ranked after those that the writer has seen.
func (w *writer) bear(b birth, marks marksOf) {
	at := w.by.Time
	for i := range w.lives {
		if born := w.lives[i].born; born != nil {
			at = max(at, born.Time+1)
		}
	}
	b.epoch, w.into = w.by.Epoch, w.by.Dot
	w.emit(Entry{Life: w.into, Kind: Birth, Time: at, Value: b.encode(), Marks: marks.list()}, false)
}

func (w *writer) create(claim bool) {
	ends := marksOf{}
	for i := range w.entries {
		if e := &w.entries[i]; (e.Kind == End || e.Kind == Lost) && e.Writer != w.by.Writer {
			ends.add(e.Dot())
		}
	}
	w.bear(birth{claim: claim}, ends)
}

func (w *writer) claimFields() {
	seen := marksOf{}
	for i := range w.lives {
		if l := &w.lives[i]; l.isPatch() || l.born == nil {
			seen.add(l.id)
		}
	}
	w.bear(birth{claim: true, parent: w.into}, seen)
	w.guardRemovals, w.claimsFields = true, true
}

// endAll ends every standing life, and takes away what it sees of each.
func (w *writer) endAll() {
	for k := range w.lives {
		l := &w.lives[k]
		if l.fate != standing {
			continue
		}
		seen, counted := marksOf{}, 0
		for i := l.lo; i < l.hi; i++ {
			e := &w.entries[i]
			seen.add(e.Dot())
			if e.Kind == Tally && w.isCell(i) && i >= counted {
				var lo int
				lo, counted = w.field(i)
				w.take(e, w.totals(lo, counted))
			}
		}
		w.emit(Entry{Life: l.id, Kind: End, Time: w.by.Time, Marks: seen.list()}, w.guardRemovals)
	}
}

func (w *writer) take(in *Entry, rs readings) {
	w.emit(Entry{Life: in.Life, Path: in.Path, Kind: Take, Time: w.by.Time, Value: rs.encode()}, w.guardRemovals)
}

// put replaces the whole document, field by field.
func (w *writer) put(fields []field, cells []int) {
	var leftOut []int
	for i := range fields {
		p := Path("").Member(fields[i].name)
		for len(cells) > 0 && w.entries[cells[0]].Path < p {
			leftOut, cells = append(leftOut, cells[0]), cells[1:]
		}
		old := w.within(cells, p)
		w.overwrite(p, &fields[i], old)
		cells = cells[len(old):]
	}
	w.remove(append(leftOut, cells...))
}

// patch merges fields into the object at parent, beneath which cells lie.
func (w *writer) patch(parent Path, fields []field, cells []int) error {
	for i := range fields {
		f := &fields[i]
		p := parent.Member(f.name)
		old := w.within(cells, p)
		var shown *leaf
		if len(old) > 0 {
			shown = w.shown(p)
		}
		var err error
		switch {
		case f.form == formCount:
			err = w.increment(p, f, old, shown)
		case f.form != formObject:
			w.overwrite(p, f, old)
		case shown != nil && shown.form == formObject:
			at, beneath := w.split(old, p)
			// Values that the object has beaten go now, or removing its latest
			// member could bring one of them back.
			if len(at) == 0 || slices.ContainsFunc(at, func(i int) bool { return w.entries[i].Kind != Object }) {
				w.overwrite(p, &field{form: formObject}, at)
			}
			err = w.patch(p, f.members, beneath)
		case shown != nil && !w.guardValues && increments(f.members):
			err = fmt.Errorf("%w: %s is not an object", ErrNotCounter, p.Pointer())
		default:
			w.overwrite(p, &field{form: formObject}, old)
			err = w.patch(p, f.members, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func increments(fields []field) bool {
	return slices.ContainsFunc(fields, func(f field) bool { return f.form == formCount || increments(f.members) })
}

// overwrite puts f at p in place of the old cells.
func (w *writer) overwrite(p Path, f *field, old []int) {
	at := w.after(old)
	if f.form != formValue || !w.hot(p, old) {
		w.remove(old)
	}
	w.set(p, f, at)
}

func (w *writer) set(p Path, f *field, at int64) {
	e := Entry{Life: w.into, Path: p, Kind: Value, Time: at, Value: f.text}
	switch f.form {
	case formAbsent:
		if !w.claimsFields {
			return
		}
		e.Kind, e.Value = Absent, ""
	case formObject:
		e.Kind, e.Value = Object, ""
	}
	w.emit(e, w.guardValues)
	for i := range f.members {
		w.set(p.Member(f.members[i].name), &f.members[i], at)
	}
}

// after is a timestamp that beats the cells. Only this field is dragged along by
// a wrong clock. A writer's own later change wins a tie, so that writing more
// than once a millisecond does not run ahead of the wall clock.
func (w *writer) after(cells []int) int64 {
	at := w.by.Time
	for _, i := range cells {
		if e := &w.entries[i]; e.Writer == w.by.Writer || e.Kind == Tally {
			at = max(at, e.Time)
		} else {
			at = max(at, e.Time+1)
		}
	}
	return at
}

func (w *writer) hot(p Path, cells []int) bool {
	if len(cells) < hotWriters || w.guardRemovals {
		return false
	}
	fresh := 0
	for _, i := range cells {
		e := &w.entries[i]
		if e.Kind != Value || e.Path != p || w.life(e.Life).isPatch() {
			return false
		}
		if age := w.by.Time - e.Time; e.Writer != w.by.Writer && -hotMillis < age && age < hotMillis {
			fresh++
		}
	}
	return fresh >= hotWriters
}

// remove replaces cells, which hold all that is live in their fields.
func (w *writer) remove(cells []int) {
	for len(cells) > 0 {
		first := &w.entries[cells[0]]
		lo, hi := w.field(cells[0])
		var marks []clock.Dot
		values, tallies := false, false
		for ; len(cells) > 0 && lo <= cells[0] && cells[0] < hi; cells = cells[1:] {
			e := &w.entries[cells[0]]
			if e.Kind == Tally {
				tallies = true
				continue
			}
			values = true
			if n := len(marks) - 1; n >= 0 && marks[n].Writer == e.Writer {
				marks[n].Seq = max(marks[n].Seq, e.Seq)
			} else if e.Writer != w.by.Writer || e.Guarded || w.guardRemovals { // else its slot is reused
				marks = append(marks, e.Dot())
			}
		}
		if values {
			w.emit(Entry{Life: first.Life, Path: first.Path, Kind: Removal, Time: w.by.Time, Marks: marks}, w.guardRemovals)
		}
		if tallies {
			w.take(first, w.totals(lo, hi))
		}
	}
}

func (w *writer) increment(p Path, f *field, old []int, shown *leaf) error {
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
	tally := Entry{Life: w.into, Path: p, Kind: Tally, Writer: w.by.Writer, Tag: w.by.Epoch, Time: w.after(old)}
	sum := f.added
	switch {
	case w.guardValues && err == ErrNotCounter:
		w.overwrite(p, &field{text: f.text}, old)
		return nil
	case w.guardValues:
		tally.Tag = retryEra
	case err != nil:
		return fmt.Errorf("%w: %s", err, p.Pointer())
	default:
		if i, ok := slices.BinarySearchFunc(w.entries, &tally, func(e Entry, t *Entry) int { return CompareSlot(&e, t) }); ok {
			sum = sum.plus(total(&w.entries[i]))
		}
	}
	// A quarantine entry shows one value a field, so the writer's own beaten
	// values must not outlive this: they would be hidden behind the tally.
	w.remove(slices.DeleteFunc(slices.Clone(old), func(i int) bool {
		e := &w.entries[i]
		_, isInteger := integer(e.Value)
		return e.Writer != w.by.Writer || e.Kind == Absent || e.Path == p && (e.Kind == Tally || isInteger)
	}))
	tally.Value = string(sum.append(nil))
	w.emit(tally, w.guardValues)
	return nil
}
