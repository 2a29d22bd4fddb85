package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// A depot that returns gets the newest epoch as one compact difference, but all changes
// since that epoch as they were made, writer by writer. When many depots write the same
// keys, that is several times the bytes. So a node does not always wait for the timer.
// It measures its overlay by how long that would take to cross a depot's link. See journal 57.

// usualDownlink is assumed of a link whose speed is not given. It also bounds one that
// is, since a hub's fast link says nothing about those of the depots that return to it.
const usualDownlink = 100_000_000 / 8

// maxUndecided is how many transactions, or keys of theirs, may wait for an epoch to decide them.
// Each takes memory or disk, and has to be judged again when a rival arrives.
const maxUndecided = 200_000

// compactEarly asks for an epoch ahead of the timer, if the overlay has grown large, or
// is fairly large and many depots have begun to return, or a voter has been removed.
func (r *Replica) compactEarly() {
	// Until that epoch, the removed voter's seat counts as a failure, and the swarm can bear one fewer.
	if r.state == api.StateCurrent && r.members.WantsEpoch() {
		r.compact.Hurry()
	}
	stormBegins := r.noteStorm()
	crossing := r.overlayCrossingTime()
	manyUndecided := r.hasManyUndecided()
	if crossing < stormOverlay && !manyUndecided {
		return
	}
	// Until the checkpoint and merge that follow a swap, the size counts what the epoch holds.
	if r.chores.oldHistory || r.chores.dropsHistory || r.store.HoldsOldHistory() {
		return
	}
	// An epoch that comes after the returning depots have taken in the overlay only adds to their work.
	if stormBegins && crossing >= max(stormOverlay, stormFolds*r.stats.LastFold) {
		r.compact.ProposeNow()
	}
	// The overlay may be large because of a backlog that is still spreading. Nodes that
	// lack it could not fold the cut, and would fetch the same changes a second time.
	catchingUp := func(n mesh.Neighbour) bool { return n.State == api.StateRejoining }
	large := crossing >= largeOverlay || manyUndecided
	spreading := !r.caughtUp() && !r.catchup.AnyLate() || large && slices.ContainsFunc(r.mesh.Neighbours(), catchingUp)
	if large && !spreading && r.state == api.StateCurrent {
		r.compact.Hurry()
	}
}

func (r *Replica) hasManyUndecided() bool {
	return max(r.store.Undecided(), r.store.UndecidedKeys()) >= cmp.Or(r.cfg.MaxUndecided, maxUndecided)
}

func (r *Replica) overlayCrossingTime() time.Duration {
	const memoryPerDiskByte = 4 // a memtable is indexed, and not compressed
	overlay := r.store.Health().Overlay
	size := overlay.DiskBytes + overlay.MemBytes/memoryPerDiskByte
	downlink := min(cmp.Or(r.cfg.DownlinkBytesPerSec, usualDownlink), usualDownlink)
	return time.Duration(float64(size) / float64(downlink) * float64(time.Second))
}

// noteStorm reports the beginning of a storm. That is when a quarter of the neighbours are
// on an earlier epoch; they are a random sample, so they stand for a quarter of the swarm.
// The storm lasts until none is. A second compaction in its midst would only give the
// returning depots one more epoch to fetch.
func (r *Replica) noteStorm() (begins bool) {
	neighbours := r.mesh.Neighbours()
	returning := 0
	for _, n := range neighbours {
		if 0 < n.Epoch.Number && n.Epoch.Number < r.epoch.Number {
			returning++
		}
	}
	begins = !r.epochs.storm && returning > 0 && 4*returning >= len(neighbours)
	r.epochs.storm = begins || r.epochs.storm && returning > 0
	return begins
}
