package relay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// unpacker turns downloaded runs into rows. That is most of what a run costs, and on the
// loop it would hold up every live change that passes through this node. So a job does it.
type unpacker struct {
	queue       []*unpackable // oldest first
	queuedBytes int
	running     bool
	retryAt     time.Time // after the snapshot's keys could not be read
	ingestedAt  time.Time // when the last job that made a table began
	// applying is how long the loop has spent on runs since the last tick.
	applying time.Duration
	slow     slowPath
}

// unpackable is a run in the unpacker's queue.
type unpackable struct {
	run      *run
	queuedAt time.Time
	inPlace  bool // see [codec.IsInPlace]
	// packed is its pieces joined, and whole is that with its keys spelt out. They are empty until it is prepared.
	packed, whole string
	// These are set once it has been unpacked, or the store has ingested it.
	done, ingested bool
	span           crdt.Span
	err            error
	// failures counts the tables that failed with it among their runs. Declined says that the store left it out of one.
	failures int
	declined bool
}

// enqueue hands the unpacker the writer's downloaded runs, as far as they go on from the clock.
func (in *receiver) enqueue(w *writerState) {
	for at := w.have; ; {
		i := slices.IndexFunc(w.runs, func(u *run) bool { return (u.state == downloaded || u.state == queued) && u.extends(at) })
		if i < 0 {
			return
		}
		u := w.runs[i]
		if u.state == downloaded {
			u.state = queued
			u.chosen = true
			next := &unpackable{run: u, queuedAt: in.host.Now(), inPlace: u.keysOf != 0 && codec.IsInPlace(u.pieces[0].Body)}
			in.unpacker.queue = append(in.unpacker.queue, next)
			in.unpacker.queuedBytes += u.size
		}
		w.becomeUnpacking()
		at = u.to
	}
}

// unpack applies the runs that have been unpacked, and starts on the next. If the
// store is busy they wait: refusing them would waste the uplinks that brought them.
func (in *receiver) unpack() {
	k := &in.unpacker
	for len(k.queue) > 0 && !k.running && k.applying < maxApplying && !in.host.Now().Before(in.askAfter) && in.store.MayTakeRuns() {
		next := k.queue[0]
		next.done = next.done || next.run.state == dropped
		if !next.done && (len(k.queue) > 1 || next.run.size > min(pushBytes, in.cfg.IngestBytes) || next.run.keysOf != 0) {
			if now := in.host.Now(); (!in.packingOwn || in.isSwamped(now)) && !now.Before(k.retryAt) && !in.isGathering() {
				in.startUnpacking()
			}
			return
		}
		if !next.done { // it is not worth a job
			next.prepare(nil)
			next.unpack(nil)
		}
		began := in.host.Now()
		if !in.applyRun(next) {
			return
		}
		k.applying += in.host.Now().Sub(began)
		k.queuedBytes -= next.run.size
		k.queue = slices.Delete(k.queue, 0, 1)
	}
}

// startUnpacking has a job make tables of some runs of the queue, and unpack those that cannot wait for another.
func (in *receiver) startUnpacking() {
	k := &in.unpacker
	k.running = true
	job := &unpackJob{store: in.store, epoch: in.epoch, queue: slices.Clone(k.queue), leastBytes: in.leastToIngest(), longBytes: in.cfg.IngestBytes}
	job.chooseTables(k.queuedBytes)
	began := in.host.Now()
	in.host.Go(job.run, func() {
		k.running = false
		in.noteDropped(job.toIngest)
		if slices.ContainsFunc(job.toIngest, isIngested) {
			k.ingestedAt = began
		}
		if job.ingestErr != nil {
			in.noteFailedTable(job.ingestErr)
		}
		// Those that are done were the first of their writers, so they can go first.
		rest := slices.DeleteFunc(slices.Clone(k.queue), func(next *unpackable) bool { return next.done })
		k.queue = append(slices.DeleteFunc(k.queue, func(next *unpackable) bool { return !next.done }), rest...)
		in.stats.UnpackJobs++
		if job.keysErr != nil {
			in.cfg.Log.Debug("cannot look up the keys of a run; will try again", "error", job.keysErr)
			k.retryAt = in.host.Now().Add(scanRetry)
		}
		in.unpack()
	})
}

// unpackJob is what one job works on, off the loop.
type unpackJob struct {
	store                 Store
	epoch                 epoch.ID
	queue                 []*unpackable
	leastBytes, longBytes int
	// firsts has the first run of each writer. ToIngest is those for one table, and in the end all that the store was given.
	firsts, toIngest   []*unpackable
	laterTables        [][]*unpackable
	keysErr, ingestErr error
}

func (j *unpackJob) run(ctx context.Context) {
	if j.makeTables(ctx); j.keysErr != nil {
		return
	}
	packedBytes, rowBytes := 0, 0
	for _, next := range j.leftOver() {
		if !j.prepare(ctx, next) {
			return
		}
		if !next.inPlace {
			next.unpack(nil)
		} else if j.keysErr = j.store.UseKeys(ctx, j.epoch, next.unpack); j.keysErr != nil {
			next.packed, next.err, next.done = "", nil, false // the fault is this node's
			return
		}
		packedBytes += len(next.packed)
		rowBytes += len(next.span.Rows)
		if packedBytes >= unpackBytes || rowBytes >= unpackedBytes {
			return
		}
	}
}

func (j *unpackJob) prepare(ctx context.Context, next *unpackable) bool {
	if next.run.keysOf == 0 || next.packed != "" {
		next.prepare(nil)
	} else if j.keysErr = j.store.UseKeys(ctx, j.epoch, next.prepare); j.keysErr != nil {
		next.packed, next.err = "", nil // the fault is this node's
	}
	return j.keysErr == nil
}

// prepare and unpack may run off the loop. A downloaded run's name and pieces do not change until it has been applied.
func (next *unpackable) prepare(keys codec.Keys) {
	if next.packed != "" {
		return
	}
	name := next.run.runName
	var packed strings.Builder
	packed.Grow(name.size)
	for _, piece := range next.run.pieces {
		packed.WriteString(piece.Body)
	}
	next.packed = packed.String()
	if xxh3.HashString128(next.packed) != name.hash {
		next.err = fmt.Errorf("a run does not match its hash: %w", wire.ErrMalformed)
		return
	}
	next.whole = next.packed
	if name.keysOf != 0 {
		if next.whole, next.err = codec.Expand(next.packed, keys); next.err != nil {
			return
		}
	}
	span, _, err := codec.UnpackBlocks(codec.Split(next.whole).Rest)
	if err != nil || next.inPlace != codec.IsInPlace(next.whole) || span != (crdt.Span{Writer: name.writer, From: name.from, To: name.to}) {
		next.err = fmt.Errorf("a run is not what its name says: %w", wire.ErrMalformed)
	}
}

func (next *unpackable) unpack(keys codec.Keys) {
	if next.done = true; next.err == nil {
		next.span, next.err = codec.UnpackWith(next.whole, keys)
	}
}

// applyRun reports false if the store cannot take the run now.
func (in *receiver) applyRun(next *unpackable) (finished bool) {
	u, w := next.run, next.run.writer
	if u.state == dropped {
		w.becomeIdle()
		return true
	}
	err := next.err
	taken := next.ingested && u.extends(w.have)
	if err == nil && !taken && u.extends(w.have) {
		taken, err = in.apply([]crdt.Span{next.span})
		if !taken && err == nil {
			return false
		}
	}
	in.stats.RunsIn++
	in.stats.AbridgedRunsIn += min(u.keysOf, 1)
	w.becomeIdle()
	u.chosen = false
	switch {
	case err != nil:
		in.reject(u, err)
	case !taken:
		in.stats.WastedRunBytes += uint64(u.size)
		in.dropRun(u)
	default:
		in.noteApplied(next)
		in.hold(u, next.packed)
	}
	return true
}
