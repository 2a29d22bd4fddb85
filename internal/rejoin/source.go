package rejoin

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tideline/internal/host"
	"tideline/internal/snapshot"
)

const (
	// minWindow keeps a second piece coming while the first is acknowledged.
	minWindow = 2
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
	// home is where every fetcher starts on this source, so that they ask it for
	// the same ranges and it makes each difference once.
	home uint64

	hasManifest, hasAll bool
	has                 bitset // unless hasAll
	lacks               bitset // offered, and then not delivered

	requests []request
	window   int    // how many requests to keep open
	filled   bool   // the window has once been large enough to make a queue
	current  piece  // what incoming is the start of
	incoming []byte // nil between pieces

	greeted   time.Time
	heard     time.Time // the latest sign of life, or when an answer fell due
	useful    time.Time // when it last had something for us
	roundTrip time.Duration
	took      time.Duration // from request to last chunk, a running average
}

type request struct {
	piece
	at time.Time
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
	f.r.send(s.link, hello{f.id, f.r.cfg.Advertise})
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
		s.hasManifest, s.hasAll = true, s.hasAll || m.all
		for _, rng := range m.ranges {
			s.has.add(rng)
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
	s.current, s.incoming = m.piece, append(s.incoming, m.data...)
	if !m.last {
		return nil
	}
	body := s.incoming
	s.incoming, s.useful, s.contact.letdowns = nil, now, 0
	s.adapt(now.Sub(s.requests[i].at))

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
	if err != nil {
		f.r.stats.BadPieces++
		f.shun(s, err)
		return
	}
	f.learn(m, body)
}

// adapt sizes the window by delay, as TCP Vegas does, whatever the pieces' size
// and the link's speed. It quadruples each round trip until pieces first queue.
func (s *source) adapt(took time.Duration) {
	if s.took == 0 {
		s.took = took
	}
	s.took += (took - s.took) / 4
	switch {
	case took >= 2*s.roundTrip+queueAllowance:
		s.window, s.filled = max(s.window-1, minWindow), true
	case s.filled:
		s.window = min(s.window+1, maxWindow)
	default:
		s.window = min(s.window+3, maxWindow)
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
