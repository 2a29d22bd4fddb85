package transfer

import (
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Piece names one string of bytes in a set.
type Piece struct {
	Index int
	// Base picks among forms of the same piece, all of which its holders can make.
	// For a snapshot's range it is the epoch that the difference starts from.
	Base uint64
}

// Blob is a piece's bytes. Its checksum is made once, by the node that makes the
// bytes, and travels with them. So the next hop finds damage wherever it happens.
type Blob struct {
	Body string
	Sum  uint64
}

// NewBlob is for bytes that this node has made.
func NewBlob(body string) Blob { return Blob{body, xxh3.HashString(body)} }

// Availability is a keeper's answer to a peer's request.
type Availability uint8

// The answers.
const (
	Ready   Availability = iota
	Later                // it is being made; the scheduler will ask again
	Lacking              // it cannot be given
)

// Keeper holds a set's bytes on this node. Its methods may call those of the set.
type Keeper interface {
	// Read is called for a peer's request. It must not block.
	Read(Piece) (Blob, Availability)
	// Accepts reports whether another wanted piece may be begun now.
	Accepts() bool
	// Began says that one has been.
	Began()
	// Deliver hands over a piece that has passed its checksum, and is no longer wanted.
	Deliver(p Piece, blob Blob, depot string)
	// Damaged says that a piece failed its checksum. It is still wanted.
	Damaged()
}

type setKey struct {
	topic host.Topic
	hash  uint64 // of the name
}

// Set is what this node and its peers have of one collection of pieces. It exists
// for as long as this node has it open, or a peer has joined it.
type Set struct {
	// Urgent sets are asked for first, and sent as [uplink.Epochs].
	Urgent bool
	// MadeOnDemand says that a piece costs its holder work, unless it has lately given it to another.
	MadeOnDemand bool
	// SeedersOnly has nothing asked of peers that hold only part of the set.
	SeedersOnly bool
	// Clogs has it rationed like a large set, however small it is, since the uplink is known to be full.
	Clogs bool
	// PieceBytes is what a piece is expected to come to. The keeper may set it, and
	// it then follows the pieces that arrive.
	PieceBytes int
	// Form, if set, may choose another base for a wanted piece, just as that is begun.
	Form func(Piece) (base uint64)

	t       *Transfer
	key     setKey
	name    string
	keeper  Keeper // nil unless it is open here
	members []*member
	peers   int    // members that have joined
	rank    uint64 // random, to break ties differently on each node

	held holdings
	// wanted has the pieces that have yet to be begun, and bases their forms, where not zero.
	wanted bitset
	bases  map[int]uint64
	span   int // beyond any that has been wanted
	// downloads are the pieces that have been begun. Invariant: none of them is in wanted.
	downloads     []*download
	begun         bool // some piece has been, since it was opened
	receivedBytes int64
	// sizedPieces have had their first blocks, and come to sizedBytes.
	sizedPieces, sizedBytes int64

	// firstSent is nil unless this node made the set. It has when each piece was first given out.
	firstSent []time.Time
	series    uint64
	unsent    int // pieces
	// givenOut counts the flights of first copies, and givenAt is when one last ended.
	givenOut int
	givenAt  time.Time
}

func (t *Transfer) set(topic host.Topic, name string) *Set {
	key := setKey{topic, xxh3.HashString(name)}
	if t.sets[key] == nil {
		t.sets[key] = &Set{t: t, key: key, name: strings.Clone(name), rank: t.host.Rand().Uint64()}
	}
	return t.sets[key]
}

// Open attaches a keeper to a set, which must not be open. No peer knows until [Set.Tell].
func (t *Transfer) Open(topic host.Topic, name string, keeper Keeper) *Set {
	s := t.set(topic, name)
	if s.keeper != nil {
		panic("transfer: a set was opened twice")
	}
	s.keeper = keeper
	s.SeedersOnly = false
	s.PieceBytes = t.blockBytes / firstGuessShare
	return s
}

// Close cancels the set's downloads, and leaves it on every link.
func (s *Set) Close() {
	s.WantNothing()
	s.Leave()
	s.keeper = nil
	s.firstSent = nil
	s.unsent = 0
	s.forgetIfUnused()
}

// Leave withdraws the set from every link, as if it had only just been opened.
func (s *Set) Leave() {
	s.held = holdings{}
	for _, m := range slices.Clone(s.members) {
		if m.told {
			m.told = false
			s.post(m.link, message{kind: kindLeave})
		}
		if !m.joined {
			s.remove(m)
		}
	}
}

// Tell joins the set on a link, and keeps the peer informed of what this node has.
// Each call makes the peer's protocol hear of the set afresh.
func (s *Set) Tell(id host.Link) {
	if l := s.t.link(id); l != nil {
		s.member(l).told = true
		s.post(l, message{kind: kindJoin, name: s.name})
		s.postHoldings(l)
	}
}

// TellPeers calls [Set.Tell] for each peer that has joined the set, and has not been told.
func (s *Set) TellPeers() {
	for _, m := range s.members {
		if m.joined && !m.told {
			s.Tell(m.link.id)
		}
	}
}

// Told reports whether [Set.Tell] has been called for the link.
func (s *Set) Told(id host.Link) bool {
	m := s.memberOn(s.t.link(id))
	return m != nil && m.told
}

// Assume takes it that a peer which has not joined has every piece, until it says otherwise.
// The first requests can then go with the join, a round trip sooner.
func (s *Set) Assume(id host.Link) {
	l := s.t.link(id)
	if l == nil {
		return
	}
	if m := s.member(l); !m.joined {
		m.held.all = true
		m.list()
	}
}

// Have offers a piece to peers.
func (s *Set) Have(index int) {
	if s.held.contains(index) {
		return
	}
	s.held.some.add(index)
	for _, m := range s.members {
		if m.told && !m.held.contains(index) {
			s.post(m.link, message{kind: kindHave, indexes: []int{index}})
		}
	}
}

// Has reports whether a piece is on offer.
func (s *Set) Has(index int) bool { return s.held.contains(index) }

// HaveAll offers every piece.
func (s *Set) HaveAll() {
	if s.held.all {
		return
	}
	s.held = holdings{all: true}
	for _, m := range s.members {
		if m.told {
			s.postHoldings(m.link)
		}
	}
}

// Seed is [Set.HaveAll] for a set of that many pieces that no other node has yet.
// Sets of one series are the parts of one whole.
func (s *Set) Seed(pieces int, series uint64) {
	s.series = series
	s.firstSent = make([]time.Time, pieces)
	s.unsent = pieces
	s.t.seeded = append(s.t.seeded, s)
	s.HaveAll()
}

// HaveNothing withdraws all that has been offered.
func (s *Set) HaveNothing() {
	if !s.held.all && s.held.some.empty() {
		return
	}
	s.held = holdings{}
	for _, m := range s.members {
		if m.told {
			s.Tell(m.link.id)
		}
	}
}

// Want asks for a piece, in place of any other form of it.
func (s *Set) Want(p Piece) {
	if d := s.download(p.Index); d != nil && d.wantedAs == p.Base {
		return
	}
	s.Unwant(p.Index)
	s.wanted.add(p.Index)
	s.span = max(s.span, p.Index+1)
	if p.Base != 0 {
		if s.bases == nil {
			s.bases = map[int]uint64{}
		}
		s.bases[p.Index] = p.Base
	}
	s.listEverywhere()
}

// Unwant undoes [Set.Want].
func (s *Set) Unwant(index int) {
	s.wanted.remove(index)
	delete(s.bases, index)
	if d := s.download(index); d != nil {
		d.end()
	}
}

// WantNothing undoes every [Set.Want].
func (s *Set) WantNothing() {
	for len(s.downloads) > 0 {
		s.downloads[0].end()
	}
	s.wanted = nil
	s.bases = nil
	s.begun = false
}

// Avoid has a piece asked of others than the depot, for a while.
func (s *Set) Avoid(depot string, index int) {
	for _, m := range s.members {
		if m.link.depot == depot {
			m.noteLack(index)
		}
	}
}

// Received counts the bytes of all the set's blocks so far, and of those in unfinished pieces.
func (s *Set) Received() (total, unfinished int64) {
	for _, d := range s.downloads {
		unfinished += int64(d.gotBytes)
	}
	return s.receivedBytes, unfinished
}

// Lacking estimates the bytes that are wanted and have yet to come. A piece of unknown size is taken for an average one.
func (s *Set) Lacking() (bytes int64) {
	unsized := int64(s.wanted.count())
	for _, d := range s.downloads {
		if bytes += int64(d.size - d.gotBytes); d.origin == nil {
			unsized++
		}
	}
	return bytes + unsized*s.sizedBytes/max(s.sizedPieces, 1)
}

// Asked counts the pieces that have been begun, and have yet to be delivered.
func (s *Set) Asked() int { return len(s.downloads) }

func (s *Set) download(index int) *download {
	for _, d := range s.downloads {
		if d.piece.Index == index {
			return d
		}
	}
	return nil
}
