package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Every neighbour streams this node's own changes from this node, so a burst of them leaves many times over.
// On a thin uplink the copies would queue in the sockets for minutes, before there was any sign of that.
//
// So once own changes go faster than the thinnest uplink could carry them, their frames are timed like the blocks
// of a run (see package transfer), and only a few seconds of them may be on their way. That is as many as the uplink has
// been seen to deliver, or any number once it has shown itself wide. What has to wait for long goes as a run, which neighbours share.
type burst struct {
	// sentBytes is what the thinnest uplink would still have queued of own changes, up to a bound.
	sentBytes float64
	drainedAt time.Time
	// gatheredBytes is their rows in the batches that have yet to be sent.
	gatheredBytes int
	held          []*subscription // these wait for the uplink, and are in no queue
	heldSince     time.Time       // since when some always have
	// runsUpTo ends the changes that have waited too long. Those are no longer streamed to anybody.
	runsUpTo clock.Dot
}

// isWary reports that a writer's changes are to be streamed only as the uplink delivers them.
func (o *server) isWary(w *writerState) bool {
	return w.isOwn && len(o.peers) > 1 && !o.transfer.UplinkIsWide()
}

// goesByRun reports that a subscription's next changes are of a burst that the uplink could not stream.
func (o *server) goesByRun(s *subscription) bool {
	upTo := o.burst.runsUpTo
	return upTo.Writer == s.writer.id && s.cursor < upTo.Seq && o.isWary(s.writer)
}

// hasBurst reports that some of a writer's changes have had to go as a run for want of uplink.
func (o *server) hasBurst(w *writerState) bool { return o.burst.runsUpTo.Writer == w.id }

// outruns reports that this node has written so much beyond a subscription's cursor that streaming it to every neighbour
// would fill the uplink for long. A run must then take its place, even straight after another.
func (o *server) outruns(s *subscription) bool {
	w, t := s.writer, o.transfer
	if !w.isOwn || s.cursor >= w.have || len(o.peers) < 2 {
		return false
	}
	// Pongs also queue in the neighbours' own uplinks, which can make a wide one seem full. So the operator's word comes first.
	if told := t.Uplink.KnownBytesPerSec(); told > 0 && !w.keepsOver(int(told*longestCatchUp.Seconds())/len(o.peers), s.cursor) {
		return false
	}
	if o.hasBurst(w) && (o.isWary(w) || t.UplinkWasFull()) && o.isLongGap(w, s.cursor) {
		return true
	}
	// The last run's bytes for each change are fewer than a stream's, so in doubt it streams.
	i := slices.IndexFunc(w.runs, func(u *run) bool { return u.state == held && u.from < s.cursor && u.to >= s.cursor })
	if i < 0 {
		return false
	}
	bytes := float64(w.runs[i].size) * float64(w.have-s.cursor) / float64(w.runs[i].to-w.runs[i].from)
	return t.Outlasts(bytes*float64(len(o.peers)), longestCatchUp)
}

// isNewcomer reports that a neighbour has come long after others that are being streamed to. Its gap then says nothing of the uplink.
func (o *server) isNewcomer(s *subscription) bool {
	return o.host.Now().Sub(s.peer.metAt) < stormLasts && slices.ContainsFunc(s.writer.subscriptions, func(other *subscription) bool {
		return other.state == sending && s.peer.metAt.Sub(other.peer.metAt) > longestCatchUp
	})
}

// startOfRun is where a run for s should begin. After a burst it begins early enough to do for
// the other neighbours too, so long as most of it is still new to this one.
func (o *server) startOfRun(s *subscription) clock.Seq {
	from, w := s.cursor, s.writer
	if o.hasBurst(w) {
		for _, other := range w.subscriptions {
			if at := w.afterRuns(o.position(other)); at < from && o.inStep(other.peer) && s.cursor-at <= w.have-s.cursor {
				from = at
			}
		}
	}
	return from
}

// afterRuns is where the runs that are held can take a neighbour. One that has yet to finish the last needs no part of it in the next.
func (w *writerState) afterRuns(at clock.Seq) clock.Seq {
	for {
		i := slices.IndexFunc(w.runs, func(u *run) bool { return u.state == held && u.extends(at) })
		if i < 0 {
			return at
		}
		at = w.runs[i].to
	}
}

// mustWait reports that no more own changes may be added to the batches in hand.
func (o *server) mustWait() bool {
	b := &o.burst
	return b.sentBytes+float64(b.gatheredBytes) > burstBytes && b.gatheredBytes >= o.transfer.RoomInFlight()
}

// hold sets aside a subscription that must wait. Its turn may come again as soon as the batches have been weighed.
func (o *server) hold(s *subscription) {
	s.isQueued = true
	o.burst.held = append(o.burst.held, s)
}

// resumeHeld queues those subscriptions again if there is room, and reports whether there were any.
func (o *server) resumeHeld() bool {
	held := o.burst.held
	if len(held) == 0 || o.isWary(held[0].writer) && o.mustWait() {
		return false
	}
	o.burst.held = nil
	for _, s := range held {
		s.isQueued = false
		o.wake(s)
		s.peer.liveDueAt = time.Time{}
	}
	return true
}

// reviewBurst gives runs to the subscriptions that have waited too long for the uplink.
func (o *server) reviewBurst(now time.Time) {
	b := &o.burst
	b.sentBytes = max(0, b.sentBytes-thinnestBytesPerSec*now.Sub(b.drainedAt).Seconds())
	b.drainedAt = now
	if len(b.held) == 0 {
		b.heldSince = now
		return
	}
	if !o.isWary(b.held[0].writer) || now.Sub(b.heldSince) < burstPatience {
		return
	}
	b.runsUpTo = clock.Dot{Writer: b.held[0].writer.id, Seq: b.held[0].writer.have}
	for _, s := range b.held {
		if s.isQueued = false; s.state == sending && s.cursor < s.writer.have && o.peer(s.peer.link) != nil {
			o.supplyRun(s)
		}
	}
	b.held = nil
}

// noteSent accounts for the own changes in a frame that has just been sent.
func (o *server) noteSent(sent *batch) {
	if sent.ownBytes == 0 {
		return
	}
	b := &o.burst
	b.sentBytes = min(b.sentBytes+float64(len(sent.body))*float64(sent.ownBytes)/float64(sent.rowBytes), 2*burstBytes)
	if b.sentBytes > burstBytes && len(o.peers) > 1 {
		o.transfer.TimeFrame(sent.to.link, host.TopicRelay, len(sent.body))
	}
}
