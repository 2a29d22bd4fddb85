package merge

import (
	"cmp"
	"slices"

	"tideline/internal/clock"
	"tideline/internal/wire"
)

// retry is the detail of a Retry entry. The retries of one quarantine entry form
// a chain, and of several that follow the same link only the first takes effect.
// Everything that a retry writes is guarded, its discard too, so a repeat leaves
// no trace, and values that only the repeat had seen stay in quarantine.
type retry struct {
	holder  clock.WriterID // whose values
	follows clock.Dot      // the last retry of them that the writer knew of
	final   bool
}

func (r retry) encode() string {
	return string(wire.AppendBool(r.follows.Append(wire.AppendUint64(nil, uint64(r.holder))), r.final))
}

func decodeRetry(s string) retry {
	r := wire.NewReader(s)
	return retry{clock.WriterID(r.Uint64()), clock.ReadDot(r), r.Bool()}
}

// chains returns, for each holder in the life, the last retry that took effect,
// and the retries that did not.
func (s *State) chains(l *life) (last map[clock.WriterID]*Entry, repeats []clock.Dot) {
	var all []*Entry
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Retry; i++ {
		if s.entries[i].Kind == Retry {
			all = append(all, &s.entries[i])
		}
	}
	if len(all) == 0 {
		return nil, nil
	}
	slices.SortFunc(all, func(a, b *Entry) int {
		return cmp.Or(compareTrueFirst(decodeRetry(a.Value).final, decodeRetry(b.Value).final),
			cmp.Compare(a.Time, b.Time), a.Dot().Compare(b.Dot()))
	})
	last = map[clock.WriterID]*Entry{}
	for _, e := range all {
		r := decodeRetry(e.Value)
		if prev := last[r.holder]; prev == nil && r.follows == (clock.Dot{}) || prev != nil && r.follows == prev.Dot() {
			last[r.holder] = e
		} else {
			repeats = append(repeats, e.Dot())
		}
	}
	return last, repeats
}

func (s *State) repeatedRetries() map[clock.Dot]bool {
	repeated := map[clock.Dot]bool{}
	for i := range s.lives {
		_, repeats := s.chains(&s.lives[i])
		for _, d := range repeats {
			repeated[d] = true
		}
	}
	return repeated
}

// retries keeps the end of each chain for ever, in some fifty bytes: a depot
// that retried the same entry may come back after any length of time.
func (f *folder) retries(l *life) {
	last, _ := f.chains(l)
	for holder, e := range last { // Fold sorts them
		kept := *e
		kept.Value = retry{holder: holder, final: true}.encode()
		f.out = append(f.out, kept)
	}
}

// Discard returns the entries that drop a quarantine entry of this state.
func (s *State) Discard(h *Held, by Author) []Entry {
	ed := s.newEditor(by)
	ed.discard(h)
	if h.Reason == Orphaned && h.Writer == h.Life.Writer && s.life(h.Life).early {
		ed.link(h) // no removal can name the birth, so this is a retry of nothing
	}
	return ed.finish()
}

// Retry returns the entries that write a quarantine entry afresh, as a patch
// and increments, and drop it. Far values must be loaded.
func (s *State) Retry(h *Held, by Author) []Entry {
	ed := s.newEditor(by)
	ed.guardValues, ed.guardRemovals = true, true
	ed.discard(h)
	ed.link(h)
	if !s.Exists() {
		ed.create(false)
	}
	body, _ := fieldsOf("", slices.DeleteFunc(slices.Clone(h.leaves), func(l leaf) bool { return l.beaten }))
	if err := ed.patch("", body, s.cells); err != nil {
		panic("merge: a retry replaces what it cannot add to, yet: " + err.Error())
	}
	return ed.finish()
}

// fieldsOf turns the leading leaves that lie beneath p back into an edit's fields.
func fieldsOf(p Path, leaves []leaf) (fields []field, rest []leaf) {
	for len(leaves) > 0 && leaves[0].path.within(p) {
		l := &leaves[0]
		f := field{name: l.path.name(), form: l.form, text: l.text, added: l.added}
		if leaves = leaves[1:]; l.form == formObject {
			f.members, leaves = fieldsOf(l.path, leaves)
		}
		fields = append(fields, f)
	}
	return fields, leaves
}

// link adds the change to the chain of the entry's retries.
func (ed *editor) link(h *Held) {
	r, at := retry{holder: h.Writer}, ed.by.Time
	if last, _ := ed.chains(ed.life(h.Life)); last[h.Writer] != nil {
		r.follows, at = last[h.Writer].Dot(), max(at, last[h.Writer].Time+1)
	}
	ed.emit(Entry{Life: h.Life, Kind: Retry, Time: at, Value: r.encode()}, true)
}

// discard takes away the entry's values, guarded so that it can be overruled as a
// whole. An orphan's are removed field by field: an End would delete the document
// if its birth turned up after all.
func (ed *editor) discard(h *Held) {
	holder := []clock.Dot{{Writer: h.Writer, Seq: h.Seq}}
	if h.Reason != Orphaned {
		end := Entry{Life: h.Life, Kind: End, Time: ed.by.Time}
		if h.Reason == LostClaim {
			end.Kind = Lost
		}
		if h.Writer != 0 {
			end.Marks = holder
		}
		ed.emit(end, true)
	}
	for k := 0; k < len(h.cells); {
		lo, hi := ed.field(h.cells[k])
		in := Entry{Life: h.Life, Path: ed.entries[lo].Path, Time: ed.by.Time, Marks: holder}
		taken, values, tallies := ed.taken(lo, hi), false, false
		for ; k < len(h.cells) && h.cells[k] < hi; k++ {
			if e := &ed.entries[h.cells[k]]; e.Kind == Tally {
				taken, tallies = taken.raised(readingOf(e)), true
			} else {
				values = true
			}
		}
		if values && h.Reason == Orphaned {
			in.Kind = Removal
			ed.emit(in, true)
		}
		if tallies {
			in.Kind, in.Value = Take, taken.encode()
			ed.emit(in, true)
		}
	}
}
