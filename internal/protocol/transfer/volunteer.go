package transfer

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// FirstRequests is how many pieces this node would ask a new link for at once.
func (t *Transfer) FirstRequests() int {
	return min(int(t.downlink.most)*firstGuessShare/t.blockBytes, MaxFirstRequests)
}

// Volunteer serves the first blocks of some pieces as if the peer had asked for them, and tells it so. It then does not ask.
// Unlike [Set.Push] it needs no bytes at hand, but protocol 12.
func (s *Set) Volunteer(id host.Link, pieces []Piece, blockBytes int) {
	l := s.t.link(id)
	if l == nil {
		return
	}
	s.Tell(id)
	for _, p := range pieces {
		if l.receiveRequest(s.key.topic, s, &message{key: s.key.hash, piece: p, length: blockBytes}) == nil {
			s.post(l, message{kind: kindVolunteer, piece: p})
		}
	}
}

func (s *Set) receiveVolunteer(l *link, v *message) {
	if m := s.memberOn(l); m != nil && len(m.volunteered) < MaxFirstRequests {
		m.volunteered = append(m.volunteered, v.piece)
		s.t.firstToAsk, l.hasVolunteered = slices.Index(s.t.links, l), true
	}
}

// HasJustVolunteered reports that a link has, since the last call. Its blocks are dropped if they come before they are wanted.
func (t *Transfer) HasJustVolunteered(id host.Link) (has bool) {
	if l := t.link(id); l != nil {
		has, l.hasVolunteered = l.hasVolunteered, false
	}
	return has
}

// takeVolunteered reports whether a block is on its way unasked, and forgets that. The member may be nil.
func (m *member) takeVolunteered(p Piece, offset int) bool {
	if m == nil || offset > 0 || !slices.Contains(m.volunteered, p) {
		return false
	}
	m.volunteered = slices.DeleteFunc(m.volunteered, func(other Piece) bool { return other == p })
	return true
}
