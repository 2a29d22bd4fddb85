package leaf

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
)

// spending is how a leaf keeps to its budget.
type spending struct {
	allowance *allowance.Allowance
	countedAt time.Time
	// pace is the operator's, doubled as often as the budget has called for. So leaves with like budgets share their updates too.
	pace time.Duration
	// brokeUntil follows a part that was larger than all that is left of the budget.
	brokeUntil time.Time
	// target is the latest epoch that the leaf has decided to pay for.
	target  epoch.ID
	hurried bool // see [Client.Hurry]
	// overdrawnAt is zero unless the budget is set aside: see [Client.Overdraw].
	overdrawnAt time.Time
}

// Overdraw is [Client.Hurry], and lets the budget hold nothing back until the leaf has all that its upstream has now.
func (c *Client) Overdraw() {
	c.overdrawnAt = c.host.Now()
	c.Hurry()
}

// Allowance is for traffic that shares the budget with updates and epochs.
func (c *Client) Allowance() *allowance.Allowance { return c.allowance }

// roomBytes is what the leaf may yet fetch this month.
func (c *Client) roomBytes() uint64 {
	if !c.overdrawnAt.IsZero() {
		return allowance.Unlimited
	}
	return uint64(c.allowance.LeftBytes())
}

func (c *Client) count(now time.Time) {
	self := c.node.Self()
	c.countedAt = now
	c.allowance.Note(self.TimeOfDay, c.opts.UsedBytes(self.TimeOfDay))
	if self.Joining {
		c.allowance.Spread()
	}
}

// wait is how long the budget holds back the next update or epoch.
func (c *Client) wait(now time.Time) time.Duration {
	if !c.overdrawnAt.IsZero() {
		return 0
	}
	return max(c.allowance.Wait(), c.brokeUntil.Sub(now))
}

// paid follows each update.
func (c *Client) paid(now time.Time, unaffordable bool) {
	if c.updatedAt.After(c.overdrawnAt) {
		c.overdrawnAt = time.Time{}
	}
	c.hurried = c.hurried || !c.overdrawnAt.IsZero()
	if c.count(now); unaffordable {
		c.brokeUntil = now.Add(brokeFor)
	}
	c.pace = max(c.pace/2, c.opts.Pace)
	for 2*c.pace <= min(c.allowance.Wait(), epochsAlone-1) {
		c.pace *= 2
	}
}

func (c *Client) setTerms(w *want, self Self, now time.Time) {
	w.pace, w.wait, w.roomBytes = c.pace, c.wait(now), c.roomBytes()
	l, since := c.line, c.updatedAt
	if l.Current {
		since = c.asOf
	}
	isRepeat := l.wanting && !l.wantedAt.IsZero()
	w.prompt = c.unfinished || now.Sub(since) > c.pace+promptSlack && w.wait == 0 && !isRepeat
	switch {
	case self.Joining:
		w.wait, w.prompt, w.roomBytes = 0, w.prompt || l.Current, allowance.Unlimited
	case c.hurried && w.ready:
		w.wait, w.prompt, c.hurried = 0, true, false
	case c.pace >= epochsAlone && !c.unfinished && !since.IsZero():
		w.wait, w.prompt = max(w.wait, c.pace+epochGrace-min(c.age(self), now.Sub(since))), false
	}
}

// Target is the epoch that the leaf should be on: its upstream's, once it can afford that. It is zero if there is nothing to fetch.
func (c *Client) Target() epoch.ID {
	joining := c.node.Self().Joining
	if up := c.Upstream(); up != nil && c.node.Follows(up.Epoch) {
		// An upstream that is not current will come to the epoch that another has named.
		if isNewer := up.Epoch.Number > c.target.Number; isNewer && (joining || c.wait(c.host.Now()) == 0) || !isNewer && up.Current {
			c.target = up.Epoch
		}
	}
	if !joining && c.roomBytes() == 0 || !c.node.Follows(c.target) {
		c.target = epoch.ID{}
	}
	return c.target
}
