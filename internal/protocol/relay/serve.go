package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
)

const (
	// maxLiveBytes bounds a span in the tail, and is where a batch is closed. So
	// a batch's rows stay under half a frame, even if they do not compress.
	maxLiveBytes = 256 << 10
	// maxLiveQueue is the queue at which a link's live changes wait in the tail.
	// A slow neighbour thus costs no memory; if it falls off the tail, it lapses.
	maxLiveQueue = 128 << 10
	// Fetches may queue roomTicks of a link's sending, and at most maxRoom.
	roomTicks = 4
	maxRoom   = 1 << 20
	// rowsPerByte is about how much rows shrink on the wire.
	rowsPerByte = 8
	// longGap is how many small gaps make one that a run should close.
	longGap = 4
	// So do heavyGap changes that pass heavyGapBytes: each may be a thousand edits.
	heavyGap, heavyGapBytes = 16, 1 << 20
	// maxPutOff is the longest that a fetch gives way to those for runs that are rarer,
	// or waits for its turn with a neighbour that has its run at hand.
	maxPutOff = 30 * time.Second
	// keepGuessesFor is how long runs that nobody has asked for outlast the last fetch.
	keepGuessesFor = time.Minute
)

// heedRequest starts, rewinds or stops what a neighbour gets of a stream.
func (r *Relay) heedRequest(t *tie, request verb) (ok bool) {
	p := t.peer
	switch request {
	case verbNone:
		return true
	case verbStop:
		t.setFeed(feedNothing)
		p.encoder.Forget(t.stream.writer)
	case verbFollow:
		t.setFeed(feedLive)
	case verbFetch:
		t.setFeed(feedFetch)
	default:
		return false
	}
	t.cursor, t.notice, t.hadRun, t.servedAt = t.has, verbNone, false, r.host.Now()
	if p.sending == t && !t.run.serves(t.cursor) { // it has come by that run elsewhere
		p.sending = nil
	}
	// A neighbour that has dropped a run at its swap may believe that it is only following.
	if request == verbFollow && r.isLongGap(t.stream, max(t.has, r.cut[t.stream.writer])) {
		t.notify(verbLapsed, feedNothing)
	}
	t.wake()
	return true
}

func (t *tie) setFeed(f feed) {
	p := t.peer
	switch {
	case f == t.feed:
	case f == feedFetch:
		p.fetches = append(p.fetches, t)
	case t.feed == feedFetch:
		p.fetches, t.run = slices.DeleteFunc(p.fetches, func(o *tie) bool { return o == t }), nil
		if p.sending == t {
			p.sending = nil
		}
	}
	t.feed = f
}

func (t *tie) notify(notice verb, f feed) {
	t.setFeed(f)
	t.notice = notice
	t.mention()
}

// take adds the tail's spans beyond the cursor to the batch, until they have
// used up room or there is a hole. It returns the room that is left.
func (r *Relay) take(t *tie, room int) int {
	for span := range t.stream.spansAfter(t.cursor) {
		if room <= 0 || span.From > t.cursor {
			break
		}
		r.batch, t.cursor, room = append(r.batch, span), span.To, room-codec.Size(span)
	}
	return room
}

// skipCut moves the cursor past what the neighbour's snapshot holds.
func (r *Relay) skipCut(t *tie) { t.cursor = max(t.cursor, r.cut[t.stream.writer]) }

// sendLive sends a neighbour what is new in the streams that it follows.
func (r *Relay) sendLive(p *peer, now time.Time) {
	if now.Before(p.liveDueAt) {
		return
	}
	for (len(p.ready) > 0 || p.encoder.Forgetful()) && r.host.Queued(p.link) < maxLiveQueue {
		for room := maxLiveBytes; room > 0 && len(p.ready) > 0; {
			t := p.ready[0]
			p.ready, t.isReady = p.ready[1:], false
			if t.feed != feedLive {
				continue
			}
			r.skipCut(t)
			if room = r.take(t, room); room > 0 && t.cursor < t.stream.have {
				t.notify(verbLapsed, feedNothing)
			}
			t.wake()
		}
		r.uplink.live.add(r.sendBatch(p))
		if len(p.ready) == 0 {
			p.liveDueAt = now.Add(r.uplink.hold())
		}
	}
}

// sendBatch empties r.batch into a frame, and returns its size.
func (r *Relay) sendBatch(p *peer) int {
	if len(r.batch) == 0 && !p.encoder.Forgetful() {
		return 0
	}
	body := mustEncode(p.encoder.Append(r.newFrame(frameSpans), r.batch))
	clear(r.batch)
	r.batch = r.batch[:0]
	r.send(p, body)
	return len(body)
}

// serveFetches gives the spare uplink to the neighbours in turn, and a turn lasts
// for a whole run. Sharing it chunk by chunk would finish all runs last, and a
// run can be applied only once it is whole.
func (r *Relay) serveFetches(now time.Time) {
	for _, p := range r.peers {
		// Live frames wait behind whatever is queued, so the queue is kept to what
		// the link has shown that it can send in a few ticks.
		if len(p.fetches) > 0 {
			drained := p.queued - r.host.Queued(p.link)
			p.room, p.waits = min(max(roomTicks*drained, 2*r.cfg.ChunkBytes), maxRoom), false
		}
	}
	for r.uplink.hasSpare() {
		p := r.nextInLine(now)
		if p == nil {
			break
		}
		sent := r.serveFetch(p)
		r.uplink.spend(sent)
		if p.waits = sent == 0; p.sending == nil {
			r.turns++
			p.turn = r.turns
		}
	}
	for _, p := range r.peers {
		if p.queued = 0; len(p.fetches) > 0 {
			p.queued, r.servedAt = r.host.Queued(p.link), now
		}
	}
	if now.Sub(r.servedAt) > keepGuessesFor {
		r.tail.unpacked.clear()
	}
	r.startScan(now)
	r.startPacking()
}

// line is how many fetches wait for this node's uplink. Waiting for a scan does
// not count: whoever left for another neighbour would only start one more.
func (r *Relay) line() (fetches int) {
	for _, p := range r.peers {
		if r.inStep(p) && !r.scan.running {
			fetches += len(p.fetches)
		}
	}
	return fetches
}

// nextInLine returns, of the neighbours that can be served now, the one that wants
// what this node has sent least often, and then the one that has waited longest.
// Sending each piece of a backlog to all in turn would keep them level, with nothing
// to give one another. This way one gets ahead, and the others go to it.
func (r *Relay) nextInLine(now time.Time) (next *peer) {
	fewest := 0
	for _, p := range r.peers {
		if len(p.fetches) == 0 || p.waits || !r.inStep(p) {
			continue
		}
		if p.waits = r.host.Queued(p.link) >= p.room; p.waits {
			continue
		}
		copies := -1
		if p.sending == nil {
			copies = r.copies(p.fetches[0], now)
		}
		if next == nil || copies < fewest || copies == fewest && p.turn < next.turn {
			next, fewest = p, copies
		}
	}
	return next
}

// copies counts how often the piece that a fetch needs next has been sent. A whole
// backlog gains nothing by this, and counts as new. So does the piece for a fetch
// that has waited long, which evidently has no other source.
func (r *Relay) copies(t *tie, now time.Time) int {
	if u := t.stream.runAfter(t.cursor); u != nil && r.isLongGap(t.stream, u.to) && now.Sub(t.servedAt) < maxPutOff {
		return u.copies
	}
	return 0
}

// fromTail reports whether the changes beyond at should go one by one.
//
// Across a short gap they do, though a run is shorter: one that straddles the
// next cut leaves its receiver unable to fold. Across a long gap they must not,
// even if the tail has them all, as it does on a depot that was alone for hours:
// its history is fifty times its net effect. After one whole run the tail takes
// over, or a fast writer would open a new long gap during every scan.
func (r *Relay) fromTail(s *stream, at clock.Seq, hadRun bool) bool {
	return s.keptAfter(at) != nil && (hadRun || !r.isLongGap(s, at))
}

func (r *Relay) isLongGap(s *stream, at clock.Seq) bool {
	return s.have > at+longGap*r.cfg.SmallGap || s.have > at+heavyGap && s.historyBytesAfter(at) > heavyGapBytes
}

// nextRun returns the kept run that goes on from at. A change too large for a
// live frame is kept as a run, but is history all the same: see fromTail.
func (r *Relay) nextRun(s *stream, at clock.Seq, hadRun bool) *run {
	if u := s.runAfter(at); u != nil && (!u.isOneChange() || hadRun || !r.isLongGap(s, at)) {
		return u
	}
	return nil
}
