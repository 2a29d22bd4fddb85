package relay

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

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
	// unfit says that the store has failed to ingest some of the queue. It is not asked again until that has run empty.
	unfit bool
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

const (
	// Runs that are read in place are worth a table at this fraction of [Config.IngestBytes]: by default, 500 rows.
	inPlaceFraction = 128
	// gatherFor is the least time between such small tables. Each costs half a dozen syncs of the disk.
	gatherFor = 200 * time.Millisecond
)

// leastToIngest is how many bytes of the queue's runs are worth a table.
func (in *receiver) leastToIngest() int {
	if slices.ContainsFunc(in.unpacker.queue, func(next *unpackable) bool { return next.inPlace }) {
		return in.cfg.IngestBytes / inPlaceFraction
	}
	return in.cfg.IngestBytes
}

// isGathering reports that the queue would make a small table, and should wait for more runs.
func (in *receiver) isGathering() bool {
	k := &in.unpacker
	return in.host.Now().Before(k.ingestedAt.Add(gatherFor)) && k.queuedBytes < in.cfg.IngestBytes && k.queuedBytes >= in.leastToIngest() &&
		len(k.queue) < maxIngestedRuns
}

func (in *receiver) startUnpacking() {
	k := &in.unpacker
	k.running = true
	queue := slices.Clone(k.queue)
	store, id, longBytes, ingestBytes, began := in.store, in.epoch, in.cfg.IngestBytes, in.leastToIngest(), in.host.Now()
	var toIngest []*unpackable
	var laterTables [][]*unpackable
	if k.queuedBytes >= ingestBytes && !k.unfit {
		toIngest = firstOfEachWriter(queue)
		laterTables = smallTablesAfter(toIngest, queue)
	}
	var err, ingestErr error
	in.host.Go(func(ctx context.Context) {
		prepare := func(next *unpackable) bool {
			if next.run.keysOf == 0 || next.packed != "" {
				next.prepare(nil)
			} else if err = store.UseKeys(ctx, id, next.prepare); err != nil {
				next.packed, next.err = "", nil // the fault is this node's
			}
			return err == nil
		}
		txns := 0
		for i, next := range toIngest {
			if i >= maxIngestedRuns && (txns < i*manyTxns || txns > maxTxnsTogether) {
				toIngest, laterTables = toIngest[:i], nil
				break
			}
			if !prepare(next) {
				return
			}
			if next.err == nil {
				txns += codec.Transactions(codec.Split(next.whole).Rest)
			}
		}
		ingestErr = ingest(ctx, store, toIngest, ingestBytes)
		for _, runs := range laterTables {
			if ingestErr != nil || !all(toIngest, isIngested) || !all(runs, prepare) {
				break
			}
			toIngest, ingestErr = append(toIngest, runs...), ingest(ctx, store, runs, ingestBytes)
		}
		if slices.ContainsFunc(toIngest, isIngested) {
			// A short run that was left over probably closes a gap in a writer's live changes. Those
			// stand still until it is applied, so it must not wait for the whole of a backlog.
			queue = slices.DeleteFunc(slices.Clone(toIngest), func(next *unpackable) bool { return next.ingested || next.run.size >= longBytes })
		}
		packedBytes, rowBytes := 0, 0
		for _, next := range queue {
			if !prepare(next) {
				return
			}
			if !next.inPlace {
				next.unpack(nil)
			} else if err = store.UseKeys(ctx, id, next.unpack); err != nil {
				next.packed, next.err, next.done = "", nil, false // the fault is this node's
				return
			}
			packedBytes += len(next.packed)
			rowBytes += len(next.span.Rows)
			if packedBytes >= unpackBytes || rowBytes >= unpackedBytes {
				return
			}
		}
	}, func() {
		k.running = false
		in.noteDropped(toIngest)
		if slices.ContainsFunc(toIngest, isIngested) {
			k.ingestedAt = began
		}
		k.unfit = ingestErr != nil || k.unfit && len(k.queue) > 1
		// Those that are done were the first of their writers, so they can go first.
		rest := slices.DeleteFunc(slices.Clone(k.queue), func(next *unpackable) bool { return next.done })
		k.queue = append(slices.DeleteFunc(k.queue, func(next *unpackable) bool { return !next.done }), rest...)
		in.stats.UnpackJobs++
		if err != nil {
			in.cfg.Log.Debug("cannot look up the keys of a run; will try again", "error", err)
			k.retryAt = in.host.Now().Add(scanRetry)
		}
		in.unpack()
	})
}

// noteDropped takes account of runs that were dropped, as at a swap, while the store was ingesting
// them. The node has their changes all the same, and may be the only one that can pass them on.
func (in *receiver) noteDropped(runs []*unpackable) {
	for _, next := range runs {
		if w := next.run.writer; next.ingested && next.run.state == dropped {
			in.catchUp(w, in.store.Clock())
		}
	}
}

func isIngested(next *unpackable) bool { return next.ingested }

// firstOfEachWriter picks the runs that can be ingested together. A node that falls behind
// has more of them waiting, and so makes fewer and larger tables.
func firstOfEachWriter(queue []*unpackable) (first []*unpackable) {
	for _, next := range queue {
		sameWriter := func(other *unpackable) bool { return other.run.writer == next.run.writer }
		if len(first) < maxRunsTogether && !slices.ContainsFunc(first, sameWriter) {
			first = append(first, next)
		}
	}
	return slices.DeleteFunc(first, func(next *unpackable) bool { return next.run.state == dropped })
}

// smallTablesAfter picks the next run of each writer, and so on, for as long as that leaves the job small.
func smallTablesAfter(first, queue []*unpackable) (later [][]*unpackable) {
	queue = slices.Clone(queue)
	for last, bytes := first, packedBytesOf(first); len(later)+1 < smallJobRuns; later = append(later, last) {
		queue = slices.DeleteFunc(queue, func(next *unpackable) bool { return slices.Contains(last, next) })
		last = firstOfEachWriter(queue)
		if bytes += packedBytesOf(last); len(last) == 0 || bytes > smallJobBytes {
			break
		}
	}
	return later
}

func packedBytesOf(runs []*unpackable) (bytes int) {
	for _, next := range runs {
		bytes += next.run.size
	}
	return bytes
}

func all(runs []*unpackable, holds func(*unpackable) bool) bool {
	return !slices.ContainsFunc(runs, func(next *unpackable) bool { return !holds(next) })
}

func ingest(ctx context.Context, store Store, runs []*unpackable, leastBytes int) error {
	whole := make([]string, len(runs))
	for i, next := range runs {
		if whole[i] = next.whole; next.err != nil {
			return next.err
		}
	}
	taken, err := store.Ingest(ctx, whole, leastBytes)
	for _, i := range taken {
		runs[i].done, runs[i].ingested = true, true
	}
	return err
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
		in.hold(u, next.packed)
	}
	return true
}
