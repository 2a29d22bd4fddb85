package transfer

import (
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// queued is a peer's request that has yet to be answered.
type queued struct {
	set            setKey
	piece          Piece
	offset, length int
	sum            uint64
	// blob is set once the keeper has it ready. Holding it keeps it from being evicted unsent.
	blob   Blob
	ready  bool
	flight *flight // if it is to be timed
}

func (l *link) receiveRequest(topic host.Topic, m *message) error {
	if len(l.queue) >= 2*maxRequests { // a cancel under one topic may follow a request under another
		return fmt.Errorf("over %d requests are open: %w", 2*maxRequests, wire.ErrMalformed)
	}
	l.queue = append(l.queue, queued{set: setKey{topic, m.key}, piece: m.piece, offset: m.offset, length: m.length, sum: m.sum})
	return nil
}

func (l *link) receiveCancel(topic host.Topic, m *message) {
	i := slices.IndexFunc(l.queue, func(q queued) bool {
		return q.set == setKey{topic, m.key} && q.piece == m.piece && q.offset == m.offset
	})
	if i >= 0 {
		l.queue = slices.Delete(l.queue, i, i+1)
		l.post(topic, &message{kind: kindCancelled, key: m.key, piece: m.piece, offset: m.offset})
	}
}

// Push follows [Set.Tell] with a small piece that the peer is about to ask for, which saves a round trip.
func (s *Set) Push(id host.Link, p Piece, blob Blob) {
	if l := s.t.link(id); l != nil && len(blob.Body) <= s.t.blockBytes {
		s.t.sendBlock(l, queued{set: s.key, piece: p, length: len(blob.Body), blob: blob})
	}
}

// SetShare gives a link that much, up to 1, of what others get of a contested uplink. Urgent sets, and those that were made here, are exempt.
func (t *Transfer) SetShare(id host.Link, share float64) {
	if l := t.link(id); l != nil {
		l.share = max(share, leastShare)
	}
}

// serve gives the spare uplink to the links in turn, a block at a time.
func (t *Transfer) serve() {
	for t.Uplink.HasSpare() {
		var next *link
		nextAt := 0
		for _, l := range t.links {
			if len(l.queue) == 0 || next != nil && l.turn >= next.turn || t.host.Queued(l.id) >= l.roomBytes {
				continue
			}
			if at := t.readAhead(l); at >= 0 {
				next = l
				nextAt = at
			}
		}
		if next == nil {
			return
		}
		q := next.queue[nextAt]
		next.queue = slices.Delete(next.queue, nextAt, nextAt+1)
		t.sendBlock(next, q)
	}
}

// readAhead has the keepers prepare a link's first few requests, and answers those
// that cannot be served. It returns the place of the first that is ready, or -1.
func (t *Transfer) readAhead(l *link) (first int) {
	first = -1
	for i := 0; i < min(len(l.queue), lookAhead); i++ {
		q := &l.queue[i]
		if !q.ready && t.read(l, q) == Lacking {
			l.post(q.set.topic, &message{kind: kindLack, key: q.set.hash, piece: q.piece, offset: q.offset})
			l.queue = slices.Delete(l.queue, i, i+1)
			i--
		} else if q.ready && first < 0 {
			first = i
		}
	}
	return first
}

func (t *Transfer) read(l *link, q *queued) Availability {
	s := t.sets[q.set]
	if s == nil || s.keeper == nil {
		return Lacking
	}
	blob, availability := s.keeper.Read(q.piece)
	if availability != Ready {
		return availability
	}
	if q.offset > 0 && (q.sum != blob.Sum || q.offset >= len(blob.Body)) {
		return Lacking
	}
	if s.isRationed() {
		if ration := s.ration(q); ration != Ready {
			return ration
		}
	}
	unsent := s.unsent
	if q.offset == 0 && s.holdsBack(l, q.piece.Index) {
		return Lacking
	}
	if s.isGauged() {
		q.flight = t.takeOff(s, l, min(q.length, len(blob.Body)-q.offset), s.unsent < unsent)
	}
	q.blob = blob
	q.ready = true
	return Ready
}

// holdsBack reports that a piece had better come from whoever has just been given it.
//
// Nobody can finish until the node that made a set has sent every piece once. Its peers
// cannot see each other's requests, so left to themselves they would spend most of its
// uplink on repeats. This is BitTorrent's super-seeding, by refusal instead of secrecy.
func (s *Set) holdsBack(l *link, index int) bool {
	if index >= len(s.firstSent) {
		return false
	}
	now := s.t.host.Now()
	if s.firstSent[index].IsZero() {
		s.firstSent[index] = now
		s.unsent--
		return false
	}
	unsent := 0
	for _, other := range s.t.seeded {
		if m := other.memberOn(l); m != nil && m.told && other.series == s.series {
			unsent += other.unsent
		}
	}
	return unsent >= minUnsent && now.Sub(s.firstSent[index]) < holdBackFor
}

func (t *Transfer) sendBlock(l *link, q queued) {
	size := len(q.blob.Body)
	body := encodeBlock(&message{
		kind: kindBlock, key: q.set.hash, piece: q.piece, offset: q.offset,
		size: size, sum: q.blob.Sum, data: q.blob.Body[q.offset:min(size, q.offset+q.length)],
	})
	t.flush(l)
	t.send(l, q.set.topic, body)
	if q.flight != nil {
		l.ping(q.set.topic, q.flight)
		t.flush(l)
	}
	t.Uplink.Spend(len(body))
	l.unsentBytes += len(body)

	// This is start-time fair queueing. A link that was idle has saved up no turns.
	cost := uint64(len(body))
	if s := t.sets[q.set]; s == nil || !s.Urgent {
		cost *= urgentWeight
		if s == nil || s.firstSent == nil {
			cost = uint64(float64(cost) / l.share)
		}
	}
	t.servedUpTo = max(t.servedUpTo, l.turn)
	l.turn = t.servedUpTo + cost
}
