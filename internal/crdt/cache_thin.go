package crdt

import (
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A writer's Removals in a field unite until the next fold, and it adds a name whenever its value stops naming a
// rival: see [editor.nameRivals]. So each of 600 writers comes to name all the others, in every field that they share.
//
// Nearly all of those names are idle. Their writers have set the field again since, so they cover nothing, and
// never will. A replica that lacks those later values needs them, and so does a fold. A cache does not.

var spareReaches = sync.Pool{New: func() any { return new(reaches) }}

// Thin takes the idle names out of a document's plain Removals. It changes the entries in place, but not their causal contexts.
func (a *Abridgement) Thin(entries []Entry) {
	named := spareReaches.Get().(*reaches)
	defer spareReaches.Put(named)
	for lo, hi := 0, 0; lo < len(entries); lo = hi {
		hi = fieldEnd(entries, lo)
		if field := entries[lo:hi]; len(field) > 1 && slices.ContainsFunc(field, func(e Entry) bool { return isPlainRemoval(&e) }) {
			a.thinned = thinField(field, named) || a.thinned
		}
	}
}

func isPlainRemoval(e *Entry) bool {
	return e.Kind == Removal && !e.Guarded && e.Tag == 0 && e.Value == ""
}

// thinField reports whether it found any idle names.
func thinField(field []Entry, floors *reaches) (found bool) {
	floors.noteOldest(field)
	isIdle := func(name clock.Dot) bool {
		oldest := floors.of.Get(name.Writer)
		return oldest != nil && name.Seq < oldest[live]
	}
	for i := range field {
		e := &field[i]
		if !isPlainRemoval(e) || !slices.ContainsFunc(e.CausalContext, isIdle) {
			continue
		}
		var kept []clock.Dot
		for _, name := range e.CausalContext {
			if !isIdle(name) {
				kept = append(kept, name)
			}
		}
		e.CausalContext, found = kept, true
	}
	return found
}

// noteOldest gives each writer of a plain value the first of its changes that a Removal could take from the field.
func (n *reaches) noteOldest(field []Entry) {
	n.reset()
	for i := range field {
		e := &field[i]
		if e.Kind.class() == Value && e.Tag == 0 { // it comes before its writer's others
			n.raise(e.Dot(), live)
		} else if oldest := n.of.Get(e.Writer); oldest != nil && isRemovable(e) {
			if oldest[live] = min(oldest[live], e.Seq); e.StandsIn {
				oldest[live] = 0
			}
		}
	}
}

// IsThinned reports whether any names have been left out.
func (a Abridgement) IsThinned() bool { return a.thinned }

// LacksNamesFor reports whether a write has passed on all that some plain Removal names, which takes the idle names too.
// The write must then be started afresh, with the document whole.
func (a Abridgement) LacksNamesFor(c *Change) bool { return a.thinned && c.repeatsNames }
