package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Choosing a source rests on one rule: ask only a neighbour that is ahead. One
// that gets the writer's changes through this node can never be, so a choice closes a
// cycle only if two are made at the same moment. Such a cycle starves, someone
// outside it is soon ahead, and the stall breaks it.

func (p *peer) measure(trip time.Duration) {
	if !p.measured {
		p.roundTrip = trip
		p.bestTrip = trip
		p.measured = true
	}
	p.roundTrip += (trip - p.roundTrip) / 4
	p.bestTrip = min(trip, p.bestTrip+(trip-p.bestTrip)/64)
}

// hop is how long a change takes to cross the link when all is well.
func (p *peer) hop() time.Duration { return hopOverhead + p.bestTrip/2 }

// timeout is how much later than another neighbour p may be. It goes by the
// path and not by the queues: a neighbour must not earn more time by being slow.
func (p *peer) timeout() time.Duration { return baseTimeout + 2*p.bestTrip }

// lastingCost is how soon a neighbour has the changes, and how busy it says that it is. Nothing
// else is a reason to leave a working source, since a new one has to spell out every key again. See journal 118.
func (s *subscription) lastingCost() time.Duration { return s.distance + s.peer.hop() + s.peer.price }

// cost ranks the neighbours when a source is needed. It adds how full the link is at the moment.
func (s *subscription) cost(now time.Time) time.Duration {
	p := s.peer
	cost := s.lastingCost() + max(0, p.roundTrip-p.bestTrip)/2
	if now.Before(p.backOffUntil) {
		cost += backOffPrice
	}
	return cost
}

// isAhead reports whether the neighbour could advance the writer now.
func (c *shared) isAhead(s *subscription) bool { return s.has > s.writer.have && c.inStep(s.peer) }

// consider weighs what a neighbour has just reported about a writer, and may switch to it.
func (in *receiver) consider(s *subscription, now time.Time) {
	w := s.writer
	if s == w.source {
		w.distance = s.distance + s.peer.hop()
	}
	if s.has <= w.have {
		return
	}
	in.watch(w, now)
	if w.state != streaming || w.source == s || !in.isAhead(s) {
		return
	}
	if s.state != unsubscribed {
		return // this node is its source
	}
	if s.has-w.have > in.cfg.SmallGap || now.Sub(w.since) < w.source.peer.timeout() {
		return // a switch is only for a stream that has settled
	}
	if in.isSwamped(now) {
		return // the new source would repeat all that waits in the inbox
	}
	if len(in.runs.all) >= crowdWriters && now.Sub(in.runs.movedAt) < s.peer.timeout() {
		return // a storm needs the uplinks more
	}
	gain := w.source.lastingCost() - s.lastingCost()
	trip := s.peer.bestTrip
	if gain > max(switchMargin, trip/2) && gain > time.Duration(in.host.Rand().Int64N(int64(max(sureMargin, 2*trip)))) {
		in.stats.Switches++
		former := w.source
		w.becomeStreaming(s, requestStream, now)
		w.former = former
	}
}

// heed ignores a notice about a request that has since been withdrawn.
func (in *receiver) heed(s *subscription, n notice, now time.Time) {
	w := s.writer
	if n == noticeNone || w.source != s {
		return
	}
	justSwitched := slices.Contains(w.subscriptions, w.former) && now.Sub(w.since) < s.peer.timeout()
	switch {
	case n == noticePacking:
		w.becomeAwaitingRun(now)
	case justSwitched: // it was ahead only by a run, which would repeat what this node holds
		w.becomeStreaming(w.former, requestBackfill, now)
	default:
		w.becomeIdle()
		w.lapses++
	}
	in.watch(w, now)
}

// watch has the writer reviewed, until no neighbour has more of it.
func (in *receiver) watch(w *writerState, now time.Time) {
	if w.isBehind {
		return
	}
	w.isBehind = true
	w.wanted = 0
	w.wantedAt = now
	w.reviewedAt = time.Time{}
	in.behind = append(in.behind, w)
}

func (in *receiver) tick(now time.Time) {
	in.unpacker.applying = 0
	in.applyOvertaken()
	in.tendCargo(now)
	in.tendInbox(now)
	if len(in.behind) == 0 {
		return
	}
	in.busy = !in.store.MayTakeRuns()
	in.unpack()
	in.chosenBytes, in.crowd.offered = 0, 0
	in.behind = slices.DeleteFunc(in.behind, func(w *writerState) bool {
		if w.state == idle && !w.awaitsOffer && !in.inbox.isDraining || now.Sub(w.reviewedAt) >= reviewEvery {
			w.isBehind = in.review(w, now)
		}
		if w.state >= backfilling {
			in.crowd.offered++
		}
		for _, u := range w.runs {
			if u.chosen && u.state < queued {
				in.chosenBytes += u.size
			}
		}
		return !w.isBehind
	})
	in.reviewCrowd(now)
}

// review finds a source or a run for a writer that has none, or has one that is not
// delivering. It reports whether a neighbour may still have more.
func (in *receiver) review(w *writerState, now time.Time) (stillBehind bool) {
	w.reviewedAt = now
	most, anyAhead := in.survey(w)
	if most < w.wanted || w.have >= w.wanted {
		w.wanted = most
		w.wantedAt = now
	}
	anyDownloads := in.pruneDownloads(w, now)
	in.enqueue(w)
	switch {
	case w.state == unpacking || now.Before(in.askAfter):
		return true
	case in.takesShortcut(w, now):
	case slices.ContainsFunc(w.runs, in.isWorthWaitingFor):
		in.backfill(w, now)
	case w.state == backfilling, w.state == awaitingRun && most == 0:
		w.becomeIdle()
		return true
	case most == 0, !in.mayAsk(w, most, requestBackfill):
	case w.state == idle:
		in.seek(w, most, now)
	default:
		in.checkSource(w, now)
	}
	return anyAhead || anyDownloads
}

// survey finds the most that a neighbour in step has of the writer, or zero if none
// is ahead. One on another epoch counts only in anyAhead: it may be back.
func (in *receiver) survey(w *writerState) (most clock.Seq, anyAhead bool) {
	for _, s := range w.subscriptions {
		anyAhead = anyAhead || s.has > w.have
		if in.isAhead(s) {
			most = max(most, s.has)
		}
	}
	return most, anyAhead
}

// subscribe makes s the writer's source, unless it is nil or may not be asked now.
func (in *receiver) subscribe(w *writerState, s *subscription, r request, now time.Time) {
	if s == nil || !in.mayAsk(w, s.has, r) {
		return
	}
	w.becomeStreaming(s, r, now)
	w.goal = 0
	if s.has > w.have+in.cfg.SmallGap {
		w.goal = s.has
	}
}

// checkSource leaves a source that another neighbour has been ahead of for too long.
func (in *receiver) checkSource(w *writerState, now time.Time) {
	source, p := w.source, w.source.peer
	waited := min(now.Sub(w.wantedAt), now.Sub(w.since))
	timeout := p.timeout()
	isBulk := (w.state == awaitingRun || w.have < w.goal) && in.inStep(p)
	if isBulk {
		timeout *= bulkTimeouts << min(w.timeouts, 10)
	}
	if waited <= timeout || in.mayBeInInbox(w, waited, now) || in.isOwnQueue(p, waited, now) {
		return
	}
	next := in.cheapest(w, now, func(s *subscription) bool { return s == source })
	if next == nil && waited <= soleSourceTimeouts*timeout {
		return
	}
	hasThem := source.has >= w.wanted && in.inStep(p)
	silent := now.Sub(p.heardAt) > maxClockGap+p.timeout()
	if hasThem || silent { // the fault is the neighbour's own, and not further up its tree
		p.backOffUntil = now.Add(backOffTime)
	}
	in.stats.Stalls++
	if isBulk {
		w.timeouts++
	}
	if next == nil {
		next = source
	}
	wasPacking := w.state == awaitingRun
	in.subscribe(w, next, requestBackfill, now)
	if wasPacking && next != source { // let it go on, as it may still be the first to have the run
		source.owesRequest = false
	}
}

// cheapest picks among the neighbours that are ahead, and that unfit, if given, does not rule out.
func (in *receiver) cheapest(w *writerState, now time.Time, unfit func(*subscription) bool) (best *subscription) {
	most, _ := in.survey(w)
	var bestCost time.Duration
	for _, s := range w.subscriptions {
		if !in.isAhead(s) || unfit != nil && unfit(s) || w.damaged && in.transfer.Suspects.BackedOff(s.peer.depot) {
			continue
		}
		cost := s.cost(now)
		if most-s.has > longGap*in.cfg.SmallGap { // it would leave a long gap to be closed again
			cost += backOffPrice / 2
		}
		if best == nil || cost < bestCost {
			best = s
			bestCost = cost
		}
	}
	return best
}
