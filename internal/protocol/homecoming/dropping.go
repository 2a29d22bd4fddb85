package homecoming

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Dropping is [epoch.Plan.Dropping] for the cut that [Homecoming.Gather] has just given. It has
// the bundles, and as much of the other depots' past as none of the returners has seen.
func (h *Homecoming) Dropping() (from []clock.Dot) {
	g, parent := h.leader.gathering, h.node.Manifest()
	var seen crdt.Progress
	for _, n := range h.board.notices {
		if in, ok := n.content.(*handed); ok && in.call == g.call.id {
			seen = max(seen, in.seen)
		}
	}
	after, listing := parent.Cuts.ClockAt(seen), h.node.Listing()
	maps.DeleteFunc(after, func(w clock.WriterID, seq clock.Seq) bool { return !listing[w] || seq == parent.Cut[w] })
	for _, id := range g.bundles {
		for w := range id.Upto {
			after[w] = parent.Cut[w]
		}
	}
	for _, w := range slices.Sorted(maps.Keys(after)) {
		from = append(from, clock.Dot{Writer: w, Seq: after[w]})
	}
	return from
}
