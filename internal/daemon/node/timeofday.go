package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A depot may lose its power and its link together, and start again with a clock that has been set back, or has
// stood still. It has nobody to ask then. So it keeps a [timeRecord], and mends its deadlines when it learns the time.
const (
	readTimeEvery = 100 * time.Millisecond
	noteTimeEvery = 20 * time.Second
	// A verdict may bring an unsure deadline back into force, or fell its postponement. So the node goes over them again,
	// at first soon and then ever less often, until they have passed.
	firstPause, longestPause = time.Second, 10 * time.Minute
	// pauseAfterFailure follows a full disk, say.
	pauseAfterFailure = 5 * time.Second
	// postponementsAtOnce is how many may share a sync. Each is a write of its own, so that none falls with another.
	postponementsAtOnce = 64
)

// timekeeper follows the time that a node goes by.
type timekeeper struct {
	node   *Node
	disk   vfs.FS
	log    *slog.Logger
	slept  func() time.Duration // may be nil
	record timeRecord

	// These are as of the last reading.
	readAt   time.Time // by the steady clock
	hadSlept time.Duration
	written  clock.Dot

	notedAt, postponeAt time.Time
	pause               time.Duration // the last between two rounds of postponing
}

// start must come before any client's write.
func (k *timekeeper) start() {
	now, known := k.node.replica.TimeKnown()
	k.record.restart(now.UnixMilli(), known)
	k.readAt, k.written = time.Now(), clock.Dot{Writer: k.node.replica.Store().Writer()}
	if k.slept != nil {
		k.hadSlept = k.slept()
	}
	k.read()
	k.note()
}

// run keeps the record until ctx ends.
func (k *timekeeper) run(ctx context.Context) {
	ticker := time.NewTicker(readTimeEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		before := slices.Clone(k.record.unsure)
		sure := k.read()
		if sure && k.record.hasUnchecked() {
			k.record.check(k.node.replica.Store().LastWritten()) // which also lets the view have every unsure deadline
			k.pause, k.postponeAt = 0, time.Time{}
		}
		if ctx.Err() != nil || !slices.Equal(before, k.record.unsure) || time.Since(k.notedAt) >= noteTimeEvery {
			k.note()
		}
		if sure && len(k.record.unsure) > 0 && time.Now().After(k.postponeAt) {
			k.settle(ctx)
		}
	}
}

// read looks at the clocks, and reports whether the node is sure of the time.
func (k *timekeeper) read() (sure bool) {
	r, store := k.node.replica, k.node.replica.Store()
	earlier, writer := k.written, store.Writer()
	k.written = clock.Dot{Writer: writer, Seq: store.Seq(writer)}
	sure = r.SureOfTime() // first, since the time is corrected as the node becomes sure
	now, known := r.TimeKnown()
	passed := time.Since(k.readAt)
	k.readAt = k.readAt.Add(passed)
	if k.slept != nil {
		slept := k.slept()
		passed, k.hadSlept = passed+slept-k.hadSlept, slept
	}
	if earlier.Writer != writer {
		earlier = clock.Dot{Writer: writer}
	}
	if leap := k.record.advance(now.UnixMilli(), known, passed); leap != 0 {
		// The changes since the last reading may have been made on either side of the leap, and count as on the slow one.
		if leap > 0 {
			k.written = store.LastWritten() // a write that is being synced went by the time before
			earlier = k.written
		}
		k.record.leapt(leap, earlier)
	}
	if !sure {
		k.record.doubtAfter(earlier)
	}
	return sure
}

func (k *timekeeper) note() {
	k.notedAt = time.Now()
	if err := k.record.save(k.disk); err != nil {
		k.log.Debug("could not note the time of day", "error", err) // the store raises the alarm for a bad disk
	}
}

// settle mends the deadlines, now that the clock's error is known, and forgets that error once none is left to mend.
func (k *timekeeper) settle(ctx context.Context) {
	documents, err := k.postpone(ctx)
	switch {
	case err != nil:
		k.log.Debug("could not yet postpone the deadlines that a slow clock had set", "error", err)
		k.postponeAt = time.Now().Add(pauseAfterFailure)
	case documents == 0:
		k.record.unsure = nil
		k.note()
	default:
		if k.pause == 0 {
			k.log.Warn("this node's clock was slow, or may have been, when it set deadlines. It has gone over them", "documents", documents)
		}
		k.pause = min(max(2*k.pause, firstPause), longestPause)
		k.postponeAt = time.Now().Add(k.pause)
	}
}

// postpone returns how many documents have a deadline that may be too early, whether or not it is in force.
func (k *timekeeper) postpone(ctx context.Context) (documents int, err error) {
	store, slow := k.node.replica.Store(), k.record.slowness
	v, err := store.View()
	if err != nil {
		return 0, err
	}
	defer v.Close()
	var writes errgroup.Group
	writes.SetLimit(postponementsAtOnce)
	last, now := "", k.node.replica.TimeOfDay().UnixMilli()
	err = v.Expiries(ctx, func(key string, e *crdt.Entry) {
		if key != last && e.MayBeTooEarly(slow, now) {
			last, documents = key, documents+1
			writes.Go(func() error { return store.Postpone(key, slow) })
		}
	})
	return documents, errors.Join(err, writes.Wait())
}
