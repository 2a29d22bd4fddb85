package rejoin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

const (
	// minWindow keeps a second piece coming while the first is acknowledged.
	minWindow = 2
	// maxGrowth is how many times larger a window may become in a round trip.
	maxGrowth = 4
	// queueAllowance is how long pieces may wait at a source, beyond what the
	// round trip needs. More would only commit us to a source that may slow down.
	queueAllowance = 400 * time.Millisecond
	// stallTimeout ends a link that owes an answer and sends nothing.
	stallTimeout = 15 * time.Second
	// stallAllowance is added for each link that has ended so. Many sources on
	// a thin downlink bring chunks so seldom that all of them seem stalled.
	stallAllowance = 5 * time.Second
	// uselessTimeout, with a few round trips, ends a link with nothing we need.
	uselessTimeout = 6 * time.Second
)

// source is a link on which this node fetches.
type source struct {
	link     host.Link
	addr     string
	name     string
	contact  *contact
	referred bool
	admitted bool
	shunned  bool
	// home is where the next range is looked for, as a fraction of 2^64. It moves alike on
	// every fetcher, so that they ask this source for the same ranges and it makes each difference once.
	home uint64

	hasManifest, hasAll bool
	has                 bitset // unless hasAll
	lacks               bitset // offered, and then not delivered

	requests  []request
	window    int    // how many requests to keep open
	current   piece  // what incoming is the start of
	incoming  []byte // nil between pieces
	headStart int    // how much of it had come from another source when it began

	greeted   time.Time
	heard     time.Time // the latest sign of life, or when an answer fell due
	useful    time.Time // when it last had something for us
	roundTrip time.Duration
	took      time.Duration // from request to last chunk, a running average
}

type request struct {
	piece
	at    time.Time
	place int // how many were open, with this one
}

func newSource(h host.Host, addr string, c *contact) *source {
	c.linked = true
	return &source{link: h.Dial(addr, host.Bulk), addr: addr, contact: c, window: minWindow, heard: h.Now()}
}

func (r *Rejoin) sourceOn(link host.Link) *source {
	if r.fetch != nil {
		for _, s := range r.fetch.sources {
			if s.link == link {
				return s
			}
		}
	}
	return nil
}

func (s *source) offers(rng int) bool {
	return (s.hasAll || s.has.contains(rng)) && !s.lacks.contains(rng)
}

func (f *fetch) greet(s *source, peer host.Peer) {
	s.name, s.home, s.greeted = peer.Name, xxh3.HashString(peer.Name), f.r.host.Now()
	s.roundTrip = max(s.greeted.Sub(s.heard)/2, f.r.usualTrip()) // TCP and TLS take one each, and a channel none
	f.r.send(s.link, hello{f.id, f.r.cfg.Advertise})
	if f.builder == nil && !s.referred {
		f.askUnanswered(s)
	}
}

func (f *fetch) receive(s *source, m message) error {
	now := f.r.host.Now()
	if a, ok := m.(answer); ok && (!s.admitted || a.verdict != admitted) {
		s.heard = now
		f.answered(s, a, now)
		return nil
	}
	if !s.admitted {
		return errOutOfTurn
	}
	switch m := m.(type) {
	case have:
		if m.all && !s.hasAll {
			s.lacks = nil // it may have been asked before it had them
		}
		s.hasManifest, s.hasAll = true, s.hasAll || m.all
		for _, rng := range m.ranges {
			s.has.add(rng)
			s.lacks.remove(rng)
		}
		if s == f.trial {
			f.endTrial()
		}
		return nil
	case lack:
		i := s.find(piece(m))
		if i < 0 || piece(m) == manifestPiece {
			return errOutOfTurn
		}
		s.heard = now
		s.lacks.add(m.rng)
		f.retract(s, i)
		return nil
	case chunk:
		s.heard = now
		return f.receiveChunk(s, m, now)
	}
	return errOutOfTurn
}

func (s *source) find(p piece) int {
	return slices.IndexFunc(s.requests, func(r request) bool { return r.piece == p })
}

func (f *fetch) receiveChunk(s *source, m chunk, now time.Time) error {
	i := s.find(m.piece)
	if i < 0 || s.incoming != nil && m.piece != s.current {
		return errOutOfTurn
	}
	if len(s.incoming)+len(m.data) > maxPieceBytes {
		return fmt.Errorf("a piece of epoch %s is over %d bytes", f.id, maxPieceBytes)
	}
	if s.incoming == nil {
		s.headStart = f.rivalBytes(s, m.piece)
	}
	s.current, s.incoming = m.piece, append(s.incoming, m.data...)
	if !m.last {
		f.judgeRace(s)
		return nil
	}
	body := s.incoming
	s.incoming, s.useful, s.contact.letdowns = nil, now, 0
	s.adapt(s.requests[i], now)

	switch {
	case m.piece == manifestPiece:
		f.retract(s, i)
		f.receiveManifest(s, body)
		return nil
	case f.ranges[m.piece.rng].status == missing && f.ranges[m.piece.rng].since == m.piece.since:
		f.ranges[m.piece.rng].status = arrived
		f.wanted.remove(m.piece.rng)
		f.arrivals = append(f.arrivals, arrival{m.piece, body, s})
		f.heldBytes += len(body)
		f.pieceBytes += (len(body) - f.pieceBytes) / 4
	default:
		f.r.stats.DuplicateBytes += int64(len(body))
	}
	f.retract(s, i)
	return nil
}

func (f *fetch) receiveManifest(s *source, body []byte) {
	if f.manifest != nil {
		f.r.stats.DuplicateBytes += int64(len(body))
		return
	}
	m, err := snapshot.DecodeManifest(body, f.id)
	if errors.Is(err, vfs.ErrVersion) { // the bytes did match the hash, so the source is not at fault
		f.unreadable = err
		return
	}
	if err != nil {
		f.r.stats.BadPieces++
		f.shun(s, err)
		return
	}
	f.learn(m, body)
}

// adapt sizes the window to what the source delivers in a few round trips, whatever the
// pieces' size and the link's speed. A lost packet holds up all behind it for a round
// trip more, so a window that shrank for each late piece would keep collapsing.
func (s *source) adapt(q request, now time.Time) {
	took := max(now.Sub(q.at), 1)
	if s.took == 0 {
		s.took = took
	}
	s.took += (took - s.took) / 4
	aim := 5*s.roundTrip/2 + queueAllowance
	fits := min(int(time.Duration(q.place)*aim/took), maxGrowth*q.place, maxWindow)
	if took > aim || fits > s.window {
		s.window = max(fits, minWindow)
	}
}

// dropIdlers frees the places of sources that have stalled, or lack all we need.
func (f *fetch) dropIdlers(now time.Time) {
	needy := f.manifest == nil || !f.wanted.empty() && f.room() > 0
	for _, s := range slices.Clone(f.sources) {
		switch {
		case !s.admitted:
			if !s.greeted.IsZero() && now.Sub(s.greeted) > stallTimeout {
				f.drop(s)
			}
		case len(s.requests) > 0:
			if now.Sub(s.heard) > min(stallTimeout+time.Duration(f.stalls)*stallAllowance, idleTimeout) {
				f.stalls++
				f.drop(s)
			}
		case !needy:
			s.useful = now
		case now.Sub(s.useful) > min(uselessTimeout+4*s.roundTrip, stallTimeout): // the trip may have spanned a pause
			f.drop(s)
		}
	}
}
