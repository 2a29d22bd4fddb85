package view

import (
	"cmp"
	"context"
	"iter"
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Withdrawing adds to the changes for a fold what some sifts withdraw from the snapshot. The changes
// are to the keys from one on, and before another unless that is empty.
func (v *View) Withdrawing(ctx context.Context, changes iter.Seq2[crdt.Doc, error], sifts crdt.Sifts, from, end string) iter.Seq2[crdt.Doc, error] {
	if len(sifts) == 0 {
		return changes
	}
	return func(yield func(crdt.Doc, error) bool) {
		c := v.Snapshot.Cursor()
		for doc, err := range v.widen(changes, from, everything) {
			if err == nil && end != "" && doc.Key >= end {
				return
			}
			if err == nil && c.Seek(doc.Key) && c.Key() == doc.Key {
				doc.Entries = sifts.Remove(doc.Key, c.Entries(), doc.Entries)
			}
			err = cmp.Or(err, c.Err(), ctx.Err())
			if (err != nil || len(doc.Entries) > 0) && !yield(doc, err) || err != nil {
				return
			}
		}
	}
}

// Foresee takes one of the swarm's own documents, from changes that are to be folded although the overlay lacks them.
// It learns a writer's name from it, or adds its sift to those that reach back into the cut.
func (v *View) Foresee(doc crdt.Doc, inCut crdt.Sifts) crdt.Sifts {
	first := &doc.Entries[0]
	if IsIntroduction(doc.Key) {
		_, _ = v.learnName(first.Writer, doc.Entries, crdt.Committed{first.Writer: first.Seq}) // without it, the writer has none
	} else if strings.HasPrefix(doc.Key, crdt.SiftPrefix) {
		if s := crdt.ReadSift(first); s != nil && s.From < v.Snapshot.Manifest().Cut[s.Writer] {
			return inCut.With(s)
		}
	}
	return inCut
}
