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
	ed.guardRemovals = true // so that it can be overruled as a whole
	ed.discard(h)
	return ed.finish()
}

// Retry returns the entries that write a quarantine entry afresh, as a patch
// and increments, and drop it. Far values must be loaded.
func (s *State) Retry(h *Held, by Author) []Entry {
	ed := s.newEditor(by)
	ed.guardValues, ed.guardRemovals = true, true
	ed.discard(h)

	r, at := retry{holder: h.Writer}, by.Time
	if last, _ := s.chains(s.life(h.Life)); last[h.Writer] != nil {
		r.follows, at = last[h.Writer].Dot(), max(at, last[h.Writer].Time+1)
	}
	ed.emit(Entry{Life: h.Life, Kind: Retry, Time: at, Value: r.encode()}, true)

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

func (ed *editor) discard(h *Held) {
	end := Entry{Life: h.Life, Kind: End, Time: ed.by.Time}
	if h.LostClaim {
		end.Kind = Lost
	}
	if h.Writer != 0 {
		end.Marks = []clock.Dot{{Writer: h.Writer, Seq: h.Seq}}
	}
	ed.emit(end, ed.guardRemovals)
	for k := 0; k < len(h.cells); {
		lo, hi := ed.field(h.cells[k])
		taken, raised := ed.taken(lo, hi), false
		for ; k < len(h.cells) && h.cells[k] < hi; k++ {
			if e := &ed.entries[h.cells[k]]; e.Kind == Tally {
				taken, raised = taken.raised(readingOf(e)), true
			}
		}
		if raised {
			ed.take(&ed.entries[lo], taken)
		}
	}
}
