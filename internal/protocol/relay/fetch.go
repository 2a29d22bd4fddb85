package relay

import (
	"cmp"
	"slices"
	"time"
)

// A fetch is committed to one neighbour, so it is opened as late as possible:
// only when that neighbour is about to run out of work for this node. Quick
// neighbours come back for more sooner, which balances the load and keeps every
// uplink full.

const (
	// Two open fetches keep a link busy while the third is being asked for.
	minWindow = 2
	maxWindow = 64
	// The window grows while fetches take less than this beyond the round trip,
	// and shrinks when they take twice as long.
	quickFetch = 400 * time.Millisecond

	// A neighbour with longLine fetches waiting has no need of a second from this node to keep
	// it busy, and is as busy as if this node's window were full. The run may come sooner from another.
	longLine = 6
	// promiseLoad is how much of a window counts against a neighbour that only promises a run.
	promiseLoad = 0.4
	// A move costs a round trip, and whatever the old source sends meanwhile. So none
	// is made before quickFetch and moveTrips round trips, in which TCP mends a loss.
	moveTrips = 8

	// A fetch is taken from a neighbour that has been silent for silentPatiences.
	// From a slow one it is taken after slowPatiences, doubled at each move so
	// that a huge run gets through in the end.
	silentPatiences = 3
	slowPatiences   = 4
	maxMoves        = 10
	shunFor         = 10 * time.Second
)

// wish is a stream that waits for a turn to be fetched.
type wish struct {
	stream  *stream
	holders int
}

// openFetches fills the windows. The rarest streams go first: they are what
// this node's other neighbours lack, so its own uplink will have work too.
func (r *Relay) openFetches(wishes []wish, now time.Time) {
	hasRoom := func(p *peer) bool { return p.fetching < p.window && r.inStep(p) }
	if len(wishes) == 0 || !slices.ContainsFunc(r.peers, hasRoom) {
		return
	}
	r.host.Rand().Shuffle(len(wishes), func(i, j int) { wishes[i], wishes[j] = wishes[j], wishes[i] })
	slices.SortStableFunc(wishes, func(a, b wish) int { return cmp.Compare(a.holders, b.holders) })
	// What needs a scan gets only the room that the rest leave.
	for _, unread := range []bool{false, true} {
		for _, w := range wishes {
			if w.stream.source != nil {
				continue
			}
			if t := r.leastBusy(w.stream, now); t != nil && t.unread == unread && hasRoom(t.peer) && !r.hadBetterWait(t) {
				w.stream.ask(t, true, now)
			}
		}
	}
}

// hadBetterWait reports that a fetch would be for a long gap, and only queue behind a slow one.
func (r *Relay) hadBetterWait(t *tie) bool {
	p := t.peer
	return p.fetching > 0 && p.line >= longLine && p.window == minWindow && t.reach()-t.stream.have > longGap*r.cfg.SmallGap
}

// leastBusy picks among the neighbours, other than the source, that are ahead.
func (r *Relay) leastBusy(s *stream, now time.Time) (best *tie) {
	most, _, _ := r.survey(s)
	bestLoad := 0.0
	for _, t := range s.ties {
		// One that has only a little more would leave the gap to be fetched again.
		promised := s.source == nil && r.promises(t)
		if !promised && (!r.offers(t) || t == s.source || most-t.has > r.cfg.SmallGap && t.has-s.have <= r.cfg.SmallGap && !r.anyShunned(s, now)) {
			continue
		}
		load := float64(t.peer.fetching)/float64(t.peer.window) + float64(t.peer.line)/longLine
		if promised { // it can send no faster than it receives
			load += promiseLoad
		}
		if t.unread && s.mayWait(now) {
			load += maxWindow
		}
		if now.Before(t.peer.shunnedUntil) {
			load += 2 * maxWindow
		}
		if best == nil || load < bestLoad || load == bestLoad && t.peer.line < best.peer.line {
			best, bestLoad = t, load
		}
	}
	return best
}

// mayWait reports whether to wait for a neighbour that has the run at hand, sooner than
// make another scan. That must end, as slow fetches can fill a window for any time.
func (s *stream) mayWait(now time.Time) bool {
	return min(now.Sub(s.wantedAt), now.Sub(s.fedAt)) < maxPutOff
}

func (r *Relay) anyShunned(s *stream, now time.Time) bool {
	return slices.ContainsFunc(s.ties, func(t *tie) bool { return r.offers(t) && now.Before(t.peer.shunnedUntil) })
}

func (p *peer) closeFetch(took time.Duration) {
	switch quick := quickFetch + p.bestTrip; {
	case took < quick && 2*p.fetching >= p.window:
		p.window = min(p.window+1, maxWindow)
	case took > 2*quick:
		p.window = max(p.window-1, minWindow)
	}
	p.fetching--
}

// checkFetch moves a fetch that is between runs to a neighbour with a much shorter
// line, which costs little. One in mid-run is moved only from a neighbour
// that is gone or far too slow. Mere waiting is no reason: when every uplink is
// full, so is every line, and a move would only send the same run twice.
func (r *Relay) checkFetch(s *stream, now time.Time) {
	p, waited := s.source.peer, min(now.Sub(s.askedAt), now.Sub(s.fedAt))
	if waited <= quickFetch+moveTrips*p.bestTrip {
		return
	}
	other := r.leastBusy(s, now)
	if other == nil {
		return
	}
	arriving := len(p.arriving) > 0 && p.arrivingFrom == s.writer
	allowed := slowPatiences * p.patience() << s.moves
	if arriving && 2*uint64(len(p.arriving)) > p.arrivingSize {
		allowed *= 2
	}
	switch {
	case !r.inStep(p) && waited > p.patience(), min(waited, now.Sub(p.heardAt)) > silentPatiences*p.patience():
		r.stats.Stalls++
		p.shunnedUntil, s.lapsed = now.Add(shunFor), true
		s.leave()
	case !arriving && s.source.unread && !other.unread && s.mayWait(now) && !now.Before(other.peer.shunnedUntil):
		r.stats.Switches++
		s.leave()
		s.lapsed = true
	case other.peer.fetching > 0:
	case waited > allowed:
		r.stats.Stalls++
		p.shunnedUntil, s.moves = now.Add(shunFor), min(s.moves+1, maxMoves)
		s.ask(other, true, now)
	case !arriving && other.peer.line < p.line/2 && !now.Before(other.peer.shunnedUntil):
		r.stats.Switches++
		s.ask(other, true, now)
	}
}
