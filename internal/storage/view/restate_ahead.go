package view

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// ahead is a view as it will be on a later snapshot, but for its verdicts.
type ahead struct {
	*View
	rest overlay.Rest
}

// Covers implements [crdt.Outlook].
func (a ahead) Covers(d clock.Dot) bool { return a.Committed(d) || a.Overlay.Covers(d) }

func (a ahead) beyondCut(changes []crdt.Entry) []crdt.Entry {
	isFolded := func(e crdt.Entry) bool { return a.Committed(e.Dot()) }
	if !slices.ContainsFunc(changes, isFolded) {
		return changes
	}
	return slices.DeleteFunc(slices.Clone(changes), isFolded)
}

func (a ahead) changes(ctx context.Context) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range a.rest.Docs(ctx, "") {
			if doc.Entries = a.beyondCut(doc.Entries); !yield(doc, err) {
				return
			}
		}
	}
}

func (a ahead) restatements(key string, held *View, own func(clock.WriterID) bool) ([]crdt.Restatement, error) {
	folded, errFolded := a.Snapshot.Get(key)
	changes, errChanges := a.rest.Get(key)
	before, errBefore := held.Entries(key)
	if err := errors.Join(errFolded, errChanges, errBefore); err != nil {
		return nil, err
	}
	after := crdt.Join(nil, folded, a.beyondCut(changes))
	return crdt.Resolve(after, a).Restatements(crdt.Resolve(before, held), own), nil
}

// EachRestatementOn visits those that will be due once a later snapshot takes the place of the view's, until told to stop.
func (v *View) EachRestatementOn(
	ctx context.Context, next *snapshot.Snapshot, own func(clock.WriterID) bool, visit func(string, crdt.Restatement) (more bool),
) error {
	a := ahead{&View{Snapshot: next, Overlay: v.Overlay, verdicts: v.verdicts}, v.Overlay.Beyond(next.Manifest().Cut)}
	for key, err := range a.racedPutsAmong(a.changes(ctx), own, func() {}) {
		var found []crdt.Restatement
		if err == nil {
			found, err = a.restatements(key, v, own)
		}
		if err != nil || slices.ContainsFunc(found, func(r crdt.Restatement) bool { return !visit(key, r) }) {
			return err
		}
	}
	return nil
}
