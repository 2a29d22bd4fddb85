package compact

import (
	"math/bits"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// These are all of compaction's timers. None affects safety. The numbers in brackets
// are those of the journal entries that set them.
const (
	// progressEvery is how often a node that is at work on a ballot says so [8].
	progressEvery = 500 * time.Millisecond
	// maxFold is how long a fold counts as work. After that it may have hung [8].
	maxFold = 5 * time.Minute
	// maxReview is how long a review of a draft counts as work [351].
	maxReview = 15 * time.Second
	// retryEvery spaces the timer's attempts while they fail [8].
	retryEvery = 30 * time.Second
	// rejoinWait is how long the timer waits for a neighbour to reach a new epoch.
	// If epochs came faster than it can fetch them, it would never arrive, and its
	// writes would never leave it [13].
	rejoinWait = 30 * time.Second
	// quorumWait is how long a request that lacks a quorum waits for such a neighbour.
	// It is all the time that the promise of convergence gives a rejoin [94].
	quorumWait = time.Minute
	// rejoinTrips is how many round trips any request waits for such a neighbour. An epoch
	// can be agreed in three, and fetching even a small one takes longer [51].
	rejoinTrips = 16
	// backlogWait is how long a node that is catching up waits for a cut's changes [51].
	backlogWait = 30 * time.Second
	// soleVoterWait is how long a sole voter that starts on an overdue epoch puts off the next.
	soleVoterWait = 5 * time.Minute
	// maxRecoveryPause bounds the pause between a voter's attempts to recover.
	maxRecoveryPause = 30 * time.Second
	// giveBackWait puts off a term that only ends suspensions. The depots that have returned may need an epoch, which it would hold up [250].
	giveBackWait = 8 * time.Second
	// wordTakesPerVoter is how much longer word of who is in touch takes to spread, for each voter [150].
	wordTakesPerVoter = 80 * time.Millisecond
	// errorPause follows a failed save or fetch.
	errorPause = time.Second
	// maxRoundTrip caps a measurement, which may have spanned a pause.
	maxRoundTrip = 5 * time.Second

	// The commit waits for the next straggler between these bounds [8].
	minStragglerWait = 150 * time.Millisecond
	maxStragglerWait = 30 * time.Second
	// foldPatience is how long it waits for all folds, from the naming of their hash. It is about what a
	// fetch takes when many make one, so a node that would need longer fetches instead [710].
	foldPatience = 30 * time.Second
	// lastCall is how long it waits for stragglers from the quorum on, even if that came later [710].
	// It waits no longer than that once nine in ten have accepted, and a fold that would need longer then fetches [841].
	lastCall = 8 * time.Second
	// A hash that has taken under quickFold is proposed without being announced [841].
	quickFold = time.Second

	// clocksAgreeWithin is how far apart two readings of sound clocks may be. It
	// allows for the time that word of a ballot takes to spread [56].
	clocksAgreeWithin = 30 * time.Second
	// overdueAfter is how long past its time an epoch may be before that is an alarm.
	// It covers every node's turn to propose, and an ordinary fold [55].
	overdueAfter = 2 * time.Minute
)

// sendEvery is how long gossip gathers before it is sent. Few voters make little
// gossip, and need not wait [8].
func (c *Compact) sendEvery() time.Duration {
	return time.Duration(min(len(c.voters), 100)) * time.Millisecond
}

// spreadTime estimates how long gossip takes to reach every node. The timeouts
// below are multiples of it, so that they suit both a LAN and a satellite link [8].
func (c *Compact) spreadTime() time.Duration {
	hops := 2 + bits.Len(uint(len(c.voters)))/3 // about eight neighbours each
	return time.Duration(hops) * (c.roundTrip/2 + c.sendEvery() + host.TickEvery)
}

// closingTime is how long word of a ballot takes to reach nearly every writer, and its next change to come back.
// Among up to 20 voters that change keeps pace with their promises, so there is nothing to wait for [240].
func (c *Compact) closingTime() time.Duration { return 40 * (c.sendEvery() - 20*time.Millisecond) }

// turnLength is how long one node has to propose, before the next in line does.
func (c *Compact) turnLength() time.Duration {
	return min(c.cfg.Every/4, 2*time.Second) + 2*c.spreadTime()
}

// witnessTimeout is the silence which shows that no other fold is running.
func (c *Compact) witnessTimeout() time.Duration { return 2*progressEvery + 2*c.spreadTime() }

// ballotTimeout is the silence which shows that a ballot has stalled. It exceeds
// witnessTimeout by more than spreadTime, so an owner that is alive is heard in time.
func (c *Compact) ballotTimeout() time.Duration { return 4*progressEvery + 3*c.spreadTime() }

// cutTimeout is how long live sync gets to bring a cut's changes.
func (c *Compact) cutTimeout() time.Duration { return time.Second + 3*c.spreadTime() }

// leavingTime is how long a cut takes to leave its owner on a healthy link. It has a bound, since a choked uplink also stretches the owner's round trips.
func (c *Compact) leavingTime() time.Duration { return min(c.cutTimeout(), 5*time.Second) }

// promiseTimeout is how long a quorum of promises may take to show.
func (c *Compact) promiseTimeout() time.Duration { return 5*time.Second + 3*c.spreadTime() }

// requestTimeout is how long a request outlasts its last ballot, for the sake of
// voters that are still fetching.
func (c *Compact) requestTimeout() time.Duration { return 20*time.Second + 10*c.spreadTime() }
