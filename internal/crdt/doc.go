// Package crdt decides what a document is, given the entries that a node holds.
//
// An [Entry] is one writer's latest word in one slot. Entries [Join] in any
// order, any grouping and any number of times with the same result, and joining
// reads nothing else. Everything that a client sees is then derived:
//
//   - [Resolve] works out which lives stand and which values nothing has
//     replaced. A life is one creation of a document, or one conditional patch.
//     Values in standing lives make up the document. Values in any other life
//     are quarantined; that one rule covers deletes, lost claims and orphans.
//   - [State.Write] turns an edit into entries that name what the writer saw.
//   - [Prune] drops what one writer's own changes have made needless, for a run.
//   - [Fold] drops what can never matter again, for the next snapshot.
//
// All of it is pure: equal entries and equal clocks give equal results.
package crdt

import "github.com/tidewater-freight/tideline/internal/base/clock"

// Known says which changes have arrived. It tells an entry that is still on its
// way from one that a fold has dropped.
type Known interface {
	Covers(clock.Dot) bool
}

// SystemPrefix starts the keys of the swarm's own documents. It is never valid
// UTF-8, so no client can name them, and they sort after all that clients can.
const SystemPrefix = "\xff"
