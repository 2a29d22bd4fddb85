package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

const (
	retryChoreAfter = time.Second
	// syncEvery bounds how long a peer's change is held only in memory.
	syncEvery = time.Second
	// recordEndEvery bounds how long only the log itself tells of this node's latest writes.
	recordEndEvery = 2 * time.Second
	// checkpointEvery bounds how long receipts and the own-writes log wait on a quiet node.
	checkpointEvery = 5 * time.Minute
	// maxUnmergedTables is how many tables a node that is catching up lets pile up. Each slows its reads a little.
	// One of runs counts as a quarter: a read passes it at a glance, and a return makes dozens.
	maxUnmergedTables = 16
	// The scrub reads the disk at this average rate: a full depot in four hours.
	scrubBytesPerSec = 100 << 10
	minScrubPause    = 20 * time.Second
	// minBusy is how long a node must have been catching up before it stops a scrub, which then has to start again.
	minBusy = time.Second
)

// chores is the upkeep of the disk.
type chores struct {
	sync, checkpoint, merge, scrub, sweep, recordEnd, salvage, owed, mirrors, reopen, restate chore
	// superblock covers all that rewrites the store's superblock: an adoption up to its
	// swap, and the start and end of a repair.
	superblock chore

	purge purging

	stopScrub context.CancelFunc
	mirrored  epoch.ID // the last whose snapshot has been given a second copy
	// See [Replica.settleOwed].
	alarmsSeen   int
	settlingOwed bool

	oldHistory   bool       // the log may hold what the epoch's cut covers
	dropsHistory bool       // the checkpoint that clears that is running
	sweeping     []epoch.ID // being deleted: nobody may count on them
	waiting      []func()   // for the sweep to end
	dropping     bool       // DropDamage has been tried, and has yet to succeed
	calmSince    time.Time  // peers have had nothing more for us since
}

func newChores() chores {
	urgent := chore{urgent: true}
	return chores{
		sync: urgent, checkpoint: urgent, superblock: urgent, sweep: urgent, recordEnd: urgent,
		purge: purging{chore: chore{upkeep: true}},
	}
}

func (c *chores) swapped() {
	c.oldHistory = true
	c.sweep.ended = time.Time{} // so that a sweep is due
}

func (r *Replica) tendDisk() {
	c, now := &r.chores, r.host.Now()
	if c.checkpoint.ended.IsZero() {
		c.checkpoint.ended = now // the store made one as it opened
	}
	if c.sync.ready(r) && r.store.SyncDue() && now.Sub(c.sync.ended) >= syncEvery {
		c.sync.start(r, "sync the log", func(context.Context) error { return r.store.Sync() }, nil)
	}
	_ = r.isRushed() // for the census, even if no chore asks
	staleLog := c.oldHistory && r.calm() || now.Sub(c.checkpoint.ended) > checkpointEvery
	if c.checkpoint.ready(r) && (r.store.CheckpointDue() || staleLog) {
		c.dropsHistory = c.oldHistory
		c.oldHistory = false
		c.checkpoint.start(r, "checkpoint the log", r.store.Checkpoint, func(error) { c.dropsHistory = false })
	}
	health := r.store.Health()
	c.merge.upkeep = health.Overlay.Tables-health.Overlay.OfRuns*3/4 <= maxUnmergedTables
	if c.merge.ready(r) && !c.oldHistory && r.store.MergeDue() {
		c.merge.start(r, "merge the overlay", r.store.Merge, nil)
	}
	if r.manifest == nil {
		return
	}
	r.restatePuts()
	if c.recordEnd.ready(r) && r.store.EndUnrecorded() && now.Sub(c.recordEnd.ended) >= recordEndEvery {
		c.recordEnd.start(r, "record the end of the log", func(context.Context) error { return r.store.RecordEnd() }, nil)
	}
	r.scrub(health.Overlay.DiskBytes + health.SnapshotBytes)
	if r.holder == nil { // which looks after a partial leaf's snapshots
		r.sweep()
		r.purge()
	}
	if r.repair(); r.holder == nil {
		r.reopen()
		r.tendMirrors()
	}
	r.salvage()
	r.losses.Reread()
	r.settleOwed(len(health.Alarms))
	r.losses.Tick()
}

// scrub looks for rot before a client or a peer needs those bytes. A small disk
// is read as soon as the node starts.
func (r *Replica) scrub(diskBytes int64) {
	c := &r.chores.scrub
	pause := time.Duration(diskBytes/scrubBytesPerSec) * time.Second
	if c.ended.IsZero() && pause > 10*time.Minute {
		c.ended = r.host.Now().Add(-pause / 2)
	}
	// A scrub would halve the share of the processor that builds a snapshot or takes in
	// backlogs, and in a large swarm somebody is always scrubbing.
	now := r.host.Now()
	fetching := r.expectsSwap()
	c.upkeep = pause > minScrubPause || fetching
	switch {
	case c.running && c.upkeep && r.isRushed() && (fetching || now.Sub(r.rush.began) > minBusy):
		r.chores.stopScrub()
	case c.ready(r) && now.Sub(c.ended) > max(pause, minScrubPause):
		r.startScrub()
	}
}

// startScrub starts one that is still due if it is stopped, after minScrubPause.
func (r *Replica) startScrub() {
	c := &r.chores.scrub
	ctx, stop := context.WithCancel(context.Background())
	r.chores.stopScrub = stop
	lastEnded := c.ended
	c.start(r, "verify the disk", func(node context.Context) error {
		defer context.AfterFunc(node, stop)()
		if err := r.store.Repairs.Verify(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	}, func(error) {
		if ctx.Err() != nil {
			c.notBefore = c.ended.Add(minScrubPause)
			c.ended = lastEnded
		}
		stop()
	})
}
