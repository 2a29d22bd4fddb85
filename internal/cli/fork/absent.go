package fork

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A depot that is still on an epoch which both sides share may have the forked side's increments, and may yet bring them to the kept side.
// Nothing could tie those to the ones that were carried over. So while there may be such a depot, a document with
// increments is listed. A later run carries it over in place of that listing, unless an operator has settled it.

// Sightings is what is known of the depots' whereabouts.
type Sightings struct {
	// Kept and Forked are as a node of each side lists its members. The latter may be nil.
	Kept, Forked []api.Member
	// Source is the depot from which the forked side was copied, if that is known.
	Source string
}

// findAbsent returns the depots of either roster that are not known to have taken a side.
func (c *Carry) findAbsent(ctx context.Context) (absent []string, _ error) {
	forked, forkedErr := roster.Read(ctx, c.Forked)
	kept, err := roster.Read(ctx, c.Kept)
	ours, theirs := c.Kept.Snapshot.Manifest(), c.Forked.Snapshot.Manifest()
	shared, placed := cmp.Or(commonAncestor(ours, theirs), min(ours.Number, theirs.Number)), map[string]bool{c.Sightings.Source: true}
	for _, m := range c.Sightings.Kept {
		placed[m.Name] = placed[m.Name] || m.InTouch && m.State == api.StateCurrent || m.Epoch > shared && m.State != api.StateRejoining
	}
	for _, m := range c.Sightings.Forked {
		placed[m.Name] = placed[m.Name] || m.Epoch > shared
	}
	for _, m := range slices.Concat(kept, forked) {
		if m.HasJoined() && !placed[m.Name] && !kept.Find(m.Name).Removed {
			absent = append(absent, m.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(absent))), cmp.Or(err, forkedErr)
}

// mustWait reports that a plan would write increments which an absent depot may bring too.
func (c *Carry) mustWait(p *plan, forked *view.Traced) bool {
	return len(c.Absent) > 0 && (p.overwrites() || len(p.increments) > 0) && api.ZoneOf(forked.Key) == "" &&
		slices.ContainsFunc(forked.Fields, func(f crdt.Field) bool { return isIncremented(f, c.clocks.kept) })
}

// waitingListing returns the documents of the listing that a mark has left for a later run, if that is still there.
func (c *Carry) waitingListing(ctx context.Context, m mark) ([]api.Doc, error) {
	page, err := c.Kept.Scan(ctx, api.Query{Prefix: m.Waits, Limit: api.MaxPageLimit})
	return page.Docs, err
}
