package relay

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// server is the half of the relay that gives neighbours what they have asked for.
type server struct {
	*shared
	packer     packer
	burst      burst
	batches    []batch // that have yet to be sent; at most one for each neighbour
	favouredAt time.Time
	// published is the last change that this node made, and ownBeforeSilence the last while it heard a neighbour.
	published, ownBeforeSilence clock.Dot
}

// sendState is what a neighbour is getting of one writer.
type sendState uint8

const (
	unsubscribed sendState = iota
	sending                // each change beyond the cursor, from the tail
	packing                // a run from the cursor. Invariant: listed in packer.waiting
)

// heed starts, rewinds or stops what a neighbour gets of a writer.
func (o *server) heed(s *subscription, r request) {
	w := s.writer
	if r == requestNone {
		if s.state == packing && s.has > s.cursor { // it has come by those changes elsewhere
			s.lapse()
		}
		return
	}
	s.notice = noticeNone
	s.cursor = o.position(s)
	if r == requestStop {
		s.state = unsubscribed
		s.peer.encoder.Forget(w.id)
		return
	}
	_, inTail := w.spanAfter(s.cursor)
	switch {
	case r != requestStream && o.outruns(s):
		if !o.isNewcomer(s) {
			o.burst.runsUpTo = clock.Dot{Writer: w.id, Seq: w.have}
		}
		o.supplyRun(s)
	case s.cursor >= w.have, inTail && (r == requestResume || !o.isLongGap(w, s.cursor)):
		s.state, s.liveFrom = sending, w.have
		o.wake(s)
	case r == requestStream:
		s.lapse()
	default:
		o.supplyRun(s)
	}
}

// isLongGap reports whether the changes beyond at should travel as a run.
//
// Across a short gap they go one by one, though a run is smaller: one that straddles the
// next cut leaves its receiver unable to fold. Across a long gap they must not, even if
// the tail has them all, as it does on a depot that was alone for hours: its history is
// fifty times its net effect.
//
// Nor are spared pages streamed to a node that has just fetched the epoch. It lacks as much of every writer, and shares its runs with all who return.
func (c *shared) isLongGap(w *writerState, at clock.Seq) bool {
	many := w.have > at+longGap*c.cfg.SmallGap || at <= c.cut[w.id] && w.have > at+c.cfg.SmallGap && w.hasSpared(at+1)
	return many || w.have > at+1 && w.keepsOver(heavyGap*c.liveBytes(), at+1) // one large change is no history
}

// liveBytes bounds a frame of streamed changes. Every neighbour gets it at once, and its heartbeats
// wait behind it. A larger span goes as a run, in small blocks which neighbours share.
func (c *shared) liveBytes() int {
	each := c.transfer.Uplink.BytesPerSec() * maxLiveTime.Seconds() / float64(max(len(c.peers), 1))
	return min(max(int(each), minLiveBytes), maxLiveBytes)
}

// frameBytes is liveBytes for one span. A frame that is cut short counts for nothing. If the uplink is thinner
// than this node was told, no link may last for a large one, so what has been lost once goes in the smallest.
func (o *server) frameBytes(w *writerState, span crdt.Span) int {
	if span.To <= w.lostUpTo {
		return minLiveBytes
	}
	return o.liveBytes()
}

func (o *server) fitsLive(w *writerState, span crdt.Span) bool {
	return codec.Size(span) <= o.frameBytes(w, span) && !o.mayClog(w, span)
}

// mayClog reports that a span is too large to go to every neighbour at once, unless the uplink has shown that
// it can take that. As a run it needs only one copy, and shows what the uplink can do.
//
// Nor is an own one streamed if only some of its copies could set out. The other neighbours would wait for those, and
// then be packed a run with it and the changes behind it, which would bring it a second time to those who had it.
func (o *server) mayClog(w *writerState, span crdt.Span) bool {
	if codec.Size(span) <= maxUnprovenBytes {
		return false
	}
	unproven := len(o.peers) > 1 && !o.transfer.UplinkIsAmple()
	if !unproven && !o.isWary(w) {
		return false
	}
	bytes := codec.RoughlyPacked(span)
	return bytes > maxUnprovenBytes && (unproven || bytes*len(o.peers) > o.transfer.MaxFlyingBytes())
}

// lapse ends a subscription that the tail cannot serve.
func (s *subscription) lapse() {
	s.state = unsubscribed
	s.notice = noticeLapsed
	s.mention()
}

func (c *shared) wakeSubscribers(w *writerState) {
	for _, s := range w.subscriptions {
		c.wake(s)
	}
}

// wake queues a subscription that has something to be sent. One that is far
// behind waits for spare bandwidth, so that it does not delay live changes.
func (c *shared) wake(s *subscription) {
	p, have := s.peer, s.writer.have
	if s.state != sending || s.cursor >= have {
		return
	}
	if s.cursor < s.writer.hurryUpTo {
		p.liveDueAt = time.Time{}
	}
	if s.isQueued {
		return
	}
	s.isQueued = true
	if have-s.cursor > c.cfg.SmallGap {
		p.catchingUp = append(p.catchingUp, s)
		p.catchUpQueue.Wake()
	} else {
		p.live = append(p.live, s)
	}
}

// awaitsWord reports that this node has made many changes since it heard anybody, and should send nothing until it does.
// What is written to a dead link may have arrived, for all that it can tell, so no sift could take it back. See journal 294.
func (o *server) awaitsWord() bool {
	if o.cfg.AllSilent == nil || o.published.Writer != o.ownBeforeSilence.Writer || !o.cfg.AllSilent() {
		o.ownBeforeSilence = o.published
	}
	return o.published.Seq > o.ownBeforeSilence.Seq+maxSentInSilence
}

func (o *server) tick(now time.Time) {
	if o.awaitsWord() {
		return
	}
	o.reviewBurst(now)
	o.resumeHeld()
	o.sendLive(now)
	o.pack(now)
	o.favourLaggards(now)
}

// sendLive sends each neighbour what is new from the writers that it subscribes to.
func (o *server) sendLive(now time.Time) {
	for more := true; more; {
		more = false
		for _, p := range o.peers {
			hasNews := len(p.live) > 0 || p.encoder.Forgetful()
			if !hasNews || !o.inStep(p) || now.Before(p.liveDueAt) || o.host.Queued(p.link) >= maxLiveQueue {
				continue
			}
			o.gather(p, &p.live, maxLiveBytes)
			o.notePacket(p)
			if len(p.live) == 0 {
				p.liveDueAt = now.Add(o.transfer.Uplink.Hold(p.bestTrip))
			} else {
				more = true
			}
		}
		o.transfer.Uplink.NoteLive(o.sendBatches())
		more = o.resumeHeld() || more
	}
}

// catchUp is the [uplink.Source] of a neighbour's subscriptions that are far behind.
func (o *server) catchUp(p *peer, mostBytes int) (sentBytes int, more bool) {
	for sentBytes == 0 && len(p.catchingUp) > 0 && o.inStep(p) && !o.awaitsWord() {
		o.gather(p, &p.catchingUp, min(rowsPerByte*mostBytes, maxLiveBytes))
		sentBytes = o.sendBatches()
	}
	return sentBytes, len(p.catchingUp) > 0
}

// batch is the spans for one frame.
type batch struct {
	to    *peer
	spans []crdt.Span
	// rowBytes is the size of the spans, ownBytes of those that this node made, and lateBytes of those from before their subscriptions.
	rowBytes, ownBytes, lateBytes int
	body                          []byte
	err                           error
}

// gather makes a batch of up to about roomBytes of rows, for the first subscriptions in a queue.
func (o *server) gather(p *peer, queue *[]*subscription, roomBytes int) {
	b := batch{to: p, spans: p.spareSpans}
	for roomBytes > 0 && len(*queue) > 0 {
		s := (*queue)[0]
		*queue = (*queue)[1:]
		s.isQueued = false
		if s.state == sending {
			roomBytes = o.take(&b, s, roomBytes)
			o.wake(s)
		}
	}
	if len(b.spans) > 0 || p.encoder.Forgetful() {
		o.batches = append(o.batches, b)
	}
}

// sendBatches returns the size of the frames. Each link has an encoder of its own, and
// encoding is most of a hub's work, so all of its processors take part. See journal 101.
func (o *server) sendBatches() (bytes int) {
	if len(o.batches) == 0 {
		return 0
	}
	o.host.Share(len(o.batches), func(i int) {
		b := &o.batches[i]
		b.body, b.err = b.to.encoder.Append(o.newFrame(frameSpans), b.spans)
	})
	for _, b := range o.batches {
		if b.err != nil {
			o.abandon(&b)
			continue
		}
		o.send(b.to, b.body)
		o.noteSent(&b)
		late := len(b.body) * b.lateBytes / max(b.rowBytes, 1)
		o.stats.CatchUpBytesOut += uint64(late)
		o.stats.LiveBytesOut += uint64(len(b.body) - late)
		bytes += len(b.body)
	}
	for _, b := range o.batches {
		clear(b.spans) // or they would keep the tail's pages
		b.to.spareSpans = b.spans[:0]
	}
	o.burst.gatheredBytes = 0
	clear(o.batches)
	o.batches = o.batches[:0]
	return bytes
}

// take adds the tail's spans beyond the cursor to a batch, and returns the room that is left.
func (o *server) take(b *batch, s *subscription, roomBytes int) int {
	w, isWary := s.writer, o.isWary(s.writer)
	s.cursor = max(s.cursor, o.cut[w.id])
	for span := range w.spansFrom(s.cursor, &s.bookmark) {
		if !o.fitsLive(w, span) || span.To == w.unsendable.upTo || o.goesByRun(s) || o.wouldChoke(s) {
			o.supplyRun(s)
			return roomBytes
		}
		if isWary && o.mustWait() {
			o.hold(s)
			return roomBytes
		}
		o.noteLeaving(span)
		size := codec.Size(span)
		b.spans, b.rowBytes = append(b.spans, span), b.rowBytes+size
		if span.To <= s.liveFrom {
			b.lateBytes += size
		}
		if w.isOwn {
			b.ownBytes += size
			o.burst.gatheredBytes += size
		}
		s.cursor, s.streamed = span.To, max(s.streamed, span.To)
		roomBytes = min(roomBytes, o.frameBytes(w, span)) - size
		if roomBytes <= 0 || isWary && b.ownBytes >= waryFrameBytes {
			return 0
		}
	}
	if s.cursor < w.have {
		s.lapse()
	}
	return roomBytes
}

func (o *server) noteLeaving(span crdt.Span) {
	if o.cfg.Streaming != nil {
		o.cfg.Streaming(span)
	}
}
