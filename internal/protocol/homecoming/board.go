package homecoming

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	// maxNotices bounds a board. Each start of each depot may add a few.
	maxNotices = 1 << 15
	// enoughFrameBytes ends a frame.
	enoughFrameBytes = 32 << 10
)

// board is the notices about one parent. Each is flooded over the links between neighbours, whatever epochs those are on.
type board struct {
	notices map[slot]*notice
	order   []slot // of first arrival
	heardAt time.Time
	// offeredAt is when a returner last made its first offer.
	offeredAt time.Time
	highest   *call
	// starts has the author of each depot's latest first offer. An earlier start will hand nothing in.
	starts map[string]uint64
}

func newBoard() *board { return &board{notices: map[slot]*notice{}, starts: map[string]uint64{}} }

// add takes a notice that is newer than any in its slot.
func (b *board) add(n *notice) {
	if b.notices[n.slot] == nil {
		if b.order = append(b.order, n.slot); n.kind == kindOffer {
			b.offeredAt, b.starts[n.offer().depot] = n.heardAt, n.author
		}
	}
	b.notices[n.slot], b.heardAt = n, n.heardAt
	if c, ok := n.content.(*call); ok && (b.highest == nil || b.highest.id.less(c.id)) {
		b.highest = c
	}
}

// progress is how far a call has got.
type progress struct {
	*call
	draft   *draft // nil until there is one
	failed  bool
	joined  epoch.ID
	aliveAt time.Time
}

// latestOfAny returns the highest call, or nil.
func (b *board) latestOfAny() *progress {
	c := b.highest
	if c == nil {
		return nil
	}
	p := &progress{call: c}
	if n := b.notices[slot{kindDraft, c.id.leader}]; n != nil && n.content.(*draft).call == c.id {
		p.draft = n.content.(*draft)
	}
	if n := b.notices[slot{kindPulse, c.id.leader}]; n != nil && n.content.(*pulse).call == c.id {
		p.failed, p.joined, p.aliveAt = n.content.(*pulse).failed, n.content.(*pulse).joined, n.heardAt
	}
	return p
}

// livingOfAny returns the highest call, unless it has failed or its leader has gone silent.
func (b *board) livingOfAny(now time.Time) *progress {
	if p := b.latestOfAny(); p != nil && !p.failed && now.Sub(p.aliveAt) < pulseWithin {
		return p
	}
	return nil
}

// offered is the offers that still count, and their sums.
type offered struct {
	standing          []*notice
	rows, worth, keys int
	weighing          int // depots, that are not among those
}

func (b *board) offers(now time.Time) (all offered) {
	for _, s := range b.order {
		if s.kind != kindOffer {
			continue
		}
		n := b.notices[s]
		switch o := n.offer(); {
		case now.Sub(n.heardAt) >= offerLife || b.starts[o.depot] != n.author:
		case o.weighing:
			all.weighing++
		case o.Rows > 0:
			all.standing, all.rows, all.worth, all.keys = append(all.standing, n), all.rows+o.Rows, all.worth+o.worth, all.keys+len(o.Keys)
		}
	}
	return all
}

func byAuthor(a, b *notice) int { return cmp.Compare(a.author, b.author) }

func (n *notice) offer() *offer { return n.content.(*offer) }

// handedBy returns what a returner has said of its bundles for a call, which may be nothing.
func (b *board) handedBy(author uint64, id callID) handed {
	if n := b.notices[slot{kindHanded, author}]; n != nil && n.handed().call == id {
		return *n.handed()
	}
	return handed{}
}

// isDrafted reports whether its own bundle is in the call's cut.
func (b *board) isDrafted(author uint64, c *progress) bool {
	if c == nil || c.draft == nil {
		return false
	}
	return slices.ContainsFunc(c.draft.bundles, b.handedBy(author, c.id).own.Equal)
}

type neighbour struct {
	link   host.Link
	unsent []*notice
	sentAt time.Time
}

// SetNeighbour adds a neighbour that speaks this protocol. Adding it again does nothing.
func (h *Homecoming) SetNeighbour(link host.Link) {
	if slices.ContainsFunc(h.neighbours, func(n *neighbour) bool { return n.link == link }) {
		return
	}
	to, now := &neighbour{link: link}, h.host.Now()
	living := h.board.livingOfAny(now) != nil
	for _, s := range h.board.order { // it would take an old offer or pulse for a new one
		if n := h.board.notices[s]; s.kind == kindCall || s.kind.isRepeated() && now.Sub(n.heardAt) < offerEvery || !s.kind.isRepeated() && living {
			to.unsent = append(to.unsent, n)
		}
	}
	h.neighbours = append(h.neighbours, to)
}

// isRepeated reports that such a notice counts for offerLife, and belongs to no call.
func (k kind) isRepeated() bool { return k == kindOffer || k == kindAbility }

// DropNeighbour forgets a link.
func (h *Homecoming) DropNeighbour(link host.Link) {
	h.neighbours = slices.DeleteFunc(h.neighbours, func(n *neighbour) bool { return n.link == link })
}

// post tells the swarm something.
func (h *Homecoming) post(c content) {
	n := &notice{slot: slot{c.kind(), h.self()}, serial: 1, body: string(c.append(nil)), content: c}
	if earlier := h.board.notices[n.slot]; earlier != nil {
		n.serial += earlier.serial
	}
	h.learn(n, 0)
}

// self is the author of this node's notices.
func (h *Homecoming) self() uint64 {
	for h.author == 0 {
		h.author = h.host.Rand().Uint64()
	}
	return h.author
}

func (h *Homecoming) learn(n *notice, from host.Link) {
	n.heardAt = h.host.Now()
	h.board.add(n)
	for _, to := range h.neighbours {
		if to.link == from {
			continue
		}
		if to.unsent = append(to.unsent, n); n.kind == kindDraft {
			to.sentAt = time.Time{}
		}
	}
}

// Receive takes a neighbour's frame. After an error the caller closes the link.
func (h *Homecoming) Receive(link host.Link, body []byte) error {
	at := slices.IndexFunc(h.neighbours, func(n *neighbour) bool { return n.link == link })
	if at < 0 {
		return nil
	}
	return h.takeFrame(h.neighbours[at], body)
}

func (h *Homecoming) takeFrame(from *neighbour, body []byte) error {
	parent, notices, err := readFrame(body)
	if err != nil {
		return fmt.Errorf("read a homecoming's notices: %w", err)
	}
	if parent != h.facts.Parent {
		return nil
	}
	for _, n := range notices {
		if known := h.board.notices[n.slot]; known != nil && known.serial >= n.serial {
			from.unsent = slices.DeleteFunc(from.unsent, func(u *notice) bool { return u.slot == n.slot && u.serial <= n.serial })
			continue
		} else if known == nil && len(h.board.notices) >= maxNotices {
			continue
		}
		if n.content, err = readContent(n.kind, n.body); err != nil {
			return fmt.Errorf("read a homecoming's notice: %w", err)
		}
		h.learn(n, from.link)
	}
	return nil
}

// spread sends each neighbour the notices that it may lack.
func (h *Homecoming) spread(now time.Time) {
	for _, to := range h.neighbours {
		if len(to.unsent) == 0 || now.Sub(to.sentAt) < spreadEvery {
			continue
		}
		for len(to.unsent) > 0 {
			body := startFrame(h.facts.Parent)
			for len(to.unsent) > 0 && len(body) < enoughFrameBytes {
				body, to.unsent = to.unsent[0].append(body), to.unsent[1:]
			}
			h.host.Send(to.link, host.Frame{Topic: host.TopicHomecoming, Body: body})
		}
		to.unsent, to.sentAt = nil, now
	}
}
