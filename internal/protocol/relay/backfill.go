package relay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// A run is offered to neighbours from its first piece, before this node can unpack it.
// That is cut-through forwarding: otherwise each hop would add the whole run's time, while
// the uplinks further on stood idle. An offer is no part of the clock, and binds nobody.
//
// Several nodes may have packed runs for the same gap, each ending at a different change.
// All of them are wanted, and the first that the scheduler begins shuts out the rest.

// download is the part of a [run] that matters until it has been applied.
type download struct {
	in      *receiver
	missing int // pieces
	// chosen says that it has been begun, and shuts out its rivals.
	chosen bool
	// overdue says that it is no reason to wait any more, though it may still come.
	overdue bool
	// unproven says that this run was bad before. It is offered to nobody until it has been applied.
	unproven bool
	// suppliers are the depots that its pieces came from.
	suppliers []string
	// successor is a neighbour that had the whole run before this node did.
	successor *subscription
}

// Joined implements [transfer.Protocol]: a neighbour offers a run.
func (in *receiver) Joined(link host.Link, encoded string) error {
	name, err := decodeRunName(encoded)
	p := in.peer(link)
	if err != nil || p == nil {
		return err
	}
	now := in.host.Now()
	w := in.writer(name.writer)
	if name.to <= w.have || !in.canRead(name) {
		return nil
	}
	u := w.runNamed(name)
	if u == nil {
		// Neighbours that only pass a run on have not read it. Taking an abandoned one from
		// them would let it go round for ever, each node fetching it from the last to give up.
		wasAbandoned := now.Before(in.abandoned[name])
		if wasAbandoned && w.on(p).has < name.to {
			return nil
		}
		u = in.openRun(name)
		u.download = download{in: in, missing: name.pieceCount(), unproven: wasAbandoned}
		u.set.SeedersOnly = wasAbandoned // an unfinished copy may still hold what spoilt it
		for index := range u.missing {
			u.set.Want(transfer.Piece{Index: index})
		}
	}
	u.overdue = false
	if w.source != nil && w.source.peer == p && (u.suits(w.have) || w.state == awaitingRun) { // this is its answer
		w.lapses++
	}
	in.watch(w, now)
	if w.state != unpacking && in.isWorthWaitingFor(u) {
		in.backfill(w, now)
	}
	return nil
}

// isWorthWaitingFor reports whether a run is a better way on than a subscription.
func (in *receiver) isWorthWaitingFor(u *run) bool {
	w := u.writer
	switch {
	case u.state > downloading || u.overdue || !u.extends(w.have) || u.set.Peers() == 0:
		return false
	case u.state == downloading:
		return true
	case !u.suits(w.have): // mostly a repeat, so only if asking again has brought nothing better
		return w.lapses > 1
	case w.lapses > 0 || w.state == awaitingRun || u.to-w.have > longGap*in.cfg.SmallGap:
		return true
	}
	// No neighbour has these changes yet, so they are too large to be streamed, or are in nobody's tail.
	return u.from == w.have && !slices.ContainsFunc(w.subscriptions, in.isAhead)
}

// backfill waits for the runs on offer. If they are overdue, it asks another neighbour as well.
// Mere waiting is no reason: in a storm every uplink is full, and a second run would only add to that.
func (in *receiver) backfill(w *writerState, now time.Time) {
	if w.state == awaitingRun {
		w.lapses++
	}
	if w.state != backfilling {
		w.becomeBackfilling(now)
	}
	timeout := in.longestTimeout() * bulkTimeouts
	if now.Sub(w.since) <= timeout<<min(w.timeouts, 10) {
		return
	}
	obtainable := slices.ContainsFunc(w.runs, func(u *run) bool { return in.isWorthWaitingFor(u) && u.set.Obtainable() })
	stillComing := slices.ContainsFunc(w.runs, func(u *run) bool { return u.chosen && now.Sub(u.usedAt) < timeout })
	if in.isFull() || (obtainable || stillComing) && !in.transfer.Starved() {
		return
	}
	for _, u := range w.runs {
		u.chosen = u.state == queued
	}
	w.timeouts++
	w.since = now
	next := in.cheapest(w, now, func(s *subscription) bool {
		return slices.ContainsFunc(w.runs, func(u *run) bool { return in.isWorthWaitingFor(u) && u.set.IsSeeder(s.peer.link) })
	})
	if next == nil {
		return
	}
	in.stats.Stalls++
	for _, u := range w.runs {
		u.overdue = true
	}
	in.subscribe(w, next, requestBackfill, now)
}

func (in *receiver) longestTimeout() (longest time.Duration) {
	for _, p := range in.peers {
		longest = max(longest, p.timeout())
	}
	return longest
}

// pruneDownloads drops the unfinished runs that are of no more use, and reports whether any are left.
func (in *receiver) pruneDownloads(w *writerState, now time.Time) (anyLeft bool) {
	for _, u := range slices.Backward(w.runs) {
		unoffered := u.set.Peers() == 0
		switch {
		case u.state > downloaded:
		case u.to <= w.have, u.state == offered && unoffered:
			in.stats.WastedRunBytes += uint64(u.bytes)
			in.dropRun(u)
		case u.state != offered && now.Sub(u.usedAt) > runLife && !u.set.Obtainable():
			in.abandon(u)
		default:
			anyLeft = true
			if unoffered && u.state == downloading { // keep its pieces, as another node may pack the same run
				u.chosen = false
			}
		}
	}
	return anyLeft
}

func (in *receiver) abandon(u *run) {
	now := in.host.Now()
	if in.abandoned == nil {
		in.abandoned = map[runName]time.Time{}
	}
	maps.DeleteFunc(in.abandoned, func(_ runName, until time.Time) bool { return now.After(until) })
	in.abandoned[u.runName] = now.Add(abandonFor)
	in.stats.WastedRunBytes += uint64(u.bytes)
	in.dropRun(u)
}

// isFull reports that the node should begin no more runs for now.
func (in *receiver) isFull() bool { return in.busy || in.unpacker.queuedBytes > in.workingBytes()/4 }

// Accepts implements [transfer.Keeper]. A run that has been begun always goes on:
// neighbours may be getting it through this node.
func (u *run) Accepts() bool {
	w, in := u.writer, u.in
	if u.state != offered {
		return u.state == downloading && (u.chosen || w.state != unpacking)
	}
	if w.state < backfilling || in.chosenBytes > in.workingBytes() || in.isFull() {
		return false
	}
	if last := w.lastChosen(); last != nil { // only the next run of a long backlog may come beside it
		return last.partial && u.suits(last.to)
	}
	return in.isWorthWaitingFor(u)
}

// lastChosen follows the chosen runs on from the clock. It returns nil if there are none.
func (w *writerState) lastChosen() (last *run) {
	for at := w.have; ; at = last.to {
		i := slices.IndexFunc(w.runs, func(u *run) bool { return u.chosen && u.extends(at) })
		if i < 0 {
			return last
		}
		last = w.runs[i]
	}
}

// Began implements [transfer.Keeper].
func (u *run) Began() {
	if u.state != offered {
		return
	}
	u.state = downloading
	u.pieces = make([]transfer.Blob, u.pieceCount())
	u.usedAt = u.c.host.Now()
	u.chosen, u.chosenAt = true, u.usedAt
	if u.extends(u.writer.have) {
		u.writer.since = u.usedAt
	}
	u.in.chosenBytes += u.size
}

// Damaged implements [transfer.Keeper].
func (u *run) Damaged() { u.writer.damaged = true }

// Deliver implements [transfer.Keeper].
func (u *run) Deliver(p transfer.Piece, blob transfer.Blob, depot string) {
	in, w := u.in, u.writer
	if len(blob.Body) != min(u.pieceBytes, u.size-p.Index*u.pieceBytes) {
		in.transfer.Suspects.Blame(depot, fmt.Errorf("a piece of a run has the wrong length: %w", wire.ErrMalformed))
		u.Damaged()
		u.set.Want(p)
		return
	}
	if !slices.Contains(u.suppliers, depot) {
		u.suppliers = append(u.suppliers, depot)
	}
	isFirst := u.bytes == 0
	u.pieces[p.Index] = blob
	u.addBytes(len(blob.Body))
	u.usedAt = in.host.Now()
	u.missing--
	if u.missing > 0 {
		u.set.Have(p.Index)
	} else {
		u.set.HaveAll()
		u.state = downloaded
		u.successor = in.cheapestSeeder(u)
		in.enqueue(w)
	}
	if isFirst {
		u.offerToAll()
	}
}

// cheapestSeeder picks the neighbour to stream from once the run has been applied. One
// that has the same run will have the changes that follow it, which others may hold only
// inside a different run. And as it had the run first, this makes no cycle.
func (in *receiver) cheapestSeeder(u *run) (best *subscription) {
	now := in.host.Now()
	for _, p := range in.peers {
		s := u.writer.on(p)
		if u.set.IsSeeder(p.link) && (best == nil || s.cost(now) < best.cost(now)) {
			best = s
		}
	}
	return best
}

// unpacker turns downloaded runs into rows. That is most of what a run costs, and on the
// loop it would hold up every live change that passes through this node. So a job does it.
type unpacker struct {
	queue       []*unpackable // oldest first
	queuedBytes int
	running     bool
	retryAt     time.Time // after the snapshot's keys could not be read
	// unfit says that the store has failed to ingest some of the queue. It is not asked again until that has run empty.
	unfit bool
}

// unpackable is a run in the unpacker's queue.
type unpackable struct {
	run *run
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
			in.unpacker.queue = append(in.unpacker.queue, &unpackable{run: u})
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
	for len(k.queue) > 0 && !k.running && !in.host.Now().Before(in.askAfter) && !in.store.BusyForRuns() {
		next := k.queue[0]
		next.done = next.done || next.run.state == dropped
		if !next.done && (len(k.queue) > 1 || next.run.size > min(pushBytes, in.cfg.IngestBytes) || next.run.keysOf != 0) {
			if !in.packingOwn && !in.host.Now().Before(k.retryAt) {
				in.startUnpacking()
			}
			return
		}
		if !next.done { // it is not worth a job
			next.prepare(nil)
			next.unpack()
		}
		if !in.applyRun(next) {
			return
		}
		k.queuedBytes -= next.run.size
		k.queue = slices.Delete(k.queue, 0, 1)
	}
}

func (in *receiver) startUnpacking() {
	k := &in.unpacker
	k.running = true
	queue := slices.Clone(k.queue)
	store, id, ingestBytes := in.store, in.epoch, in.cfg.IngestBytes
	var toIngest []*unpackable
	if k.queuedBytes >= ingestBytes && !k.unfit {
		toIngest = firstOfEachWriter(queue)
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
		for _, next := range toIngest {
			if !prepare(next) {
				return
			}
		}
		if ingestErr = ingest(ctx, store, toIngest, ingestBytes); slices.ContainsFunc(toIngest, isIngested) {
			// A short run that was left over probably closes a gap in a writer's live changes. Those
			// stand still until it is applied, so it must not wait for the whole of a backlog.
			queue = slices.DeleteFunc(slices.Clone(toIngest), func(next *unpackable) bool { return next.ingested || next.run.size >= ingestBytes })
		}
		packedBytes, rowBytes := 0, 0
		for _, next := range queue {
			if !prepare(next) {
				return
			}
			next.unpack()
			packedBytes += len(next.packed)
			rowBytes += len(next.span.Rows)
			if packedBytes >= unpackBytes || rowBytes >= unpackedBytes {
				return
			}
		}
	}, func() {
		k.running = false
		in.noteDropped(toIngest)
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

// firstOfEachWriter picks the runs that can share a table. A node that falls behind
// has more of them waiting, and so makes fewer and larger tables.
func firstOfEachWriter(queue []*unpackable) (first []*unpackable) {
	for _, next := range queue {
		sameWriter := func(other *unpackable) bool { return other.run.writer == next.run.writer }
		if len(first) < maxIngestedRuns && !slices.ContainsFunc(first, sameWriter) {
			first = append(first, next)
		}
	}
	return slices.DeleteFunc(first, func(next *unpackable) bool { return next.run.state == dropped })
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
	if span, _, err := codec.UnpackBlocks(next.whole); err != nil || span != (crdt.Span{Writer: name.writer, From: name.from, To: name.to}) {
		next.err = fmt.Errorf("a run is not what its name says: %w", wire.ErrMalformed)
	}
}

func (next *unpackable) unpack() {
	if next.done = true; next.err == nil {
		next.span, next.err = codec.Unpack(next.whole, codec.MaxRunBytes)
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

// hold keeps a run that has been applied, for neighbours, and asks for what follows it.
func (in *receiver) hold(u *run, packed string) {
	w := u.writer
	for i := range u.pieces { // so that the frames that brought them can be freed
		u.pieces[i].Body = u.piece(packed, i)
	}
	u.state = held
	u.unproven = false
	u.addBytes(runOverheadBytes)
	u.offerToAll()
	in.advance(w, u.to)
	in.announce(w)
	w.noteProgress()
	now := in.host.Now()
	in.enqueue(w)
	if w.state == idle && u.partial && slices.ContainsFunc(w.runs, func(next *run) bool { return next.suits(w.have) }) {
		w.lapses++ // the tail would only be asked in vain
		w.becomeBackfilling(now)
	}
	if w.state != idle || !slices.Contains(w.subscriptions, u.successor) {
		return
	}
	// After one whole run the tail takes over, however long the gap has become. Otherwise
	// a fast writer would open a new long gap during every scan.
	request := requestResume
	if u.partial {
		request = requestBackfill
	}
	in.subscribe(w, u.successor, request, now)
}

// reject blames a bad run on its suppliers, if they all claim to hold its changes. One that
// does not has only passed it on unread, and the fault may be anywhere. The next try will tell.
func (in *receiver) reject(u *run, err error) {
	passedItOn := func(depot string) bool {
		return !slices.ContainsFunc(u.writer.subscriptions, func(s *subscription) bool { return s.peer.depot == depot && s.has >= u.to })
	}
	if !slices.ContainsFunc(u.suppliers, passedItOn) {
		for _, depot := range u.suppliers {
			in.transfer.Suspects.BlameSince(u.chosenAt, depot, fmt.Errorf("changes of writer %s: %w", u.writer.id, err))
		}
	}
	u.writer.damaged = true
	in.abandon(u)
}
