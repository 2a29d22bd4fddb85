package compact

import (
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	// pulseEvery is how often somebody at work on a ballot says so.
	pulseEvery = 500 * time.Millisecond
	// maxFold is how long a fold counts as work. After that it may have hung.
	maxFold = 5 * time.Minute
	// retryEvery spaces the timer's attempts while they fail.
	retryEvery = 30 * time.Second
	// rejoinWait is how long the timer, and a request that lacks a quorum, wait
	// for a neighbour to reach a new epoch. If epochs came faster than it can fetch
	// them, it would never arrive, and its writes would never leave it.
	rejoinWait = 30 * time.Second
	// rejoinTrips is how long any request waits so. An epoch can be agreed in three round
	// trips, but fetching even a small one takes six, and the last fetch must end first.
	rejoinTrips = 16
	// backlogWait is how long a node that is catching up waits for a cut's changes.
	backlogWait = 30 * time.Second
	// errorPause follows a failed save or fetch.
	errorPause = time.Second
	// maxRoundTrip caps a measurement, which may have spanned a pause.
	maxRoundTrip = 5 * time.Second

	// The commit waits for the next straggler between these bounds, and for all
	// of them together at most maxHold.
	minLinger = 150 * time.Millisecond
	maxLinger = 30 * time.Second
	maxHold   = 2 * time.Minute
)

// sendEvery is how long news gathers before it is sent. Few voters make little
// news, and need not wait.
func (c *Compact) sendEvery() time.Duration {
	return time.Duration(min(len(c.voters), 100)) * time.Millisecond
}

// crossing estimates how long news takes to reach every node.
func (c *Compact) crossing() time.Duration {
	hops := 2 + bits.Len(uint(len(c.voters)))/3 // about eight neighbours each
	return time.Duration(hops) * (c.roundTrip/2 + c.sendEvery() + host.TickEvery)
}

// witnessWait is the silence which shows that no other fold is running.
func (c *Compact) witnessWait() time.Duration { return 2*pulseEvery + 2*c.crossing() }

// patience is the silence which shows that a ballot has stalled. It exceeds
// witnessWait by more than a crossing, so a live owner is heard in time.
func (c *Compact) patience() time.Duration { return 4*pulseEvery + 3*c.crossing() }

// cutWait is how long live sync gets to bring a cut's changes.
func (c *Compact) cutWait() time.Duration { return time.Second + 3*c.crossing() }

// promiseWait is how long a quorum of promises may take to show.
func (c *Compact) promiseWait() time.Duration { return 5*time.Second + 3*c.crossing() }

// stallWait is how long a request outlasts its last ballot, for voters who are
// still fetching.
func (c *Compact) stallWait() time.Duration { return 20*time.Second + 10*c.crossing() }

// turn ranks the voters by a hash that changes with each epoch, others last,
// and says how many slots the named node waits. The first few have a slot each,
// so that one goes alone even if many are away. The rest share slots that double
// in size, so that nobody waits long.
func turn(parent epoch.ID, voters []epoch.Voter, name string) int {
	const alone = 8
	seed := xxh3.Hash(parent.Hash[:])
	mine := xxh3.HashStringSeed(name, seed)
	rank, listed := 0, false
	for _, v := range voters {
		listed = listed || v.Name == name
		if xxh3.HashStringSeed(v.Name, seed) < mine {
			rank++
		}
	}
	if !listed {
		rank = len(voters)
	}
	return min(rank, alone) + bits.Len(uint(max(rank-alone, 0)))
}
