package view

import (
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// WritersOf returns a test for whether a writer belongs to a node. A writer whose name
// cannot be read is taken to belong to another.
func (v *View) WritersOf(node string) func(clock.WriterID) bool {
	known := map[clock.WriterID]bool{}
	return func(w clock.WriterID) bool {
		own, ok := known[w]
		if !ok {
			name, err := v.NodeOf(w)
			own = err == nil && name == node
			known[w] = own
		}
		return own
	}
}

// Beaten yields the keys on which a node has a value to withdraw: see [crdt.State.Withdraw].
// It looks at the node's changes beyond the cut, and if asked at the snapshot's conflicts too.
func (v *View) Beaten(ctx context.Context, node string, inSnapshot bool) iter.Seq2[string, error] {
	own := v.WritersOf(node)
	isOwnValue := func(e crdt.Entry) bool { return e.Kind == crdt.Value && own(e.Writer) }
	return func(yield func(string, error) bool) {
		next := onlyChanged
		if inSnapshot {
			next = alsoUnsettled
		}
		c, state := v.Snapshot.Cursor(), new(crdt.State)
		var joined []crdt.Entry
		for doc, err := range v.widen(v.Overlay.Docs(ctx, ""), "", next) {
			if err != nil || doc.Key >= crdt.SystemPrefix {
				if err != nil {
					yield("", err)
				}
				return
			}
			if !inSnapshot && !slices.ContainsFunc(doc.Entries, isOwnValue) {
				continue
			}
			var folded []crdt.Entry
			if c.Seek(doc.Key) && c.Key() == doc.Key {
				folded = c.Entries()
			}
			if err := c.Err(); err != nil {
				yield("", err)
				return
			}
			joined = crdt.Join(joined[:0], folded, doc.Entries)
			if !slices.ContainsFunc(joined, isOwnValue) {
				continue
			}
			entries, _ := state.Resolve(joined, v).Withdraw(own, crdt.Author{})
			if len(entries) > 0 && !yield(strings.Clone(doc.Key), nil) {
				return
			}
		}
	}
}
