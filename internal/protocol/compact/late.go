package compact

import "github.com/tidewater-freight/tideline/internal/base/epoch"

// A node may come by the last of a cut's changes only after the epoch has been committed, and fold it then.

// draftOf returns the draft of a successor, if this node has heard of it and could fold it alone.
func (c *Compact) draftOf(id epoch.ID) *draft {
	if c.instance == nil || id != c.candidate(c.seen.Proposal.Hash) {
		return nil
	}
	if d := c.findDraft(c.seen.Proposal.Value); d != nil && !d.joined && !c.cfg.Sharing.Shares(d.id) {
		return d
	}
	return nil
}

// PlanOf returns the plan of such a successor.
func (c *Compact) PlanOf(id epoch.ID) (plan epoch.Plan, known bool) {
	if d := c.draftOf(id); d != nil {
		return d.value.Plan(c.cut), true
	}
	return epoch.Plan{}, false
}

// FoldLate starts to fold it, and reports false if another fold has yet to end. The store must hold its cut.
func (c *Compact) FoldLate(id epoch.ID) bool {
	d := c.draftOf(id)
	if d == nil || c.folding != nil {
		return false
	}
	c.fold(d, c.host.Now())
	return true
}
