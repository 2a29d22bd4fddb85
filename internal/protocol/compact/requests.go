package compact

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

const (
	// maxRequests bounds those waiting. Any more are refused with ErrBusy.
	maxRequests = 1024
	// maxEpochsPerRequest is how many epochs may pass a request by. Two are enough
	// unless this node is far behind.
	maxEpochsPerRequest = 8
)

var (
	// ErrNoQuorum means that too few voters answered. Writes are unaffected, and
	// the epoch may still be committed later.
	ErrNoQuorum = errors.New("no quorum of voters")
	// ErrBusy means that a request was given up although there may be a quorum.
	ErrBusy = errors.New("compaction is busy")

	errUnbuilt   = fmt.Errorf("%w: enough voters answered, but too few could build or fetch the epoch", ErrBusy)
	errUnfetched = fmt.Errorf("%w: the next epoch is agreed, but this node has yet to get it", ErrBusy)
)

type request struct {
	want clock.Vector // the changes that the epoch must hold
	done func(epoch.ID, error)
	// waitingSince is when the request was made, or last had reason to expect a quorum.
	waitingSince time.Time
	rounds       int // opened since then, in this instance
	epochs       int // that have passed it by
}

// Request compacts now. done gets the first epoch that this node adopts whose
// cut includes all that it holds now, or else an error. Requests share ballots.
func (c *Compact) Request(done func(epoch.ID, error)) {
	if len(c.requests) == maxRequests {
		done(epoch.ID{}, ErrBusy)
		return
	}
	c.requests = append(c.requests, &request{want: c.store.Clock(), done: done, waitingSince: c.host.Now()})
}

// Refuse fails every request that is waiting. The epoch may still be committed.
func (c *Compact) Refuse(why error) { c.failRequests(func(*request) bool { return true }, why) }

// expireRequests fails those that found no quorum, or whose ballots all stalled.
func (c *Compact) expireRequests(now time.Time) {
	if len(c.requests) == 0 {
		return
	}
	// The promise of a neighbour that is rejoining may yet complete the quorum.
	hasQuorum := c.node.Rule().Met(c.seen.Promises)
	for _, r := range c.requests {
		if hasQuorum || c.yieldsToACall() {
			r.waitingSince = now
		} else if c.awaitsRejoiner(now, quorumWait) { // the first ballot that it can answer may open this much later
			r.waitingSince = now.Add(c.promiseTimeout())
		}
	}
	stalled := c.silence(now) >= c.requestTimeout() && !c.rescuable() && !c.defersRequests(now) && !c.yieldsToACall()
	ownVoteIsComing := c.disk.saving && c.disk.err == nil // and may complete the quorum
	expired := c.takeRequests(func(r *request) bool {
		return stalled || !ownVoteIsComing && now.Sub(r.waitingSince) >= c.promiseTimeout()
	})
	if len(c.requests) == 0 && !c.seen.Drafted() {
		c.leading = false // a quorum that turns up now must not start a compaction
	}
	why := ErrNoQuorum
	if hasQuorum {
		why = errUnbuilt
	}
	for _, r := range expired {
		r.done(epoch.ID{}, why)
	}
}

// expireAfterDecision fails those that wait for a successor which this node is getting no nearer to.
func (c *Compact) expireAfterDecision(now time.Time) {
	if len(c.requests) == 0 || !c.decision.committed {
		return
	}
	patience, why := c.requestTimeout(), errUnfetched
	if decided, _ := c.node.Decided(); c.holds(decided.Hash) {
		patience = maxFold // only its own disk is left to wait for
	} else if c.recovery.inTouchSince.IsZero() {
		patience, why = c.promiseTimeout(), ErrNoQuorum
	}
	since := later(c.headwayAt, c.decision.lastAcceptAt.Add(c.stragglerWait()))
	c.failRequests(func(r *request) bool { return now.Sub(later(since, r.waitingSince)) >= patience }, why)
}

// answerRequests settles those that a new epoch serves. The rest go again.
func (c *Compact) answerRequests() {
	id, cut := c.parent, c.cut // a callback may change both
	for _, r := range c.requests {
		r.waitingSince = c.began
		r.rounds = 0
		r.epochs++
	}
	for _, r := range c.takeRequests(func(r *request) bool { return cut.Includes(r.want) }) {
		r.done(id, nil)
	}
	// A node that has since lost changes to damage cannot propose them. Trying would
	// make epoch after epoch, faster than the laggard that has them can fetch.
	c.failRequests(func(r *request) bool { return r.epochs >= maxEpochsPerRequest || !c.store.Clock().Includes(r.want) }, ErrBusy)
}

func (c *Compact) failRequests(which func(*request) bool, err error) {
	for _, r := range c.takeRequests(which) {
		r.done(epoch.ID{}, err)
	}
}

// takeRequests removes requests before any is answered, since an answer may
// well make another.
func (c *Compact) takeRequests(which func(*request) bool) (taken []*request) {
	c.requests = slices.DeleteFunc(c.requests, func(r *request) bool {
		if !which(r) {
			return false
		}
		taken = append(taken, r)
		return true
	})
	return taken
}
