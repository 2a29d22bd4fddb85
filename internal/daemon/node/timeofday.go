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
	// usualClockWait is twice what it takes to dial a neighbour over a geostationary link, and hear its time.
	usualClockWait = 5 * time.Second
)

// timekeeper follows the time that a node goes by.
type timekeeper struct {
	node   *Node
	name   string
	disk   vfs.FS
	log    *slog.Logger
	slept  func() time.Duration // may be nil
	record timeRecord
	// hadRecord says that it could be read at the start.
	hadRecord bool
	// mustAsk says that the clock had moved far by then, since it was last checked.
	mustAsk bool

	// These are as of the last reading.
	readAt   time.Time // by the steady clock
	hadSlept time.Duration
	written  clock.Dot
	// wasAlone says that the depot has been the whole swarm, and that no other has borne its clock out since.
	wasAlone bool
	// gainedAlone is how far it has put its deadlines off for leaps ahead. A leap back takes no more than that away.
	gainedAlone int64
	wallIsSure  bool // see [replica.Replica.ClockSure]

	notedAt, postponeAt time.Time
	pause               time.Duration // the last between two rounds of postponing
}

func newTimekeeper(n *Node, name string, disk vfs.FS, log *slog.Logger) *timekeeper {
	k := &timekeeper{node: n, name: name, disk: disk, log: log, slept: sleepClock()}
	k.record, k.hadRecord = loadTimeRecord(disk)
	return k
}

// start must come before any client's write.
func (k *timekeeper) start() {
	now := k.node.replica.TimeOfDay().UnixMilli()
	k.record.restart(now)
	k.mustAsk = max(now-k.record.sureAt, k.record.sureAt-now) > leastTimeOff
	if !k.hadRecord {
		k.doubtEarlierWriters()
		if k.mustAsk = len(k.record.unsure) > 0; !k.mustAsk { // a new depot has no other time to compare with
			k.record.sureAt = now
		}
	}
	k.readAt, k.written = time.Now(), clock.Dot{Writer: k.node.replica.Store().Writer()}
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

// awaitNeighbours gives them a moment to say the time, before the node answers anybody. It cannot tell a long stop from a clock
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
	leap := k.record.advance(now.UnixMilli(), known, passed)
	if leap != 0 {
		earlier = store.LastBeforeLeap()
		k.record.leapt(leap, earlier)
	}
	alone := r.IsAlone()
	k.wasAlone = k.wasAlone || alone
	// Where a sleep passes for a leap, it is the likelier.
	if followed := max(leap, -k.gainedAlone); followed != 0 && k.wasAlone && k.slept != nil {
		k.gainedAlone += followed
		k.record.leaptAlone(followed, earlier)
		k.pause, k.postponeAt = 0, time.Time{}
	}
	if !sure {
		k.record.doubtAfter(earlier)
	} else if k.record.sureAt = now.UnixMilli(); !alone {
		k.wasAlone = false
	}
	was := k.wallIsSure
	if k.wallIsSure = r.ClockSure(); k.wallIsSure && !was {
		k.pause, k.postponeAt = 0, time.Time{}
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
		k.log.Debug("could not yet mend the deadlines that a wrong clock had set", "error", err)
		k.postponeAt = time.Now().Add(pauseAfterFailure)
	case documents == 0:
		k.record.unsure = nil
		k.note()
	default:
		if k.pause == 0 {
			k.log.Warn("this node's clock was wrong, or may have been, when it set deadlines. It has gone over them", "documents", documents)
		}
		k.pause = min(max(2*k.pause, firstPause), longestPause)
		k.postponeAt = time.Now().Add(k.pause)
	}
}

// postpone returns how many documents have a deadline that may be wrong, whether or not it is in force.
func (k *timekeeper) postpone(ctx context.Context) (documents int, err error) {
	store := k.node.replica.Store()
	// No life is cut short until the machine's clock agrees with the swarm's. It may be the only one that is right.
	slow := func(change clock.Dot) crdt.Slowness {
		if by := k.record.slowness(change); by.Known >= 0 || by.Lone || k.wallIsSure {
			return by
		}
		return crdt.Slowness{}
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
		if key != last && e.MayNeedMending(k.record.slowness, now) {
			last, documents = key, documents+1
			writes.Go(func() error { return store.Postpone(key, slow) })
		}
	})
	return documents, errors.Join(err, writes.Wait())
}
