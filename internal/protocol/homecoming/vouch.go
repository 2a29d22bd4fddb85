package homecoming

import (
	"math/bits"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// vouching is a depot's watch over the changes of others that it holds, once its own bundle is in. See cut.go.
type vouching struct {
	// owed is what it holds beyond the parent's cut, and neither the leader nor any bundle has yet.
	owed, parent clock.Vector
	// patience is how long the hand-ins must have stood still before it acts as a proxy.
	patience time.Duration
	heardAt  time.Time
	// A bundle of others' changes takes no more writers once it has enoughChanges. So it is about as large as the depot's own.
	enoughChanges int
}

// newVouching draws a turn among the proxies. The turns double in size, so that the first has about one depot in it.
func (h *Homecoming) newVouching(c *call, b Backlog, now time.Time) *vouching {
	held := h.returner.brought // since then it may have had some of the tail
	if c.general {
		held = h.node.Clock()
	}
	turn := bits.Len(uint(h.host.Rand().IntN(max(1, len(b.Parent.Voters)))))
	return &vouching{
		owed: held.Beyond(b.Parent.Cut).Beyond(c.tail), parent: b.Parent.Cut,
		patience: stalledAfter + time.Duration(turn)*max(proxyTurn, b.RoundTrip), heardAt: now, enoughChanges: max(b.Changes, leastProxyChanges),
	}
}

// vouch tells the leader if nothing is owed any more, and reports whether it has.
func (h *Homecoming) vouch(in *handing, now time.Time) bool {
	owed := in.vouching.owed
	settle := func(said *handed) {
		for _, id := range said.bundles() {
			for w, seq := range id.Upto {
				if seq >= owed[w] || w == said.writer {
					delete(owed, w)
				}
			}
		}
	}
	settle(&in.said)
	for _, n := range h.board.handIns(in.call.id) {
		settle(n.handed())
	}
	if len(owed) == 0 {
		in.vouching, in.said.voucher = nil, h.cfg.Name
		h.tell(in, now)
	}
	return len(owed) == 0
}

// actAsProxy hands in some of what is owed, if this depot's turn has come.
func (h *Homecoming) actAsProxy(in *handing, now time.Time) {
	v := in.vouching
	if h.board.quietFor(in.call.id, v.heardAt, now) < v.patience || h.board.proxyIsAtWork(in.call.id, now) {
		return
	}
	if _, sound := h.node.Backlog(); !sound || !h.node.Clock().Includes(v.owed) {
		return
	}
	var after []clock.Dot
	owed, changes := v.owed.Dots(), 0
	for _, i := range h.host.Rand().Perm(len(owed)) { // so that two proxies seldom take the same
		if w := owed[i].Writer; changes < v.enoughChanges {
			after, changes = append(after, clock.Dot{Writer: w, Seq: v.parent[w]}), changes+int(owed[i].Seq-v.parent[w])
		}
	}
	h.cfg.Log.Info("handing in other depots' changes for a homecoming", "epoch", h.facts.Parent, "writers", len(after))
	v.patience, in.said.proxying = 0, true
	h.tell(in, now) // so that the others wait
	h.seal(in, after, true)
}
