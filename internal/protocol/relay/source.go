package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Choosing a source rests on one rule: ask only a neighbour that is ahead. One
// that gets the stream through this node can never be, so a choice closes a
// cycle only if two are made at the same moment. Such a cycle starves, someone
// outside it is soon ahead, and the stall breaks it.

const (
	// A working source is left only for one that is cheaper by switchMargin, and
	// for certain only if by sureMargin. In between it is left to chance, or all
	// streams would run to the same idle neighbour at once, and then back. Both
	// grow with the round trip, since a switch repeats that much of the stream.
	switchMargin = 60 * time.Millisecond
	sureMargin   = 600 * time.Millisecond
	// reaskPatiences is how long a source with no rival may sit on a stream.
	// Asking again repeats whatever is queued, so it must be rare.
	reaskPatiences = 8
	// surveyEvery is how often a stream that is being followed is checked for a
	// stall. Under load nearly all streams are a little behind, all the time.
	surveyEvery = basePatience / 5
)

// Confine stops all streams but the given writers', until it is called with nil.
// The relay still serves what it has, and knows how far behind it is.
func (r *Relay) Confine(only map[clock.WriterID]bool) {
	if r.only = only; only == nil {
		return
	}
	for _, s := range r.streams {
		if r.excludes(s) {
			s.leave()
		}
	}
}

func (r *Relay) excludes(s *stream) bool { return r.only != nil && !r.only[s.writer] }

// consider weighs what a neighbour has just reported about a stream.
func (r *Relay) consider(t *tie, now time.Time) {
	s := t.stream
	if t == s.source {
		s.distance = t.distance + t.peer.hop()
	}
	if t.reach() <= s.have {
		return
	}
	r.watch(s, now)
	if s.source == nil || s.source == t || s.fetching || len(s.parked) > 0 || t.feed != feedNothing || !r.offers(t) {
		return
	}
	if t.has-s.have > r.cfg.SmallGap || now.Sub(s.askedAt) < s.source.peer.patience() {
		return
	}
	gain, trip := s.source.cost(now)-t.cost(now), t.peer.bestTrip
	if gain > max(switchMargin, trip/2) && gain > time.Duration(r.host.Rand().Int64N(int64(max(sureMargin, 2*trip)))) {
		r.stats.Switches++
		former := s.source
		s.ask(t, false, now)
		s.former = former
	}
}

// offers reports whether the neighbour could advance the stream now.
func (r *Relay) offers(t *tie) bool { return t.has > t.stream.have && r.mayAsk(t.peer) }

func (r *Relay) mayAsk(p *peer) bool { return r.inStep(p) && !r.suspects.BackedOff(p.name) }

// watch has chooseSources look at the stream until no neighbour is ahead.
func (r *Relay) watch(s *stream, now time.Time) {
	if !s.isBehind {
		s.isBehind, s.wanted, s.wantedAt, s.surveyedAt = true, 0, now, time.Time{}
		r.behind = append(r.behind, s)
	}
}

// chooseSources finds a source for each stream that is behind and has none, or
// has one that is not delivering.
func (r *Relay) chooseSources(now time.Time) {
	var wishes []wish
	swamped := len(r.behind) > 0 && r.swamped()
	r.behind = slices.DeleteFunc(r.behind, func(s *stream) bool {
		if s.source != nil && !s.fetching && now.Sub(s.surveyedAt) < surveyEvery {
			return false
		}
		s.surveyedAt = now
		most, holders, anyAhead := r.survey(s)
		if most < s.wanted || s.have >= s.wanted {
			s.wanted, s.wantedAt = most, now
		}
		paused := now.Before(r.askAfter) || r.excludes(s) || len(s.parked) > 0
		switch {
		case s.source == nil && r.anyPromises(s) && !paused && !swamped:
			wishes = append(wishes, wish{s, holders})
		case holders == 0:
			s.isBehind, s.lapsed = anyAhead, false
		case paused:
		case s.fetching:
			r.checkFetch(s, now)
		case s.source != nil && !r.stalled(s, now):
		case s.lapsed || most-s.have > r.cfg.SmallGap:
			if s.leave(); !swamped || most-s.have <= longGap*r.cfg.SmallGap {
				wishes = append(wishes, wish{s, holders})
			}
		default:
			r.follow(s, now)
		}
		return !s.isBehind
	})
	r.openFetches(wishes, now)
}

// survey finds the most that a neighbour in step has of the stream, and how many
// are ahead. One on another epoch counts only in anyAhead: it may be back.
func (r *Relay) survey(s *stream) (most clock.Seq, holders int, anyAhead bool) {
	for _, t := range s.ties {
		if t.has > s.have {
			anyAhead = true
			if r.mayAsk(t.peer) {
				most, holders = max(most, t.has), holders+1
			}
		}
	}
	return most, holders, anyAhead
}

// stalled reports whether the stream should give up on the source that it follows.
func (r *Relay) stalled(s *stream, now time.Time) bool {
	waited, patience := min(now.Sub(s.wantedAt), now.Sub(s.askedAt)), s.source.peer.patience()
	if waited <= patience {
		return false
	}
	if r.cheapest(s, now, func(t *tie) bool { return t != s.source }) == nil && waited <= reaskPatiences*patience {
		return false
	}
	if s.source.has >= s.wanted && r.inStep(s.source.peer) || now.Sub(s.source.peer.heardAt) > maxClockGap+patience {
		// The fault is the neighbour's own, and not further up its tree.
		s.source.peer.shunnedUntil = now.Add(shunFor)
	}
	r.stats.Stalls++
	return true
}

// follow moves the stream to the cheapest neighbour that is ahead, other than
// the present source if there is any choice.
func (r *Relay) follow(s *stream, now time.Time) {
	t := r.cheapest(s, now, func(t *tie) bool { return t != s.source })
	if t == nil {
		t = s.source
	}
	s.ask(t, false, now)
}

func (r *Relay) cheapest(s *stream, now time.Time, eligible func(*tie) bool) (best *tie) {
	for _, t := range s.ties {
		if r.offers(t) && eligible(t) && (best == nil || t.cost(now) < best.cost(now)) {
			best = t
		}
	}
	return best
}

// heedNotice ignores a notice about a request that has since been replaced.
func (t *tie) heedNotice(notice verb, now time.Time) (ok bool) {
	s := t.stream
	switch notice {
	case verbNone:
	case verbLapsed:
		switch {
		case s.source != t || s.fetching:
		case slices.Contains(s.ties, s.former) && now.Sub(s.askedAt) < t.peer.patience():
			// It was ahead only by a run, which would repeat what this node holds.
			s.ask(s.former, false, now)
		default:
			s.leave()
			s.lapsed = true
		}
	case verbDone:
		if s.source == t && s.fetching && s.coming != nil && s.coming.lacking > 0 { // it has lost what it was passing on
			s.leave()
			s.lapsed = true
		} else if s.source == t && s.fetching {
			t.peer.closeFetch(now.Sub(s.askedAt))
			s.fetching, s.lapsed, s.moves, s.askedAt = false, false, 0, now
		}
	default:
		return false
	}
	return true
}
