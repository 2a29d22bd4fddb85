package replica

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// sweep deletes old epochs, and candidates that came to nothing. It waits for a fetch to end, unless that is waiting for room.
func (r *Replica) sweep() {
	c := &r.chores
	rested := r.host.Now().Sub(c.sweep.ended)
	if !c.sweep.ready(r) || rested < makeRoomEvery || r.epochs.folding || r.lapsed.Withholding() || c.superblock.running {
		return
	}
	if c.restate.running && r.store.HoldsOldViews() { // their epochs would stay until the next sweep
		return
	}
	current, target, lacksRoom := r.epoch, r.rejoin.Target(), r.fetchLacksRoom()
	if moving := target.Number > 0 || r.newest() != current; !lacksRoom && (moving || rested < sweepEvery) {
		return
	}
	needed := func(id epoch.ID) bool {
		awaitsItsVote := id == r.absence.pursued && id.Number > current.Number && r.homecoming.Offering() // of which it may not have heard yet
		return id == current || id == target || r.compact.Needs(id) || awaitsItsVote
	}
	doomed := slices.DeleteFunc(slices.Clone(r.store.Shelf().Held()), needed)
	c.sweeping = doomed
	// A later snapshot that appears while this runs is not among the doomed, and is kept.
	keeps := func(id epoch.ID) bool {
		return id == current || id.Number > current.Number && !slices.Contains(doomed, id)
	}
	var dropped bool
	c.sweep.start(r, "delete old epochs", func(context.Context) (err error) {
		if lacksRoom {
			dropped, err = r.store.Shelf().MakeRoom(keeps, target.Number)
		} else {
			err = r.store.Shelf().Keep(keeps)
		}
		return errors.Join(r.store.Slices().Tidy(), err)
	}, func(error) {
		if dropped && r.epochs.fetching { // it starts again from what it has built, and lets go of the rest
			r.rejoin.Cancel()
			r.epochs.fetching = false
		}
		waiting := c.waiting
		c.sweeping = nil
		c.waiting = nil
		for _, f := range waiting {
			f()
		}
	})
}

func (r *Replica) fetchLacksRoom() bool {
	return errors.Is(r.rejoin.Progress().Failure, syscall.ENOSPC)
}

// afterSweep holds back a fold, which might make the very snapshot being deleted.
func (c *chores) afterSweep(f func()) {
	if c.sweep.running {
		c.waiting = append(c.waiting, f)
	} else {
		f()
	}
}

// holds reports whether a snapshot is sound, and will stay on disk.
func (r *Replica) holds(id epoch.ID) bool {
	return !slices.Contains(r.chores.sweeping, id) && r.store.Shelf().Sound(id)
}
