package leaf

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// outflow is the updates of one session.
type outflow struct {
	// waiting says that the leaf wants one, and sending that one has begun. Updates counts those that have ended.
	waiting, sending bool
	updates          uint64
	// placed says that the leaf has given its position.
	placed bool
	// resting says that a lane's update has been whole since wholeAt, and is being kept open. Unmarked says that the leaf has yet to be told.
	resting, unmarked bool
	wholeAt           time.Time
	whole             end
	// confirmedAt is when the leaf was last told that it is level, by an end or by a pulse. Crossed says that a want has been passed over since the last end.
	confirmedAt time.Time
	crossed     bool
	// The update must have all that the node held at due. It is looked for at lookAt.
	due, lookAt time.Time
	// rest is what has yet to be sent of a part, and bytes counts the update's parts so far, which may come to roomBytes.
	rest      string
	bytes     int
	roomBytes uint64
	// partial is what the leaf has of the next part, if that is the one that it was being sent. Resumes says that it was.
	partial resume.Point
	resumes bool
	queue   *uplink.Queue
	// receiptAt is how much had been sent when a receipt was last asked for.
	receiptAt uint64
}

func (sv *Server) takeWant(s *session, w want) error {
	now := sv.host.Now()
	s.want, s.wantAt, s.origin = w, now, now.Add(-w.at)
	if !w.ready || s.sending || w.seen != s.updates { // it has crossed an update, and the leaf will say it again
		s.crossed = s.crossed || !w.keepsOpen
		return nil
	}
	due := now.Add(w.wait)
	switch {
	case w.prompt && w.wait == 0:
		due = now.Add(-min(promptSlack, w.pace, now.Sub(s.upAt)))
	case !w.prompt && w.pace < epochsAlone:
		due = sv.nextBeat(due, w.pace)
	}
	if !s.waiting || w.wait > 0 || due.Before(s.due) {
		s.waiting, s.due, s.lookAt = true, due, due
	}
	if w.position == "" {
		return nil
	}
	if s.partial, s.placed = w.partial, true; !s.pulseAt.IsZero() {
		s.pulseAt = now // it may be level
	}
	return s.feed.Seek(w.position)
}

// nextBeat is the first multiple of a pace after a time.
func (sv *Server) nextBeat(after time.Time, pace time.Duration) time.Time {
	return sv.started.Add(after.Sub(sv.started).Truncate(pace) + pace)
}

func (sv *Server) update(s *session, now time.Time) {
	if s.waiting && !now.Before(s.lookAt) {
		switch s.feed.Lag() {
		case NotNow:
			s.lookAt = now.Add(lookAgain)
		case Level:
			sv.skipBeat(s)
		case Behind:
			s.waiting, s.sending, s.bytes, s.roomBytes = false, true, 0, s.want.roomBytes
			s.feed.Begin(s.due)
		}
	}
	if s.resting && !now.Before(s.lookAt) {
		sv.goOn(s, now)
	}
	if s.sending && !s.resting {
		sv.push(s)
	}
}

// rest keeps a lane's update open, so that the next change need not wait a round trip for a want.
func (sv *Server) rest(s *session, e *End) {
	now := sv.host.Now()
	if !e.Empty {
		s.wholeAt, s.unmarked = now, true
	}
	s.resting, s.whole, s.lookAt = true, sv.wholeAsOf(s, e.At), now.Add(s.want.pace)
}

// goOn follows a rest. The end of what was sent before it goes only now, in a packet of its own. If the packet before
// has been lost, TCP then finds that out in one round trip, where its timer would take two or more.
func (sv *Server) goOn(s *session, now time.Time) {
	lag := s.feed.Lag()
	if s.crossed || lag == NotNow || now.Sub(s.wholeAt) >= keepOpenFor {
		sv.end(s, s.whole)
		return
	}
	if mark := s.whole; s.unmarked {
		mark.goesOn, s.unmarked = true, false
		send(sv.host, s.link, mark)
	}
	if s.lookAt = now.Add(s.want.pace); lag == Behind {
		s.resting = false
		s.feed.Begin(now)
	}
}

func (sv *Server) wholeAsOf(s *session, at time.Time) end {
	return end{at: at.Sub(s.origin), whole: true, current: sv.self.Current && !at.Before(sv.currentSince)}
}

// skipBeat is for a leaf for which there is nothing new.
func (sv *Server) skipBeat(s *session) {
	s.due = sv.nextBeat(sv.host.Now(), s.want.pace)
	s.lookAt = s.due
}

// push queues the update. A small one does not wait for the uplink.
func (sv *Server) push(s *session) {
	if s.rest == "" && !sv.takePart(s) {
		return
	}
	s.queue.Wake()
	if s.bytes <= smallBytes {
		s.queue.Rush(smallBytes)
	}
	w := s.queue.Window
	if s.rest != "" && w.NeedsReceipt() && s.receiptAt < w.SentBytes() { // it has shrunk since the last piece
		s.receiptAt = w.SentBytes()
		send(sv.host, s.link, piece{wantsReceipt: true})
	}
}

// sendPiece is a session's [uplink.Source].
func (sv *Server) sendPiece(s *session, mostBytes int) (sentBytes int, more bool) {
	n, w := min(len(s.rest), mostBytes), s.queue.Window
	if n == 0 {
		return 0, false
	}
	sent := w.SentBytes() + uint64(n)
	wantsReceipt := sent-s.receiptAt >= uint64(w.PieceBytes()) || w.Shuts(n)
	if wantsReceipt {
		s.receiptAt = sent
	}
	send(sv.host, s.link, piece{last: n == len(s.rest), resumes: s.resumes, wantsReceipt: wantsReceipt, data: s.rest[:n]})
	s.rest, s.resumes = s.rest[n:], false
	sv.stats.SentBytes += uint64(n)
	return n, s.rest != "" || sv.takePart(s)
}

// takePart reports false if the next is not ready, or the update has ended.
func (sv *Server) takePart(s *session) bool {
	if s.bytes >= maxUpdateBytes && s.feed.MayEndEarly() {
		sv.end(s, end{})
		return false
	}
	part, e := s.feed.Next()
	if part != "" {
		part, s.resumes = s.partial.Rest(part)
		s.partial = resume.Point{}
	}
	switch {
	case e != nil && e.Whole && s.isLane && !s.crossed && s.bytes > 0:
		sv.rest(s, e)
	case e != nil && e.Empty && !s.crossed && !s.want.prompt && sv.wholeAsOf(s, e.At).current == sv.self.Current:
		s.sending, s.waiting = false, true
		// An end would cost the leaf a want as well. So the next pulse comes a little early, and says as much.
		if now := sv.host.Now(); now.Sub(s.confirmedAt)+s.want.pace+confirmSlack >= pulseEvery {
			s.confirmedAt = now
			sv.pulse(s, e.At, true)
		}
		sv.skipBeat(s)
	case e != nil && e.Whole:
		sv.end(s, sv.wholeAsOf(s, e.At))
	case e != nil:
		sv.end(s, end{})
	case uint64(s.bytes+len(part)) > s.roomBytes:
		sv.end(s, end{unaffordable: true})
	default:
		s.rest, s.bytes = part, s.bytes+len(part)
		if part != "" {
			sv.foretell(s)
		}
	}
	return s.rest != ""
}

func (sv *Server) end(s *session, e end) {
	s.sending, s.resting, s.crossed, s.confirmedAt = false, false, false, sv.host.Now()
	s.updates++
	sv.stats.Updates++
	send(sv.host, s.link, e)
}
