package relay

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// packer makes runs for neighbours, one job at a time. A scan of the store costs
// nearly the same for one writer as for all, so it reads for all who are waiting.
// Its runs are then packed a few at a time, so that the first can leave early.
type packer struct {
	waiting  []*subscription // longest first; it may list some that have stopped waiting
	unpacked []scanned       // the last scan's runs that have yet to be packed
	handedIn []scanned       // see [Relay.PassOn]
	sequels  []*writerState  // that have any
	running  bool
	stale    bool // the store was repaired under the running job
	scanAt   time.Time
}

// scanned is a run as rows.
type scanned struct {
	crdt.Span
	partial bool
	// endedEarly is partial, for a run that came from a scan.
	endedEarly bool
}

// packed is a run that a job has made.
type packed struct {
	name       runName
	pieces     []transfer.Blob
	endedEarly bool
}

// supplyRun offers a neighbour a run from its cursor: one that is held, or else a new one.
func (o *server) supplyRun(s *subscription) {
	s.cursor = max(s.cursor, o.position(s)) // it may have had some from others while it waited, and the run will begin no earlier
	for _, u := range s.writer.runs {
		// One that is mostly a repeat costs this node nothing, so long as other neighbours are fetching it.
		isShared := u.extends(s.cursor) && o.goesByRun(s) && slices.ContainsFunc(o.peers, u.isOfUseTo)
		if u.state == held && (u.suits(s.cursor) || isShared) && o.mayOffer(s.peer) {
			o.handOver(u, s)
			offerSequels(u, s.peer)
			return
		}
	}
	s.state = packing
	s.notice = noticePacking
	s.mention()
	if !slices.Contains(o.packer.waiting, s) {
		o.packer.waiting = append(o.packer.waiting, s)
	}
}

// offerSequels offers the held runs that go on from u. A neighbour that had to ask for u has
// forgotten the first offers, and would otherwise ask for each of the others in turn.
func offerSequels(u *run, p *peer) {
	for _, later := range u.writer.runs {
		if later.state == held && later.from >= u.to {
			later.set.Tell(p.link)
		}
	}
}

// handOver ends a subscription with the offer of a run. The offer is made even if it
// was made before, as the neighbour may have had no use for it then.
func (o *server) handOver(u *run, s *subscription) {
	u.pin()
	u.set.Tell(s.peer.link)
	if u.size <= pushBytes && len(u.pieces) == 1 && o.inStep(s.peer) {
		u.set.Push(s.peer.link, transfer.Piece{}, u.pieces[0])
	}
	s.lapse()
}

func (o *server) discardPacking() {
	o.packer.stale = o.packer.running
	o.packer.unpacked, o.packer.handedIn = nil, nil
}

// pack starts the next job, if there is work for one.
func (o *server) pack(now time.Time) {
	k := &o.packer
	k.waiting = slices.DeleteFunc(k.waiting, func(s *subscription) bool { return s.state != packing || o.peer(s.peer.link) == nil })
	if len(k.handedIn) > 0 && !k.running { // it goes first, since no other node can pass it on
		run := k.handedIn[0]
		k.handedIn = slices.Delete(k.handedIn, 0, 1)
		o.startJob(slices.Insert(k.unpacked, 0, run), nil)
	}
	if k.running || len(k.waiting)+len(k.unpacked)+len(k.sequels) == 0 || o.unreadBytes(now) > o.workingBytes() {
		return
	}
	// A neighbour that has found its run elsewhere has stopped waiting.
	k.unpacked = slices.DeleteFunc(k.unpacked, func(run scanned) bool { return !o.isAwaited(run.Span) })
	if len(k.unpacked) > 0 {
		o.startJob(k.unpacked, nil)
		return
	}
	large, after := o.wanted()
	if len(large) > 0 {
		o.startJob(large, nil)
	} else if len(after) > 0 && !now.Before(k.scanAt) && o.store.MaySendRuns() {
		o.stats.Scans++
		o.startJob(nil, o.withShare(after))
	}
}

// unreadBytes is how far packing has run ahead of the links.
func (o *server) unreadBytes(now time.Time) (bytes int) {
	for _, u := range o.runs.all {
		if u.unread && now.Before(u.pinnedUntil) && slices.ContainsFunc(o.peers, u.isOfUseTo) {
			bytes += u.bytes
		}
	}
	return bytes
}

func (o *server) isAwaited(run crdt.Span) bool {
	w := o.writer(run.Writer)
	isOfShare := len(w.runs) == 0 && o.InStorm()
	return slices.Contains(w.sequels, run.From) || slices.ContainsFunc(w.subscriptions, func(s *subscription) bool {
		return s.state == packing && run.From <= s.cursor && s.cursor < run.To || isOfShare && o.mayOffer(s.peer) && o.position(s) == run.From
	})
}

// wanted lists what each writer's longest waiting neighbour needs. That is either one span of
// the tail that is too large for a live frame, or else a run from a scan of the store.
//
// The store may have room for only the first few runs, so those are shuffled: depots that
// were cut off together all hold the same backlog, and should each read a different part.
func (o *server) wanted() (large []scanned, after []clock.Dot) {
	seen := map[*writerState]bool{}
	for _, s := range o.packer.waiting {
		w := s.writer
		if seen[w] || !o.mayOffer(s.peer) || o.host.Now().Before(w.unsendable.retryAt) {
			continue
		}
		s.cursor = max(s.cursor, o.cut[w.id])
		span, inTail := w.spanAfter(s.cursor)
		switch {
		case s.cursor >= w.have: // a swap or a repair has come between
			s.lapse()
			continue
		case inTail && !o.fitsLive(w, span) && !o.isLongGap(w, s.cursor):
			o.noteLeaving(span)
			large = append(large, scanned{Span: span, partial: true})
		default:
			after = append(after, clock.Dot{Writer: w.id, Seq: o.startOfRun(s)})
		}
		seen[w] = true
	}
	o.host.Rand().Shuffle(len(after), func(i, j int) { after[i], after[j] = after[j], after[i] })
	o.packer.sequels = slices.DeleteFunc(o.packer.sequels, func(w *writerState) bool {
		w.sequels = slices.DeleteFunc(w.sequels, func(from clock.Seq) bool {
			isWanted, isDue := o.judgeSequel(w, from)
			if isWanted && isDue && !seen[w] && !o.host.Now().Before(w.unsendable.retryAt) {
				after, seen[w] = append(after, clock.Dot{Writer: w.id, Seq: from}), true
			}
			return !isWanted
		})
		return len(w.sequels) == 0
	})
	return large, after
}

// judgeSequel decides whether to pack the next run of a long backlog before it is asked for.
// Waiting to be asked would leave the links idle for a round trip and a scan after each run.
func (o *server) judgeSequel(w *writerState, from clock.Seq) (isWanted, isDue bool) {
	if from >= w.have || from <= o.cut[w.id] {
		return false, false
	}
	var furthest clock.Seq
	for _, s := range w.subscriptions {
		if o.inStep(s.peer) && s.has <= from {
			isWanted = true
			furthest = max(furthest, o.position(s))
		}
	}
	aheadBytes, isTaken := 0, false
	for _, u := range w.runs {
		if u.state == held && u.from > furthest && u.from < from { // later ones were packed for another neighbour, and cannot be used yet
			aheadBytes += max(u.size, sequelBytes/maxSequels)
		}
		isTaken = isTaken || u.extends(furthest) || u.to == furthest
	}
	return isWanted && isTaken, aheadBytes < sequelBytes
}

// startJob packs the first few of runs. If after is given, it gets them from a scan. Doing both in one
// job matters for a backlog in many small runs, which might otherwise never gain on a busy writer.
// For the same reason a job that has packed little goes on to the runs that follow.
func (o *server) startJob(runs []scanned, after []clock.Dot) {
	k := &o.packer
	k.running = true
	k.unpacked = nil
	o.packingOwn = slices.ContainsFunc(after, func(d clock.Dot) bool { return d.Writer == o.cfg.Self }) ||
		slices.ContainsFunc(runs, func(run scanned) bool { return run.Writer == o.cfg.Self })
	held := map[clock.WriterID]holding{}
	for _, d := range after {
		w := o.byWriter[d.Writer]
		held[w.id] = holding{have: w.have, tailFrom: o.streamsFrom(w, d.Seq)}
	}
	store, smallGap, encoding := o.store, o.cfg.SmallGap, o.encoding()
	var made []packed
	var refused []func() // to be noted on the loop
	var err error
	o.host.Go(func(ctx context.Context) {
		for bytes, scans := 0, 0; bytes < packBytes; runs = runs[1:] {
			if len(runs) == 0 && len(after) > 0 && scans < smallJobRuns && bytes < smallJobBytes {
				runs, err = scan(ctx, store, after, held, smallGap)
				after, scans = nil, scans+1
			}
			if len(runs) == 0 {
				return
			}
			run := runs[0]
			if one, failure := encoding.encode(ctx, run); failure != nil {
				refused = append(refused, func() { o.noteUnsendable(run.Span, failure) })
			} else if made = append(made, one); run.endedEarly {
				after = append(after, clock.Dot{Writer: run.Writer, Seq: run.To})
			}
			bytes += len(run.Rows)
			runs[0] = scanned{}
		}
	}, func() {
		k.running = false
		o.packingOwn = false
		if err != nil {
			o.cfg.Log.Warn("cannot read changes for a neighbour; will try again", "error", err)
		}
		if len(made) == 0 {
			k.scanAt = o.host.Now().Add(scanRetry)
		}
		if k.stale {
			k.stale = false
			return
		}
		k.unpacked = runs
		for _, note := range refused {
			note()
		}
		for _, run := range made {
			if o.canRead(run.name) {
				o.keep(run)
			} else { // a swap has come between
				o.writer(run.name.writer).spellUpTo = run.name.to
			}
		}
		o.transfer.Advance()
		o.pack(o.host.Now())
	})
}

// holding is how much of a writer the store held when a scan began, and the tail could stream.
type holding struct{ have, tailFrom clock.Seq }

// streamsFrom is where the tail could take over from runs that begin at some change. It may hold changes that it
// will not stream. A neighbour that was left to it for those would have to ask for each run in turn.
func (o *server) streamsFrom(w *writerState, at clock.Seq) clock.Seq {
	wouldChoke := func(s *subscription) bool { return s.state == packing && o.wouldChoke(s) }
	if span, inTail := w.spanAfter(at); inTail && !o.fitsLive(w, span) || slices.ContainsFunc(w.subscriptions, wouldChoke) {
		return w.have
	}
	if o.hasBurst(w) {
		return max(w.tailFrom(), o.burst.runsUpTo.Seq)
	}
	return w.tailFrom()
}

func scan(ctx context.Context, store Store, after []clock.Dot, held map[clock.WriterID]holding, smallGap clock.Seq) ([]scanned, error) {
	spans, err := store.Runs(ctx, after)
	if err != nil {
		return nil, err
	}
	runs := make([]scanned, len(spans))
	for i, span := range spans {
		// If runs come only a few changes at a time, the tail does better.
		h := held[span.Writer]
		tailTakesOver := span.To >= h.tailFrom && span.To-span.From <= smallGap
		endedEarly := span.To < h.have && !tailTakesOver
		runs[i] = scanned{span, endedEarly, endedEarly}
	}
	return runs, nil
}

func (o *server) noteSequel(w *writerState, made packed) {
	w.sequels = slices.DeleteFunc(w.sequels, made.name.extends)
	// A sequel that is held already has had its own packed, if that was wanted.
	follows := func(u *run) bool { return u.state == held && u.suits(made.name.to) }
	if !made.endedEarly || slices.ContainsFunc(w.runs, follows) {
		return
	}
	if w.sequels = append(w.sequels, made.name.to); len(w.sequels) > max(1, len(o.peers)) {
		w.sequels = w.sequels[1:]
	}
	if !slices.Contains(o.packer.sequels, w) {
		o.packer.sequels = append(o.packer.sequels, w)
	}
}

// keep holds a run that has been packed here, and offers it to all who can use it.
func (o *server) keep(made packed) *run {
	o.stats.RunsPacked++
	w := o.writer(made.name.writer)
	o.noteSequel(w, made)
	if made.name.from < w.unsendable.upTo && w.unsendable.upTo <= made.name.to {
		w.unsendable = unsendable{}
	}
	u := w.runNamed(made.name)
	if u != nil && u.state != held {
		o.dropRun(u)
	}
	if u == nil || u.state == dropped {
		u = o.openRun(made.name)
		u.state = held
		u.pieces = made.pieces
		u.addBytes(u.size + runOverheadBytes)
		u.set.Seed(len(u.pieces), uint64(w.id))
		isLargeWrite := w.isOwn && u.partial && !made.endedEarly && u.size > maxUnprovenBytes
		isOfBurst := o.burst.runsUpTo.Writer == w.id && u.from < o.burst.runsUpTo.Seq
		u.set.Clogs = isOfBurst || isLargeWrite && w.keepsOver(maxUnprovenBytes, u.to)
		u.unread = true
	}
	u.pin()
	for _, s := range w.subscriptions {
		if s.state == packing && o.mayOffer(s.peer) && u.extends(s.cursor) {
			o.handOver(u, s)
		}
	}
	u.offerToAll()
	return u
}
