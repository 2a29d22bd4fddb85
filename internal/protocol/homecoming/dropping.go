package homecoming

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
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

// Lull gives the plan of a draft to a depot that stayed, once it has nothing to do but wait for the candidate.
// It then has all of the cut but the bundles. It leaves out one draft, which the caller has dealt with.
func (h *Homecoming) Lull(but paxos.ValueID) (_ paxos.ValueID, _ epoch.Plan, isOne bool) {
	c := h.board.livingOfAny(h.host.Now())
	if c == nil || c.draft == nil || c.draft.value == but || !h.facts.OnParent || h.facts.Away || h.hasWorkOn(c.draft.value) {
		return but, epoch.Plan{}, false
	}
	plan, known := h.node.Plan(c.draft.value)
	return c.draft.value, plan, known && h.node.Clock().Includes(unbundled(plan, c.draft.bundles))
}

func (h *Homecoming) hasWorkOn(value paxos.ValueID) bool {
	_, isJoining := h.Joined(value)
	isUnfolded := func(f *fold) bool { return f.err == nil && (f.shard == nil || !f.shard.Folded()) }
	return isJoining || h.folder.begun != value || slices.ContainsFunc(h.folder.folds, isUnfolded)
}
