package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// purging takes what epochs have dropped off the disk, when there are no folds to do that: see [snapshot.Snapshot.Purge].
type purging struct {
	chore
	began time.Time
}

func (r *Replica) purge() {
	p, shelf, now := &r.chores.purge, r.store.Shelf(), r.host.Now()
	if p.began.IsZero() {
		p.began, p.notBefore = now, now.Add(shelf.PurgeEvery())
	}
	shelf.SetAge(now.Sub(p.began))
	if !p.ready(r) || r.epochs.folding || r.damaged() {
		return
	}
	var purged *snapshot.Snapshot
	p.start(r, "purge the snapshot's files", func(ctx context.Context) (err error) {
		if snap := r.store.Snapshot(); snap != nil {
			defer snap.Close()
			purged, err = snap.Purge(ctx)
		}
		return err
	}, func(error) {
		p.notBefore = p.ended.Add(shelf.PurgeEvery())
		switch c := &r.chores; {
		case purged == nil:
		case purged.ID() == r.epoch && !c.superblock.running:
			r.log.Info("purged the snapshot's files of what it has dropped", "epoch", r.epoch)
			r.adopt(r.epoch, purged)
		default:
			purged.Close()
		}
	})
}
