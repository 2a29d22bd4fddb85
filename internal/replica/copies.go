package replica

import (
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func (r *Replica) newCopies() *copies.Copies {
	epoch := func() uint64 { return r.epoch.Number }
	return copies.New(r.host, copies.Config{
		Name: r.cfg.Store.Name, Seq: r.store.Seq, Epoch: epoch, HasWhole: r.store.HasWhole, Sync: r.makeSureOfDisk, Falls: r.store.Falls,
		Hurry:  func(changes []clock.Dot) { r.relay.Hurry(changes); r.giver.Hurry() },
		IsLeaf: func(link host.Link) bool { return r.leaf == nil && r.links[link].Class == host.Leaf },
	})
}

// makeSureOfDisk syncs the log, and fails if this depot must not count as a copy of what its epoch and its clock name.
func (r *Replica) makeSureOfDisk() error {
	if err := r.store.Sync(); err != nil {
		return err
	}
	if r.front.IsRetired() {
		return errors.New("this depot has been removed, and can pass nothing on")
	}
	if r.damaged() { // the asker may be the very depot that it is fetching from
		return store.ErrRepairing
	}
	return r.store.Failure() // after one failed sync, a later success proves nothing
}

// AwaitCopies is [copies.Copies.Await], among the depots that have not been removed.
func (r *Replica) AwaitCopies(needs copies.Needs, want int, wait time.Duration, done func(copies int)) {
	r.copies.AwaitAmong(func(name string) bool { return !r.members.Removed(name) }, needs, want, wait, done)
}
