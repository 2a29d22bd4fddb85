package replica

import (
	"context"
	"slices"
	"time"

	"tideline/internal/epoch"
)

const (
	retryChoreAfter = time.Second
	sweepEvery      = 30 * time.Second
	// syncEvery bounds how long a peer's change is held only in memory.
	syncEvery = time.Second
	// checkpointEvery bounds how long receipts and the ledger wait on a quiet node.
	checkpointEvery = 5 * time.Minute
	// hurryAtBytes is an overlay so large that compacting early pays.
	hurryAtBytes = 512 << 20
	// The scrub reads the disk at this average rate: a full depot in four hours.
	scrubBytesPerSec = 100 << 10
	minScrubPause    = 20 * time.Second
	// settleRepair is how long peers must have had nothing more to give before a
	// repair ends short of the clock that was lost.
	settleRepair = 2 * time.Second
)

// chore is a background job of which one runs at a time.
type chore struct {
	running   bool
	notBefore time.Time
	ended     time.Time
}

func (c *chore) ready(r *Replica) bool { return !c.running && !r.host.Now().Before(c.notBefore) }

func (c *chore) start(r *Replica, what string, work func(context.Context) error, done func(error)) {
	var err error
	c.running = true
	r.host.Go(func(ctx context.Context) { err = work(ctx) }, func() {
		c.running, c.ended = false, r.host.Now()
		if err != nil {
			c.notBefore = c.ended.Add(retryChoreAfter)
			r.log.Warn("could not "+what+"; will try again", "error", err)
		}
		if done != nil {
			done(err)
		}
	})
}

// chores is the upkeep of the disk.
type chores struct {
	sync, checkpoint, merge, scrub, sweep chore
	// anchor covers all that rewrites the store's anchor: an adoption up to its
	// swap, and the start and end of a repair.
	anchor chore

	oldHistory bool       // the log may hold what the epoch's cut covers
	sweeping   []epoch.ID // being deleted: nobody may count on them
	waiting    []func()   // for the sweep to end
	dropping   bool       // DropDamage has been tried, and has yet to succeed
	calmSince  time.Time  // peers have had nothing more for us since
}

func (c *chores) swapped() {
	c.oldHistory, c.sweep.ended = true, time.Time{}
}

// afterSweep holds back a fold, which might make the very snapshot being deleted.
func (c *chores) afterSweep(f func()) {
	if c.sweep.running {
		c.waiting = append(c.waiting, f)
	} else {
		f()
	}
}

func (r *Replica) tendDisk() {
	c, now := &r.chores, r.host.Now()
	if c.checkpoint.ended.IsZero() {
		c.checkpoint.ended = now // the store made one as it opened
	}
	if c.sync.ready(r) && r.store.SyncDue() && now.Sub(c.sync.ended) >= syncEvery {
		c.sync.start(r, "sync the log", func(context.Context) error { return r.store.Sync() }, nil)
	}
	// A node that is catching up has better uses for its processor.
	calm := r.newest() == r.epoch && r.caughtUp()
	if c.checkpoint.ready(r) && (r.store.CheckpointDue() || c.oldHistory && calm || now.Sub(c.checkpoint.ended) > checkpointEvery) {
		c.oldHistory = false
		c.checkpoint.start(r, "checkpoint the log", r.store.Checkpoint, nil)
	}
	if c.merge.ready(r) && !c.oldHistory && r.store.MergeDue() {
		c.merge.start(r, "merge the overlay", r.store.Merge, nil)
	}
	if r.manifest == nil {
		return
	}
	health := r.store.Health()
	if health.Overlay.DiskBytes > hurryAtBytes {
		r.compact.Hurry()
	}
	r.scrub(health.Overlay.DiskBytes + health.SnapshotBytes)
	r.sweep()
	r.repair()
}

// scrub looks for rot before a client or a peer needs those bytes. A small disk
// is read as soon as the node starts.
func (r *Replica) scrub(diskBytes int64) {
	c := &r.chores.scrub
	pause := time.Duration(diskBytes/scrubBytesPerSec) * time.Second
	if c.ended.IsZero() && pause > 10*time.Minute {
		c.ended = r.host.Now().Add(-pause / 2)
	}
	if c.ready(r) && r.host.Now().Sub(c.ended) > max(pause, minScrubPause) {
		c.start(r, "verify the disk", r.store.Verify, nil)
	}
}

// sweep deletes old epochs, and candidates that came to nothing.
func (r *Replica) sweep() {
	c := &r.chores
	busy := r.epochs.folding || c.anchor.running || r.rejoin.Target().Number > 0 || r.newest() != r.epoch
	if busy || !c.sweep.ready(r) || r.host.Now().Sub(c.sweep.ended) < sweepEvery {
		return
	}
	current := r.epoch
	needed := func(id epoch.ID) bool { return id == current || r.compact.Needs(id) }
	doomed := slices.DeleteFunc(slices.Clone(r.store.Shelf().Held()), needed)
	c.sweeping = doomed
	c.sweep.start(r, "delete old epochs", func(context.Context) error {
		return r.store.Shelf().Keep(func(id epoch.ID) bool {
			return id == current || id.Number > current.Number && !slices.Contains(doomed, id)
		})
	}, func(error) {
		waiting := c.waiting
		c.sweeping, c.waiting = nil, nil
		for _, f := range waiting {
			f()
		}
	})
}

// repair drops a damaged overlay, and lets clients back in once peers have made
// up for whatever the store lacked.
func (r *Replica) repair() {
	c := &r.chores
	if !c.anchor.ready(r) {
		return
	}
	// Cut off, a node does better to serve what is undamaged than nothing.
	if _, damaged := r.store.Damage(); c.dropping || damaged && (len(r.mesh.Neighbours()) > 0 || r.members.alone()) {
		c.dropping, c.calmSince = true, time.Time{}
		c.anchor.start(r, "drop a damaged overlay", func(context.Context) error { return r.store.DropDamage() }, func(err error) {
			c.dropping = err != nil
			r.resync()
		})
		return
	}
	regained, behind := r.store.Behind()
	if behind == nil {
		return
	}
	patience := settleRepair
	calm := r.newest() == r.epoch && (r.synced() && r.mesh.InMajority() || r.members.alone())
	if r.joining() {
		// By then the node's place on the roster has spread, so a compaction
		// asked for as soon as it is ready will make it a voter.
		patience, calm = 200*time.Millisecond, r.newest() == r.epoch && r.synced() && r.announced() && r.knowsAVoter()
	}
	if !calm {
		c.calmSince = time.Time{}
	} else if c.calmSince.IsZero() {
		c.calmSince = r.host.Now()
	}
	if regained || calm && r.host.Now().Sub(c.calmSince) >= patience {
		c.anchor.start(r, "let clients in", func(context.Context) error { return r.store.Resume() }, func(err error) {
			if c.calmSince = (time.Time{}); err == nil && r.cfg.Hub != nil {
				r.updateState()
				r.cfg.Hub.Reset()
			}
		})
	}
}
