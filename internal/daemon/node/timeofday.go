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
	"github.com/tidewater-freight/tideline/internal/replica"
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
	// usualClockWait is twice what it takes to dial a neighbour over a geostationary link, and hear its time.
	usualClockWait = 5 * time.Second
)

// timekeeper follows the time that a node goes by.
type timekeeper struct {
	node   *Node
	name   string
	disk   vfs.FS
	log    *slog.Logger
	slept  func() time.Duration                   // may be nil
	uptime func() (boot uint64, up time.Duration) // likewise
	record timeRecord
	// hadRecord says that it could be read at the start, and resumed that the machine had not rebooted since it was written.
	hadRecord, resumed bool
	// mustAsk says that the node has cause to doubt the time at which it started.
	mustAsk bool

	// These are as of the last reading.
	readAt     time.Time // by the steady clock
	hadSlept   time.Duration
	written    clock.Dot
	sure       bool // see [replica.Replica.SureOfTime]
	wallIsSure bool // see [replica.Replica.ClockSure]
	outvoted   bool // see [replica.Replica.ClockOutvoted]

	notedAt, postponeAt time.Time
	pause               time.Duration // the last between two rounds of postponing
}

func newTimekeeper(n *Node, name string, disk vfs.FS, uptime func() (uint64, time.Duration), log *slog.Logger) *timekeeper {
	k := &timekeeper{node: n, name: name, disk: disk, log: log, slept: sleepClock(), uptime: uptime}
	k.record, k.hadRecord = loadTimeRecord(disk)
	k.resumed = k.record.resume(k.readUptime())
	return k
}

func (k *timekeeper) readUptime() (boot uint64, upMs int64) {
	if k.uptime == nil {
		return 0, 0
	}
	boot, up := k.uptime()
	return boot, up.Milliseconds()
}

// heard is the time now by what neighbours said before this start, or nil if that cannot be told.
func (k *timekeeper) heard() *replica.HeardTime {
	if !k.record.boot.heard {
		return nil
	}
	return &replica.HeardTime{Now: time.UnixMilli(k.record.reading), Ahead: time.Duration(k.record.boot.ahead) * time.Millisecond}
}

// start must come before any client's write.
func (k *timekeeper) start() {
	store, boot := k.node.replica.Store(), &k.record.boot
	at, known := k.node.replica.TimeKnown()
	now := at.UnixMilli()
	if k.resumed {
		k.record.resume(k.readUptime()) // the store may have been slow to open. The first reading then shows any leap
	} else {
		k.record.restart(now, known)
	}
	switch {
	case !k.hadRecord:
		k.doubtEarlierWriters()
		if k.mustAsk = len(k.record.unsure) > 0; !k.mustAsk { // a new depot has no other time to compare with
			k.record.sureAt = now
		}
	case boot.heard:
		k.mustAsk = !known // the clock has leapt ahead, or else the machine was paused
	default:
		k.mustAsk = !known || max(now-k.record.sureAt, k.record.sureAt-now) > leastTimeOff
	}
	boot.loneWriters = slices.DeleteFunc(boot.loneWriters, func(w clock.WriterID) bool { return store.Seq(w) == 0 })
	k.readAt, k.written = time.Now(), clock.Dot{Writer: store.Writer()}
	if k.slept != nil {
		k.hadSlept = k.slept()
	}
	k.read()
	k.note()
}

func (k *timekeeper) doubtEarlierWriters() {
	store := k.node.replica.Store()
	v, err := store.View()
	if err != nil {
		return // an empty disk has none
	}
	defer v.Close()
	own := v.WritersOf(k.name)
	for _, last := range store.Clock().Dots() {
		if last.Writer != store.Writer() && own(last.Writer) {
			k.record.doubtAllOf(last.Writer)
		}
	}
}

// prepare comes before the node answers anybody, so that no live document reads as absent for a moment.
func (k *timekeeper) prepare(ctx context.Context, clockWait time.Duration) {
	k.awaitNeighbours(clockWait)
	if k.keepUp(); k.record.hasKnownSlowness() {
		k.mend(ctx)
	}
}

// awaitNeighbours gives them a moment to say the time. After a reboot a node cannot tell a long stop from a clock
// that has leapt ahead. By that it would grant claims on holds that are live, and give its own holds too long.
func (k *timekeeper) awaitNeighbours(limit time.Duration) {
	r := k.node.replica
	if !k.mustAsk || r.HasAskedTheTime() {
		return
	}
	k.log.Info("this node asks its neighbours the time before it answers", "for at most", limit)
	for began := time.Now(); !r.HasAskedTheTime() && time.Since(began) < limit; {
		time.Sleep(readTimeEvery / 10)
	}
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
		if k.keepUp(); ctx.Err() != nil {
			k.note()
		} else if time.Now().After(k.postponeAt) && (k.sure && len(k.record.unsure)+len(k.record.outvoted) > 0 || k.record.hasKnownSlowness()) {
			k.mend(ctx)
		}
	}
}

// keepUp takes a reading, and saves the record if that has changed it or it is due.
func (k *timekeeper) keepUp() {
	before, outvoted, heard := slices.Clone(k.record.unsure), slices.Clone(k.record.outvoted), k.record.boot.heard
	if k.read(); k.sure && k.record.hasUnchecked() {
		k.record.check(k.node.replica.Store().LastWritten()) // which also lets the view have every unsure deadline
		k.mendSoon()
	}
	if !slices.Equal(before, k.record.unsure) || !slices.Equal(outvoted, k.record.outvoted) || heard != k.record.boot.heard || time.Since(k.notedAt) >= noteTimeEvery {
		k.note()
	}
}

func (k *timekeeper) mendSoon() { k.pause, k.postponeAt = 0, time.Time{} }

// read looks at the clocks.
func (k *timekeeper) read() {
	r, store, boot := k.node.replica, k.node.replica.Store(), &k.record.boot
	earlier, writer := k.written, store.Writer()
	k.written = clock.Dot{Writer: writer, Seq: store.Seq(writer)}
	// These come first, since the time is corrected as they change.
	wallWasSure := k.wallIsSure
	k.sure, k.wallIsSure = r.SureOfTime(), r.ClockSure()
	k.outvoted = r.ClockOutvoted()
	ahead, heard := r.ClockAhead()
	now, known := r.TimeKnown()
	_, boot.up = k.readUptime()
	alone := r.IsAlone()
	boot.heard, boot.ahead = heard && !alone, ahead.Milliseconds()
	passed := time.Since(k.readAt)
	k.readAt = k.readAt.Add(passed)
	if k.slept != nil {
		slept := k.slept()
		passed, k.hadSlept = passed+slept-k.hadSlept, slept
	}
	if earlier.Writer != writer {
		earlier = clock.Dot{Writer: writer}
	}
	// Where a sleep passes for a leap, it is the likelier.
	if (alone || len(boot.loneWriters) > 0) && k.slept != nil && !slices.Contains(boot.loneWriters, writer) {
		boot.loneWriters = append(boot.loneWriters, writer)
	}
	if leap := k.record.advance(now.UnixMilli(), known, passed); leap != 0 {
		if earlier = store.LastWritten(); max(leap, -leap) > leastLeap { // the store does not notice a small one
			earlier = store.LastBeforeLeap()
		}
		k.record.leapt(leap, earlier)
		k.record.leaptAlone(leap, earlier)
		k.record.outvoted.leapt(leap, earlier)
		k.mendSoon()
		k.notedAt = time.Time{}
	}
	if k.outvoted {
		k.record.outvoted.addAfter(earlier)
	}
	if k.sure && k.record.outvoted.regainTrack(now.UnixMilli(), boot.ahead) {
		k.mendSoon()
	}
	if !k.sure {
		k.record.doubtAfter(earlier)
	} else if k.record.sureAt = now.UnixMilli(); !alone {
		boot.loneWriters = nil
	}
	if k.wallIsSure && !wallWasSure {
		k.mendSoon()
	}
}

func (k *timekeeper) note() {
	k.notedAt = time.Now()
	if err := k.record.save(k.disk); err != nil {
		k.log.Debug("could not note the time of day", "error", err) // the store raises the alarm for a bad disk
	}
}

// mend corrects the deadlines as far as the clock's error is known, and forgets that error once it is sure that none is left to mend.
func (k *timekeeper) mend(ctx context.Context) {
	documents, err := k.postpone(ctx)
	switch {
	case err != nil:
		k.log.Debug("could not yet mend the deadlines that a wrong clock had set", "error", err)
		k.postponeAt = time.Now().Add(pauseAfterFailure)
	case documents == 0 && k.sure:
		k.record.forget()
		k.note()
		k.postponeAt = time.Now().Add(longestPause)
	default:
		if k.pause == 0 && documents > 0 {
			k.log.Warn("this node's clock was wrong, or may have been, when it set deadlines. It has gone over them", "documents", documents)
		}
		k.pause = min(max(2*k.pause, firstPause), longestPause)
		k.postponeAt = time.Now().Add(k.pause)
	}
}

// postpone returns how many documents have a deadline that may be wrong, whether or not it is in force.
func (k *timekeeper) postpone(ctx context.Context) (documents int, err error) {
	store := k.node.replica.Store()
	// No postponement is taken back until the machine's clock agrees with the swarm's. It may be the only one that is right.
	// And until the node is sure of the time, it only follows the leaps ahead that it has seen.
	slow := func(change clock.Dot) crdt.Slowness {
		if by := k.record.slowness(change); by.Known > 0 || k.sure && (by.Known == 0 || by.Lone || k.wallIsSure) {
			return by
		}
		return crdt.Slowness{}
	}
	needed := make([]bool, len(k.record.outvoted))
	if len(needed) > 0 {
		store.LastWritten() // so that the view has all their deadlines
	}
	v, err := store.View()
	if err != nil {
		return 0, err
	}
	defer v.Close()
	var writes errgroup.Group
	writes.SetLimit(postponementsAtOnce)
	last, now := "", k.node.replica.TimeOfDay().UnixMilli()
	err = v.Expiries(ctx, func(key string, e *crdt.Entry) {
		if i := k.record.outvoted.mayMend(e, k.record.reading); i >= 0 { // the time may have leapt since
			needed[i] = true
		}
		if key != last && e.MayNeedMending(k.record.slowness, now) {
			last, documents = key, documents+1
			writes.Go(func() error { return store.Postpone(key, slow) })
		}
	})
	if err = errors.Join(err, writes.Wait()); err == nil && k.sure {
		k.forgetOutvoted(needed)
	}
	return documents, err
}

// forgetOutvoted keeps only the ranges that are needed, and the one that is still growing.
func (k *timekeeper) forgetOutvoted(needed []bool) {
	var kept outvotedList
	for i, o := range k.record.outvoted {
		if needed[i] || o.isOpenFor(k.written.Writer) && k.outvoted {
			kept = append(kept, o)
		}
	}
	k.record.outvoted = kept
}
