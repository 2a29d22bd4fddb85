package transfer

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A set's members are the neighbours that have joined it. Each tells which pieces it holds.

// holdings is which pieces of a set a node has.
type holdings struct {
	all  bool
	some bitset // unless all
}

func (h *holdings) contains(index int) bool { return h.all || h.some.contains(index) }

// member is one link's part in one set.
type member struct {
	set  *Set
	link *link
	// told says that this node has joined the set on the link, and joined that the peer has.
	told, joined bool
	held         holdings
	// lacks has pieces that the peer failed to give. They are not asked of it before retryAt.
	lacks   bitset
	retryAt time.Time
	listed  bool // in link.useful
	serving []serving
	// volunteered has the pieces whose first blocks the peer is sending unasked, until they come or are requested.
	volunteered []Piece
}

func (m *member) offers(index int) bool {
	return m.held.contains(index) && !m.lacks.contains(index) && (m.held.all || !m.set.SeedersOnly)
}

// list has the link look at this set when it next has room.
func (m *member) list() {
	m.link.askedInVainAt = time.Time{}
	if !m.listed {
		m.listed = true
		m.link.useful = append(m.link.useful, m)
	}
}

func (m *member) noteLack(index int) {
	if m.lacks.empty() {
		m.retryAt = m.set.t.host.Now().Add(retryLackAfter + m.link.roundTrip)
	}
	m.lacks.add(index)
	m.list()
}

// Peers counts the links on which the peer has joined the set.
func (s *Set) Peers() int { return s.peers }

// Downloaders counts the peers that have joined the set, and lack part of it.
func (s *Set) Downloaders() (n int) {
	for _, m := range s.members {
		if m.joined && !m.held.all {
			n++
		}
	}
	return n
}

// IsDownloader reports whether the peer on a link is one of those.
func (s *Set) IsDownloader(id host.Link) bool {
	m := s.memberOn(s.t.link(id))
	return m != nil && m.joined && !m.held.all
}

// Seeders counts the links whose peer has every piece, and may be asked.
func (s *Set) Seeders() (n int) {
	for _, m := range s.members {
		if m.held.all && !s.t.Suspects.BackedOff(m.link.depot) {
			n++
		}
	}
	return n
}

// IsSeeder reports whether the peer on a link has every piece.
func (s *Set) IsSeeder(id host.Link) bool {
	m := s.memberOn(s.t.link(id))
	return m != nil && m.held.all
}

// Obtainable reports whether some peer has a piece that this node still wants.
func (s *Set) Obtainable() bool { return slices.ContainsFunc(s.members, (*member).isUseful) }

func (m *member) isUseful() bool {
	s := m.set
	if s.SeedersOnly && !m.held.all {
		return false
	}
	for range s.wanted.from(0, m.mask()) {
		return true
	}
	return slices.ContainsFunc(s.downloads, func(d *download) bool { return m.held.contains(d.piece.Index) })
}

// mask is the peer's pieces, or nil if it has all.
func (m *member) mask() *bitset {
	if m.held.all {
		return nil
	}
	return &m.held.some
}

// receiveJoin looks ahead in the frame for word that the peer has every piece. Otherwise two holders
// would each take the other for a downloader, join it, leave again, and so on for ever.
func (t *Transfer) receiveJoin(l *link, topic host.Topic, name string, later []message) error {
	if l.joined >= maxJoined {
		return fmt.Errorf("a peer joined over %d sets: %w", maxJoined, wire.ErrMalformed)
	}
	s := t.set(topic, name)
	m := s.member(l)
	if !m.joined {
		m.joined = true
		l.joined++
		s.peers++
	}
	m.held = holdings{all: len(later) > 0 && later[0].kind == kindHave && later[0].key == s.key.hash && later[0].all}
	m.lacks = nil
	if m.told { // it was not told of pieces that it had, and it may have lost them
		s.postHoldings(l)
	}
	return t.protocols[topic].Joined(l.id, s.name)
}

// receiveHave ignores a set that is nil, as do the other handlers.
func (s *Set) receiveHave(l *link, have *message) {
	m := s.memberOn(l)
	if m == nil {
		return
	}
	if have.all {
		m.held = holdings{all: true}
		m.lacks = nil
	}
	for _, index := range have.indexes {
		m.held.some.add(index)
		m.lacks.remove(index)
	}
	m.list()
}

func (s *Set) receiveLeave(l *link) {
	m := s.memberOn(l)
	if m == nil || !m.joined {
		return
	}
	m.joined = false
	l.joined--
	s.peers--
	m.held = holdings{}
	if !m.told {
		s.remove(m)
	}
}

func (s *Set) post(l *link, m message) {
	m.key = s.key.hash
	l.post(s.key.topic, &m)
	l.urgent = l.urgent || s.Urgent && (m.kind != kindHave || m.all)
}

func (s *Set) postHoldings(l *link) {
	if s.held.all || !s.held.some.empty() {
		s.post(l, message{kind: kindHave, all: s.held.all, indexes: slices.Collect(s.held.some.from(0, nil))})
	}
}

func (s *Set) memberOn(l *link) *member {
	if s != nil {
		for _, m := range s.members {
			if m.link == l {
				return m
			}
		}
	}
	return nil
}

func (s *Set) member(l *link) *member {
	m := s.memberOn(l)
	if m == nil {
		m = &member{set: s, link: l}
		s.members = append(s.members, m)
	}
	return m
}

func (s *Set) remove(m *member) {
	if m.joined {
		s.peers--
	}
	m.held = holdings{} // so that its link drops it from the useful ones
	s.members = slices.DeleteFunc(s.members, func(other *member) bool { return other == m })
	s.forgetIfUnused()
}

func (s *Set) forgetIfUnused() {
	if s.keeper == nil && len(s.members) == 0 {
		delete(s.t.sets, s.key)
	}
}

func (s *Set) listEverywhere() {
	for _, m := range s.members {
		m.list()
	}
}
