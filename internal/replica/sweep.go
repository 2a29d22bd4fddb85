package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// sweep deletes old epochs, and candidates that came to nothing.
func (r *Replica) sweep() {
	c := &r.chores
	building := r.epochs.folding || r.lapsed.Withholding() || r.rejoin.Target().Number > 0
	moving := c.superblock.running || r.newest() != r.epoch
	due := c.sweep.ready(r) && r.host.Now().Sub(c.sweep.ended) >= sweepEvery
	if building || moving || !due {
		return
	}
	current := r.epoch
	needed := func(id epoch.ID) bool { return id == current || r.compact.Needs(id) }
	doomed := slices.DeleteFunc(slices.Clone(r.store.Shelf().Held()), needed)
	c.sweeping = doomed
	// A later snapshot that appears while this runs is not among the doomed, and is kept.
	c.sweep.start(r, "delete old epochs", func(context.Context) error {
		return errors.Join(r.store.Slices().Tidy(), r.store.Shelf().Keep(func(id epoch.ID) bool {
			return id == current || id.Number > current.Number && !slices.Contains(doomed, id)
		}))
	}, func(error) {
		waiting := c.waiting
		c.sweeping = nil
		c.waiting = nil
		for _, f := range waiting {
			f()
		}
	})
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
