package replica

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// To rebuild an epoch from its difference takes a tenth of the processor that folding it does, but costs the bytes.
// So a node folds, and goes by its rate of progress. If that shows that the commit will not wait for it, it fetches the
// ranges that it has yet to fold. The two then race. The fold is held while the fetch is ahead, and is given up only once
// that has ended, since the few nodes that have the snapshot may fail. See journal 710.

const (
	// A fold is judged once it has run for judgeFoldAfter. Until then it may only have begun among busy keys.
	judgeFoldAfter = 5 * time.Second
	// offerWait is how long a fetch waits for the fold to hand over its ranges.
	offerWait = 2 * time.Second
)

// race is the present fold, and the fetch that may overtake it.
type race struct {
	headway *snapshot.Headway
	// ran is how long the fold had gone on, and not been held, at seenAt.
	ran    time.Duration
	seenAt time.Time
	held   bool
	slowAt time.Time // when it was found too slow, or zero
	// rival is the candidate that is being fetched beside it. Lost says that this has come.
	rival epoch.ID
	lost  bool
}

// foldLeft is how much longer the fold would take at its rate so far.
func (c *race) foldLeft() time.Duration {
	const leastShare = 0.001
	share := max(c.headway.Share(), leastShare)
	return time.Duration(float64(c.ran) * (1 - share) / share)
}

// FoldIsSlow stays true for the rest of the fold.
func (r candidates) FoldIsSlow(limit time.Duration) bool {
	c, now := &r.epochs.race, r.host.Now()
	if !r.epochs.folding {
		return false
	}
	if c.slowAt.IsZero() {
		if c.ran < judgeFoldAfter || c.foldLeft() <= limit {
			return false
		}
		c.slowAt = now
		r.log.Info("the fold is slow; fetching the rest of its epoch too", "percent", int(100*c.headway.Share()), "left", c.foldLeft().Round(time.Second))
	}
	return c.headway.Offer() || now.Sub(c.slowAt) >= offerWait
}

// tendRace leaves the processor to whichever will end first.
func (r *Replica) tendRace() {
	c, now := &r.epochs.race, r.host.Now()
	if !r.epochs.folding {
		return
	}
	if !c.held {
		c.ran += now.Sub(c.seenAt)
	}
	c.seenAt, c.held = now, r.fetchEndsWithin(c.foldLeft())
	c.headway.Hold(c.held)
}

// fetchEndsWithin is about a fetch that would make the fold needless.
func (r *Replica) fetchEndsWithin(limit time.Duration) bool {
	isRival := r.epochs.fetching || r.rejoin.Target() == r.epochs.race.rival
	if !isRival || r.rejoin.Target().Number <= r.epoch.Number || !r.rejoin.Promising() {
		return false
	}
	p := r.rejoin.Progress()
	return p.Failure == nil && (p.Phase == rejoin.Finishing || 0 < p.Left && p.Left < limit)
}

// fetchedCandidate ends the fold that a candidate has overtaken.
func (r *Replica) fetchedCandidate(id epoch.ID) {
	if c := &r.epochs.race; r.epochs.folding && c.rival == id {
		c.lost = true
		r.epochs.stopFold()
	}
}
