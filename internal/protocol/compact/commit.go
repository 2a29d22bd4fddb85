package compact

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

const (
	// maxRequests bounds those waiting. Any more are refused with ErrBusy.
	maxRequests = 1024
	// maxEpochsPerRequest is how many epochs may pass a request by. Two serve
	// unless this node is far behind.
	maxEpochsPerRequest = 8
)

// ErrBusy means that a request was given up although there may be a quorum.
var ErrBusy = errors.New("compaction is busy")

type request struct {
	want    clock.Vector
	done    func(epoch.ID, error)
	hopeful time.Time // when it was made, or last saw a quorum of promises
	rounds  int       // opened since, in this term
	epochs  int
}

// Request compacts now. done gets the first epoch that this node adopts whose
// cut includes all that it holds now, or else an error. Requests share ballots.
func (c *Compact) Request(done func(epoch.ID, error)) {
	if len(c.requests) == maxRequests {
		done(epoch.ID{}, ErrBusy)
		return
	}
	c.requests = append(c.requests, &request{want: c.store.Clock(), done: done, hopeful: c.host.Now()})
}

// conclude commits a decision once it is time, or gives up on requests.
func (c *Compact) conclude(now time.Time) {
	decided, ok := c.node.Decided()
	if !ok {
		c.expireRequests(now)
		return
	}
	if c.decidedAt.IsZero() {
		c.decidedAt = now
	}
	if !c.forked && c.seen.Proposal.Hash != decided.Hash && c.node.Rule().Met(c.seen.Accepts) {
		c.forked = true
		c.log.Error(forkAlarm, "epoch", c.parent)
	}
	if n := c.seen.Accepts.Count(); n > c.accepts {
		c.accepts, c.lastAcceptAt = n, now
	}
	if c.committed || now.Sub(c.lastAcceptAt) < c.linger() && now.Sub(c.decidedAt) < maxHold {
		return
	}
	c.committed = true
	c.sendNews(now) // the swap ends this term's gossip
	id := c.candidate(decided.Hash)
	c.log.Info("epoch committed", "epoch", id, "ballot", decided.Ballot, "accepted", c.seen.Accepts.Count())
	c.store.Committed(id)
}

// linger is how long a decision waits for one more accept: half as long as the
// last one took. A node that is still folding at the commit is cut off from live
// sync until it has done, whereas waiting costs only the one who asked.
func (c *Compact) linger() time.Duration {
	switch {
	case c.seen.Accepts.Count() == len(c.voters):
		return 0
	case c.current == nil || c.seen.Accepts.Includes(c.seen.Promises):
		return minLinger // the other voters seem to be away
	}
	return min(minLinger+c.lastAcceptAt.Sub(c.current.heardAt)/2, maxLinger)
}

func (c *Compact) expireRequests(now time.Time) {
	if len(c.requests) == 0 {
		return
	}
	promised := c.node.Rule().Met(c.seen.Promises)
	stalled := now.Sub(c.activeAt) >= c.stallWait() && !c.rescuable() && !c.defersRequests(now)
	expired := c.takeRequests(func(r *request) bool {
		if promised || c.awaitsRejoiner(now) { // its promise may complete the quorum
			r.hopeful = now
		}
		return stalled || now.Sub(r.hopeful) >= c.promiseWait()
	})
	if len(c.requests) == 0 && !c.seen.Drafted() {
		c.leading = false // a quorum that turns up now must not start a compaction
	}
	for _, r := range expired {
		r.done(epoch.ID{}, ErrNoQuorum)
	}
}

// answerRequests settles those that a new epoch serves. The rest go again.
func (c *Compact) answerRequests() {
	id, cut := c.parent, c.cut
	for _, r := range c.requests {
		r.hopeful, r.rounds, r.epochs = c.began, 0, r.epochs+1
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
