package overlay

import (
	"iter"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Join makes a view that has just been taken show another overlay's changes too, beyond the same cut. A partial leaf
// keeps other writers' changes apart from its own, so that it can replace them in one step, and can never pass them on.
//
// Edition must rise whenever the other overlay is a new one, and revisions whenever what was read from it
// may no longer be built on. The other view may be closed first. [View.Runs] and [View.Upto] are not for the result.
func (v *View) Join(other *View, edition, revisions uint64) {
	other.version.refs.Add(1)
	v.beside = other
	v.rank.swaps += edition
	v.rank.beside = other.rank.applies
	v.sifts.lateCount += revisions
}

// Hide makes a view that has just been taken show no entries for some keys.
func (v *View) Hide(hides func(key string) bool) { v.hides = hides }

func (v *View) unhidden(docs iter.Seq2[crdt.Doc, error]) iter.Seq2[crdt.Doc, error] {
	if v.hides == nil {
		return docs
	}
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range docs {
			if (err != nil || !v.hides(doc.Key)) && !yield(doc, err) {
				return
			}
		}
	}
}

// Sifts returns all those beyond the cut.
func (v *View) Sifts() crdt.Sifts { return v.sifts.all }
