package view

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Census counts what waits for an operator.
type Census struct {
	Conflicted                              int // documents
	Deleted, LostClaims, Orphans, Recovered int // quarantine entries, by reason
}

// Census reads the overlay and the snapshot's unsettled documents once. Unlike
// the lists it loads no large values, so its memory does not grow with the count.
func (v *View) Census(ctx context.Context) (c Census, err error) {
	s := new(crdt.State)
	var joined []crdt.Entry
	for r, err := range v.walkUntil(ctx, "", crdt.SystemPrefix, alsoUnsettled) {
		if err != nil {
			return c, err
		}
		s.Resolve(r.joinInto(&joined), v).AtWith(v.Now, v.Grace)
		if s.HasConflicts() {
			c.Conflicted++
		}
		for h := range s.Quarantined() {
			switch h.Reason {
			case crdt.Deleted, crdt.Expired:
				c.Deleted++
			case crdt.LostClaim:
				c.LostClaims++
			case crdt.Orphaned:
				c.Orphans++
			case crdt.Recovered:
				c.Recovered++
			}
		}
	}
	return c, nil
}
