package compact

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// A proposer drafts from what it has heard, and may be behind. Voters cannot refuse to accept its proposal, since one that
// even its owner alone has accepted may have to be made again. So a draft gets no hash until a majority has cleared two things.
//
//   - Its seats. An epoch that seated too many removed depots would be the last. A removal asks a majority about the drafts
//     that they have seen, so either it takes account of the draft, or the draft is never proposed.
//   - Its time. With a cut that lacks a renewal, it would expire a hold that is alive. If a majority held that renewal when
//     the ballot opened, no majority clears the draft, and the next one keeps the parent's time.
//
// This only keeps a hash back, and narrows a choice that Paxos leaves free. It has no bearing on there being one successor.

// review is what the voters have said of a draft.
type review struct {
	cleared  paxos.VoteSet // those who knew of no reason against it
	objected bool          // some voter did
}

func (r review) merge(o review) review {
	return review{r.cleared.Merge(o.cleared), r.objected || o.objected}
}

// isCleared reports whether a draft needs no more review.
func (c *Compact) isCleared(d *draft) bool {
	return 2*d.review.cleared.Count() > len(c.voters) || c.keepsSeats(d) && !c.movesTimeOn(d)
}

func (c *Compact) keepsSeats(d *draft) bool { return epoch.SameSeats(d.value.Voters, c.voters) }

func (c *Compact) movesTimeOn(d *draft) bool { return d.value.Time > c.time }

// disputed reports that a draft may never get that far.
func (c *Compact) disputed(d *draft) bool { return d.review.objected && !c.isCleared(d) }

// reviewDraft has this voter say, once, what it makes of the highest ballot's draft.
func (c *Compact) reviewDraft(now time.Time) {
	d := c.findDraft(c.seen.Draft)
	if d == nil || c.seen.Named() || !c.node.Voting() || c.isCleared(d) {
		return
	}
	if !d.reviewBegan.IsZero() {
		if !d.reviewed && now.Sub(d.reviewBegan) < maxReview {
			c.signalProgress(now)
		}
		return
	}
	d.reviewBegan = now
	startedIn := c.instance
	say := func(clears bool) {
		switch d.reviewed = true; {
		case c.instance != startedIn:
		case clears && (c.keepsSeats(d) || c.store.MaySeat(d.value.Voters)):
			c.hearReview(d, review{cleared: paxos.Single(epoch.Seat(c.voters, c.cfg.Name), true)})
		default:
			c.hearReview(d, review{objected: true})
		}
	}
	if c.movesTimeOn(d) {
		c.store.SparesRenewals(d.value.Plan(c.cut), say)
	} else {
		say(true)
	}
}

func (c *Compact) hearReview(d *draft, r review) {
	if sum := d.review.merge(r); sum != d.review && !c.isCleared(d) {
		d.review = sum
		c.markActive(c.host.Now())
	}
}

// shouldDraftAfresh reports that this node's own draft has been disputed, and that no more voters are clearing it.
// The owner acts before the ballot has stalled, so that nobody need take it over.
func (c *Compact) shouldDraftAfresh(now time.Time) bool {
	d := c.findDraft(c.seen.Draft)
	return d != nil && c.leading && c.node.Owns() && !c.seen.Named() && c.disputed(d) && c.rescuable() && c.silence(now) >= c.witnessTimeout()
}

// holdTimeBack keeps the parent's time, so that the fold expires nothing more, once a draft has been disputed.
// The doubt takes up the difference, or the writes since would seem to come from the future.
func (c *Compact) holdTimeBack(agreed, doubt int64) (int64, int64) {
	if agreed <= c.time || !slices.ContainsFunc(c.drafts, c.disputed) {
		return agreed, doubt
	}
	return c.time, agreed + doubt - c.time
}
