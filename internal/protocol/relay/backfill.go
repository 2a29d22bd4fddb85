package relay

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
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
	// isCarried says that the node has yet to reach its epoch: see carry.go.
	isCarried bool
	// overdue says that it is no reason to wait any more, though it may still come.
	overdue bool
	// unproven says that this run was bad before. It is offered to nobody until it has been applied.
	unproven bool
	// suppliers are the depots that its pieces came from.
	suppliers []string
	// remnant, until it has been begun, is what came of it before an outage.
	remnant *remnant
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
	in.takeOffer(p, name)
	return nil
}

func (in *receiver) takeOffer(p *peer, name runName) {
	if max(p.epoch.Number, name.keysOf) > in.epoch.Number && !in.remainder.covers(name) {
		if len(p.offers) < maxEarlyOffers {
			p.offers = append(p.offers, name)
		}
		in.carry(name)
		return
	}
	now := in.host.Now()
	w := in.writer(name.writer)
	if name.to <= w.have || !in.canRead(name) || in.remainder.nextCut != nil && !in.remainder.covers(name) {
		return
	}
	u := w.runNamed(name)
	if u == nil {
		// Neighbours that only pass a run on have not read it. Taking an abandoned one from
		// them would let it go round for ever, each node fetching it from the last to give up.
		wasAbandoned := now.Before(in.abandoned[name])
		if wasAbandoned && w.on(p).has < name.to {
			return
		}
		in.noteOffer(w, name, now)
		u = in.openRun(name)
		u.download = download{in: in, unproven: wasAbandoned}
		u.set.SeedersOnly = wasAbandoned // an unfinished copy may still hold what spoilt it
		in.wantMissing(u)
	}
	u.overdue = false
	if w.source != nil && w.source.peer == p && (u.suits(w.have) || w.state == awaitingRun) { // this is its answer
		w.lapses++
	}
	in.watch(w, now)
	w.reviewedAt = time.Time{}
	if w.state != unpacking && in.isWorthWaitingFor(u) && !in.takesShortcut(w, now) {
		in.backfill(w, now)
	}
}

// isWorthWaitingFor reports whether a run is a better way on than a subscription.
func (in *receiver) isWorthWaitingFor(u *run) bool {
	w := u.writer
	switch {
	case u.state > downloading || u.overdue || !u.extends(w.have) || u.set.Peers() == 0:
		return false
	case u.state == downloading, u.remnant != nil && u.set.Obtainable():
		return true
	case u.remnant != nil: // the neighbour has no more of it than this node
		return false
	case in.remainder.covers(u.runName):
		return true
	case !u.suits(w.have): // mostly a repeat, so only if asking again has brought nothing better
		return w.lapses > 1
	case w.lapses > 0 || w.state == awaitingRun || u.to-w.have > longGap*in.cfg.SmallGap:
		return true
	case w.state != streaming && in.mayNeedRun(w, w.have, u.to): // it is what a crowd waits for: see [receiver.seek]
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
	in.leaveDeadEnd(w, now)
	timeout := in.longestTimeout() * bulkTimeouts
	if now.Sub(w.since) <= timeout<<min(w.timeouts, 10) {
		return
	}
	obtainable := slices.ContainsFunc(w.runs, func(u *run) bool { return in.isWorthWaitingFor(u) && u.set.Obtainable() })
	stillComing := slices.ContainsFunc(w.runs, func(u *run) bool { return u.chosen && now.Sub(u.usedAt) < timeout })
	if in.isFull() || (obtainable || stillComing) && !in.isStarved() {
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

// isStarved reports that a run which is late is not just waiting its turn. A straggler's own link is probably what
// is slow, and a second run of the same changes would take half of that.
func (in *receiver) isStarved() bool {
	return in.transfer.Starved() && (!in.remainder.straggles || in.transfer.Inflow() < thinnestBytesPerSec/2)
}

// leaveDeadEnd lets in the rivals of a run whose other pieces no neighbour has, if one of those is to be had whole.
// The neighbour that it was coming through may have lost its own source.
func (in *receiver) leaveDeadEnd(w *writerState, now time.Time) {
	for _, u := range w.runs {
		if len(w.runs) == 1 || !u.chosen || u.state != downloading || !u.extends(w.have) {
			continue
		}
		// The more of it has come, the longer it is worth waiting for.
		invested := time.Duration(float64(u.bytes) / (deadEndShare * in.transfer.Uplink.BytesPerSec()) * float64(time.Second))
		isWhole := func(rival *run) bool { return rival != u && rival.set.Seeders() > 0 && in.isWorthWaitingFor(rival) }
		if now.Sub(u.usedAt) > in.longestTimeout()/2+invested && !u.set.Obtainable() && slices.ContainsFunc(w.runs, isWhole) {
			u.chosen = false
		}
	}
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
			in.putAside(u)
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
	in.shun(u.runName)
	in.stats.WastedRunBytes += uint64(u.bytes)
	in.dropRun(u)
}

func (in *receiver) shun(name runName) {
	now := in.host.Now()
	if in.abandoned == nil {
		in.abandoned = map[runName]time.Time{}
	}
	maps.DeleteFunc(in.abandoned, func(_ runName, until time.Time) bool { return now.After(until) })
	in.abandoned[name] = now.Add(abandonFor)
}

// isFull reports that the node should begin no more runs for now.
func (in *receiver) isFull() bool { return in.busy || in.unpacker.queuedBytes > in.workingBytes()/4 }

// Accepts implements [transfer.Keeper]. A run that has been begun goes on, unless
// it [run.givesWay]: neighbours may be getting it through this node.
func (u *run) Accepts() bool {
	w, in := u.writer, u.in
	if u.isCarried {
		return u.state == downloading || u.state == offered && u.mayBeginCarrying()
	}
	if u.state != offered {
		return u.state == downloading && (u.chosen || w.state != unpacking) && !u.givesWay()
	}
	if w.state < backfilling || in.chosenBytes > in.workingBytes() || in.isFull() {
		return false
	}
	if last := w.lastChosen(); last != nil { // only the next run of a long backlog may come beside it
		return in.expectsSequel(last) && u.suits(last.to) || u.isNearerThan(last)
	}
	return in.isWorthWaitingFor(u) && !slices.ContainsFunc(w.runs, func(rival *run) bool { return rival.isCommonerThan(u) && in.isWorthWaitingFor(rival) })
}

// isCommonerThan reports that more neighbours offer a run than another of the same writer. The scheduler goes for
// what is rare. Among rivals that would keep both alive, each with few sources, and leave holes in the tails. See journal 852.
func (u *run) isCommonerThan(other *run) bool {
	return u.state == offered && other.remnant == nil && u.set.Peers() > other.set.Peers() && u.set.Obtainable()
}

// expectsSequel reports that another run is likelier to follow one than a stream is. A straggler is streamed no heavy gap.
func (in *receiver) expectsSequel(u *run) bool { return u.partial || in.remainder.straggles }

// givesWay reports that a rival is coming too and is nearer its end, and that the link is too thin to carry both soon.
func (u *run) givesWay() bool {
	w, lacks := u.writer, u.size-u.bytes
	if len(w.runs) == 1 || !u.extends(w.have) || float64(lacks) < float64(u.in.transfer.Inflow())*longRivalry.Seconds() {
		return false
	}
	now := u.c.host.Now()
	return slices.ContainsFunc(w.runs, func(rival *run) bool {
		isComing := rival.state == downloading && now.Sub(rival.usedAt) < longRivalry && rival.set.Obtainable()
		return isComing && rival.extends(w.have) && rival.size-rival.bytes < lacks
	})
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
	if u.in.chosenBytes += u.size; u.isCarried {
		u.in.cargo.bytes += u.size
	}
	if u.remnant != nil {
		u.resume()
	}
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
	in.runs.movedAt = u.usedAt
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
		if u.set.IsSeeder(p.link) && p.epoch.Number >= in.epoch.Number && (best == nil || s.cost(now) < best.cost(now)) {
			best = s
		}
	}
	return best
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
	if w.state == idle && in.expectsSequel(u) && slices.ContainsFunc(w.runs, func(next *run) bool { return next.suits(w.have) }) {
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
