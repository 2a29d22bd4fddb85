package crdt

import (
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Needs yields the changes without which an entry would mislead: the birth of its
// life, and whatever a creation, delete, claim or retry has seen. Merging is
// sound without them, but until they come an edit is quarantined while its removals
// and the rest of its batch show. A plain write's marks are not needs: they
// are far too common to wait for, and at worst leave a conflict listed a moment.
func (e *Entry) Needs() iter.Seq[clock.Dot] {
	return func(yield func(clock.Dot) bool) {
		// What settles an orphan must not wait for the birth that was given up on.
		// The values that it marks have waited already.
		settles := e.Kind == Retry || e.Kind >= Value && e.Guarded && len(e.Marks) > 0
		if !settles && !yield(e.Life) || e.Kind >= Value && !e.Guarded {
			return
		}
		for _, m := range e.Marks {
			if !yield(m) {
				return
			}
		}
	}
}

// After returns an entry that does nothing but need some changes. It goes in the
// document that the author's change creates.
func After(by Author, changes clock.Vector) Entry {
	return Entry{
		Life: by.Dot, Path: Path("").Member("after"), Kind: Removal, Time: by.Time,
		Writer: by.Writer, Seq: by.Seq, Tag: uint64(by.Seq), Guarded: true, Marks: changes.Dots(),
	}
}
