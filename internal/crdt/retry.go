package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Discard returns the entries that drop a quarantine entry of this state.
func (s *State) Discard(h *Held, by Author) []Entry {
	ed := s.newEditor(by)
	// In two cases a discard joins the chain of retries, as one that copies nothing.
	// An early birth is itself quarantined, and no removal can name it.
	earlyBirth := h.Reason == Orphaned && h.Writer == h.Life.Writer && s.life(h.Life).early
	// And readings of a tally include what a retry has copied, which may yet be void.
	last, retried := s.lastLinks[chain{h.Life, h.Writer}]
	readsCopied := retried && !last.final && slices.ContainsFunc(h.cells, func(i int) bool { return s.entries[i].Kind == Tally })
	ed.discard(h, earlyBirth || readsCopied)
	return ed.finish()
}

// Retry returns the entries that write a quarantine entry afresh, as a patch
// and increments, and drop it. Far values must be loaded.
func (s *State) Retry(h *Held, by Author) []Entry {
	ed := s.newEditor(by)
	ed.guardValues, ed.guardRemovals = true, true
	ed.discard(h, true)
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

// link adds the change to the chain of the entry's retries, and ranks it after
// every retry that the writer has seen.
func (ed *editor) link(h *Held) {
	r, at := retry{holder: h.Writer}, ed.by.Time
	if last, ok := ed.lastLinks[chain{h.Life, h.Writer}]; ok {
		r.follows, r.era = last.Dot(), last.era
	}
	for _, last := range ed.lastLinks {
		at = max(at, last.Time+1)
	}
	for _, i := range h.cells {
		if e := &ed.entries[i]; e.Kind == Tally && !e.Guarded {
			r.era = max(r.era, e.Tag)
		}
	}
	ed.emit(Entry{Life: h.Life, Kind: Retry, Time: at, Value: r.encode()}, true)
}

// discard takes away the entry's values, guarded so that it can be overruled as a
// whole. An orphan's are removed field by field: an End would delete the document
// if its birth turned up after all.
func (ed *editor) discard(h *Held, linked bool) {
	if linked {
		ed.link(h)
	}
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
		var taken readings
		if !linked {
			taken = ed.takenBy(lo, hi, func(take *Entry) bool { return !ed.isRetry(take) })
		}
		values, tallies := false, false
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
			sh := share{within: taken.pool()}
			sh.beside = slices.DeleteFunc(taken, func(r reading) bool { return r.Writer == 0 })
			if !linked || h.Writer == 0 { // a retry reads only what it copies
				sh.size = ed.totals(lo, hi).pool().count
			}
			in.Kind, in.Value = Take, sh.encode()
			ed.emit(in, true)
		}
	}
}

// isRetry reports whether an entry was written by a retry of values in its life.
func (s *State) isRetry(e *Entry) bool {
	l := s.life(e.Life)
	return slices.ContainsFunc(s.entries[l.lo:l.hi], func(r Entry) bool { return r.Kind == Retry && r.Dot() == e.Dot() })
}
