package overlay

import (
	"iter"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A fold takes minutes on a busy node, and its swap then drops most tables unread. To merge those meanwhile
// takes half of the fold's share of the core. To merge them with later ones is worse: the result must be read
// whole after the swap, for the sake of its last few changes. See journal 700.

// maxSparedTables bounds how many are left unmerged for a swap that may never come. Each slows reads a little.
const maxSparedTables = 16

// Expect says that a cut is being folded. Until the next Advance, merges spare the tables that have any of its changes.
func (o *Overlay) Expect(cut clock.Vector) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !maps.Equal(cut, o.expected) {
		o.expected = cut.Clone()
		o.cuts.Add(1)
		o.install(o.version.layers)
	}
}

// unspared returns those of the first tables that may be merged.
func (v *version) unspared(tables []layer) []layer {
	for i, l := range slices.Backward(tables) {
		if l.extent.begunBy(frontier{cut: v.expected}) {
			if i >= maxSparedTables {
				break
			}
			return tables[i+1:]
		}
	}
	return tables
}

// untilOutdated ends a merge that was planned before the latest cut was expected or adopted.
// It lets the merge go on once tables are many, or a series of cuts could put it off for ever.
func (o *Overlay) untilOutdated(v *version, docs iter.Seq2[crdt.Doc, error]) iter.Seq2[crdt.Doc, error] {
	if len(v.layers) > maxSparedTables {
		return docs
	}
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range docs {
			if err == nil && o.cuts.Load() != v.cuts {
				yield(crdt.Doc{}, errOvertaken)
				return
			}
			if !yield(doc, err) {
				return
			}
		}
	}
}
