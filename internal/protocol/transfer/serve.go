package transfer

import (
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// lane is a peer's requests of one class.
type lane struct {
	asked []queued // oldest first
	queue *uplink.Queue
}

// laneFor takes a set that may be nil.
func (l *link) laneFor(s *Set) *lane {
	if s != nil && s.Urgent {
		return &l.epochs
	}
	return &l.runs
}

func (t *Transfer) openLane(l *link, n *lane, class uplink.Class) {
	n.queue = t.Uplink.Queue(l.id, class, func(int) (sentBytes int, more bool) {
		if at := t.readAhead(l, n); at >= 0 {
			q := n.asked[at]
			n.asked = slices.Delete(n.asked, at, at+1)
			sentBytes = t.sendBlock(l, q)
		}
		return sentBytes, len(n.asked) > 0
	})
}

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

func (l *link) receiveRequest(topic host.Topic, s *Set, m *message) error {
	if len(l.runs.asked)+len(l.epochs.asked) >= 2*maxRequests { // a cancel under one topic may follow a request under another
		return fmt.Errorf("over %d requests are open: %w", 2*maxRequests, wire.ErrMalformed)
	}
	n := l.laneFor(s)
	n.asked = append(n.asked, queued{set: setKey{topic, m.key}, piece: m.piece, offset: m.offset, length: m.length, sum: m.sum})
	n.queue.Wake()
	return nil
}

func (l *link) receiveCancel(topic host.Topic, m *message) {
	isIt := func(q queued) bool {
		return q.set == setKey{topic, m.key} && q.piece == m.piece && q.offset == m.offset
	}
	for _, n := range [...]*lane{&l.runs, &l.epochs} {
		if i := slices.IndexFunc(n.asked, isIt); i >= 0 {
			n.asked = slices.Delete(n.asked, i, i+1)
			l.post(topic, &message{kind: kindCancelled, key: m.key, piece: m.piece, offset: m.offset})
			return
		}
	}
}

// Push follows [Set.Tell] with a small piece that the peer is about to ask for, which saves a round trip.
func (s *Set) Push(id host.Link, p Piece, blob Blob) {
	if l := s.t.link(id); l != nil && len(blob.Body) <= s.t.blockBytes {
		l.laneFor(s).queue.Charge(s.t.sendBlock(l, queued{set: s.key, piece: p, length: len(blob.Body), blob: blob}))
	}
}

// SetShare gives a link that much, up to 1, of what others get of a contested uplink. Urgent sets, and those that were made here, are exempt.
func (t *Transfer) SetShare(id host.Link, share float64) {
	if l := t.link(id); l != nil {
		l.share = max(share, leastShare)
	}
}

// readAhead has the keepers prepare a lane's first few requests, and answers those
// that cannot be served. It returns the place of the first that is ready, or -1.
func (t *Transfer) readAhead(l *link, n *lane) (first int) {
	first = -1
	for i := 0; i < min(len(n.asked), lookAhead); i++ {
		q := &n.asked[i]
		if !q.ready && t.read(l, q) == Lacking {
			l.post(q.set.topic, &message{kind: kindLack, key: q.set.hash, piece: q.piece, offset: q.offset})
			n.asked = slices.Delete(n.asked, i, i+1)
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

func (t *Transfer) sendBlock(l *link, q queued) (bytes int) {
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
	s := t.sets[q.set]
	s.memberOn(l).noteServing(q, t.host.Now())
	if l.runs.queue.Share = l.share; s != nil && s.firstSent != nil {
		l.runs.queue.Share = 1
	}
	return len(body)
}
