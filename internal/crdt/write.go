package crdt

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Author is who makes a change, and when.
type Author struct {
	clock.Dot
	Epoch uint64 // the number of the epoch that the writer is on; it never falls
	Time  int64  // wall clock, Unix milliseconds
}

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
	ed := s.newEditor(by)
	cells := s.cells
	switch {
	case edit.op == Delete:
		ed.endAll()
		return ed.finish(), nil
	case !s.Exists():
		ed.create(edit.Claim && edit.op != Increment)
	case edit.op == Put && edit.Claim:
		ed.guardRemovals = true // the old life stays on show until the new one can be
		ed.endAll()
		ed.create(true)
		cells = nil
	case edit.op == Patch && edit.Claim:
		ed.claimFields()
	}
	if edit.op == Put {
		ed.put(edit.fields, cells)
	} else if err := ed.patch("", edit.fields, cells); err != nil {
		return nil, err
	}
	return ed.finish(), nil
}

// editor gathers the entries of one change. What it does to lives is here; to
// fields, in write_field.go; and to counters, in write_counter.go.
type editor struct {
	*State
	by   Author
	into clock.Dot // the life that takes new values
	out  []Entry

	guardValues, guardRemovals bool
	claimsFields               bool
}

func (s *State) newEditor(by Author) *editor {
	ed := &editor{State: s, by: by}
	if s.Exists() {
		ed.into = s.roots[0].id
	}
	// Once a writer has seen a claim lose, that claim must not come back merely
	// because this write, or a later one, lets go of the winner.
	for i := range s.lives {
		if l := &s.lives[i]; l.fate == lost && !l.judged {
			ed.emit(Entry{Life: l.id, Kind: Lost, Time: by.Time}, false)
		}
	}
	return ed
}

func (ed *editor) emit(e Entry, guarded bool) {
	e.Writer, e.Seq, e.Guarded = ed.by.Writer, ed.by.Seq, guarded
	if guarded {
		e.Tag |= uint64(e.Seq)
	}
	ed.out = append(ed.out, e)
}

// finish joins what the change wrote to one slot twice.
func (ed *editor) finish() []Entry {
	out := Squash(ed.out)
	for i := range out {
		ed.shedMarks(&out[i])
	}
	return out
}

// bear starts a life, ranked after those that the writer has seen.
func (ed *editor) bear(b birth, marks markSet) {
	at := ed.by.Time
	for i := range ed.lives {
		if born := ed.lives[i].born; born != nil {
			at = max(at, born.Time+1)
		}
	}
	b.epoch, ed.into = ed.by.Epoch, ed.by.Dot
	ed.emit(Entry{Life: ed.into, Kind: Birth, Time: at, Value: b.encode(), Marks: marks.list()}, false)
}

func (ed *editor) create(claim bool) {
	ends := markSet{}
	for i := range ed.entries {
		if e := &ed.entries[i]; (e.Kind == End || e.Kind == Lost) && e.Writer != ed.by.Writer {
			ends.add(e.Dot())
		}
	}
	ed.bear(birth{claim: claim}, ends)
}

func (ed *editor) claimFields() {
	seen := markSet{}
	for i := range ed.lives {
		if l := &ed.lives[i]; l.isPatch() || l.born == nil {
			seen.add(l.id)
		}
	}
	ed.bear(birth{claim: true, parent: ed.into}, seen)
	ed.guardRemovals, ed.claimsFields = true, true
}

// endAll ends every standing life, and takes away what it sees of each.
func (ed *editor) endAll() {
	for k := range ed.lives {
		l := &ed.lives[k]
		if l.fate != standing {
			continue
		}
		seen, counted := markSet{}, 0
		for i := l.lo; i < l.hi; i++ {
			e := &ed.entries[i]
			seen.add(e.Dot())
			if e.Kind == Tally && ed.isCell(i) && i >= counted {
				var lo int
				lo, counted = ed.field(i)
				ed.take(e, ed.totals(lo, counted))
			}
		}
		ed.emit(Entry{Life: l.id, Kind: End, Time: ed.by.Time, Marks: seen.list()}, ed.guardRemovals)
	}
}
